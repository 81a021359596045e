# KB171: a recovery with few vouched validators was slow after a long block

**Found by** a model, by reading the fix of [KB147](kb147-timeout-of-blocked-checkpoint.md). **Fixed.**

**Symptom.** One vouched validator of five waited 25 to 72 minutes for a silent survivor, which then returned on a restored disk. In virtual time, the next two checkpoints took over 30 s in 6 of 10 runs, and up to 95 s.

**Cause.** The intact validators saw a running quorum whose views failed, so their timeouts grew to 50 s. A stale survivor gets a proposal only at the start of a view.
Only validators with lost votes reset their timeouts, and at most f of them pull nobody along.

**Fix** (`omitsStatuses`). After 20 s without a checkpoint, a validator with lost votes sends no status while one whose approval it needs has been silent for 10 s.
The others then see no quorum, and reset their timeouts at its return, as after any outage ([KB31](kb31-view-timeout.md)). A liar could always fall silent, so it gains nothing.
On five validator processes, after blocks of about 19 minutes, a payment took 1.4, 4.9 and 28.6 s at c669790, and 1.3, 2.6 and 3.7 s with the fix.

**Cost and limit.** Meanwhile the others can answer terminals with 503 instead of `pending`. A liar that keeps answering still lets their timeouts grow ([KB146](kb146-liar-blocks-recovery.md)).

**Test.** `TestRecoveryTimeDoesNotGrowWithOneVouchedValidator`.
