# KB134: one faulty leader delayed checkpoints with private batches

**Found by** a model tester, on five validator processes. **Fixed.**

**Symptom.** Checkpoints stopped for 15 to 37 s, reads got 503, and after about 20 s payments stopped too.

**Cause.** The fix of [KB29](kb29-undetermined-entry.md) let a leader list 130,000 entries that no lane's budget had paced as provisional. It gave those 22 MB to a bare quorum, and withheld the certificate.
Every later leader had to repeat the locked proposal, and the last honest validator used up its request budgets to fetch it.

**Fix.** A validator neither fetches nor votes for more than four full provisional batches outside its own chains in the first three views. The honest reports alone need no provisional entry, so more are needed only after an outage.
The [limit](../../docs/safety.md#liveness-limits) grows with later views, and does not apply right after a start by the stalled path. Requiring a report for each batch was not built: the liar's own would do.

That limit first counted only payments. A second model tester listed 1,600 batches of one payment. With 10 validators and a delay of 120 ms, the fetch took many round trips, checkpoints took 5 to 8 s, and refusals exceeded L6.
So the first three views also permit only 128 such batches. In one run each, the slowest refusal then took 1.1 s, and 4.4 s if the leader listed exactly 128, which still failed up to 2 of 10 reads in 10 s.

**Cost.** After a short partition under load, validators that lack many undetermined batches wait up to six views. A faulty leader can still order one large fetch in each of the two epochs after a restart of a quorum.

**Test.** `TestEarlyViewFetchesFewProvisionalBatches` (5 and 20 validators), `TestEarlyViewFetchesFewSmallProvisionalBatches`, and a mutation of R15.
