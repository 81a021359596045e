# KB26: a cancellation waits for the expiry (open)

**Found by** a model, in a review of the design.

**Symptom.** Behind an unspent sequence number, or without an account, a cancelled payment stays `pending` until that changes or it expires.

**Cause.** A refusal must outlast every top-up, restart and state sync. The snapshot can record it only by raising the payer's next sequence number. [voids.md](../voids.md#refusals-that-wait-for-the-expiry) lists the options.

**Behind a gap.** A prototype stored a mask of the next 15 coins in the upper bits of the sequence number. An eligible void set its bit, and the account skipped that coin once the gap closed.
It passed that half of the test. Then it ran on five validator processes, with the commands of 78884e1:

| Step | Result |
|---|---|
| The shop cancels the second of two unsubmitted payments | Refused in 2.7 s |
| The first one is submitted | Final |
| The payer exports a statement | Exit 5: `the debits end before sequence number 1, expected 2` |
| The cancelled payment is submitted again | Exit 4: no validator knows what spent its coin |

So any shop could have made its customer's statements unverifiable, and the prototype was not kept. The ledger would have to invent a void for each skipped coin, in the rounds, the audit of proposals, the history and the archive.
A released verifier would still read a set mask as part of the sequence number, and gaps of over 15 would still wait.

**Without an account,** no fix with bounded state is possible. Take k new keys with one payment each. After any subset is cancelled, all keys can get a deposit, and exactly the other payments must then apply.
So the state needs k bits until the expiry, and keys cost nothing.

**Expected failure.** `TestCancellationDoesNotWaitForTheExpiry`.
