# KB1439: a vote follows a failed verification

**Found by** a model, as a reviewer. **Fixed.** Every case needs more liars than the bound permits.

**Cause.** Adoption (R21) and the counts of R8 stand in for a validator's own verification, and they also overrode its result.

**Fix.** A validator remembers each batch of the live epochs in which it has found an invalid signature of a payment.

| The batch | Before | Now |
|---|---|---|
| Was adopted while a job verified it | The votes and attestations went on | The validator stops before its next output, and stores the batch in `conflict.json` |
| Arrives again, and enough liars name it | It was adopted | It is not adopted |
| Is eligible by the counts of a proposal | The validator signed the proposal | It signs no prepare or commit vote |
| Is so in a certified checkpoint | The validator applied it | It stops as above |

Dropping the batch from its chain was not built: a confidence must never fall (R3), and its entries can already be final here.
One faulty leader can list a forged batch as provisional, so that case only costs its view, as before (R15).

**Cost.** Liars that reach the adopt threshold can stop an honest validator until its operator acts. They can still forge a payment at validators that never verify its batch, which is the limit of R21.
`conflict.json` has version 2.

**Tests.** `TestNoVoteFollowsAFailedVerification`, which now runs replicas, `TestForgedBatchIsNotAdoptedAfterItsVerification`, `TestNoCheckpointVoteFollowsAFailedVerification` and three mutations of R21. It was not run on real processes.
