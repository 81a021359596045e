# KB1410: a lagging gateway answers 400 to a valid payment

**Found by** a model tester. A gateway was cut off while the network grew from 5 validators to 6, and called a request with six attestors malformed.

**Cause.** Submissions and waits for a sale compared the list with the largest known configuration, before any check of the gateway's own state.

**Fix.** A list that is valid in some larger configuration gets 400 only if the gateway's checkpoint is current, and otherwise 503. Readiness would not do, because it outlasts a cut by some seconds.

**Cost.** None for a valid list. The tester's script passes.

**Test.** `TestUnknownAttestorIsMalformedOnlyAtACurrentGateway`.
