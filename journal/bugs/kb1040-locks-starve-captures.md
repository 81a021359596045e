# KB1040: a rider's locks could starve the captures of its reserve

**Found** by a model while it designed reserves, by reading. No run has shown it.

**Cause.** In an overload, priority is the payer's balance divided by its recent payments. Owner and operator share the reserve as their payer, so the owner's locks used up the priority, and the share of occasional payers, until the deadline.

**Invariant: the owner's final locks do not count against a capture.** The tracker counts them for each live epoch. Locks still count all payments, so they limit themselves, and only the few that are pending precede a capture.

**Cost.** A reserve can get twice the share of another account with its balance. No message or ledger rule has changed.

**Test:** `TestLocksLowerNoPriorityOfACapture`, a unit test of the priority. It was not measured under a real overload.
