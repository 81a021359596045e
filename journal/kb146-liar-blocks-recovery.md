# KB146: one liar blocks a recovery

**Found by** a model reviewer, as a cost of [KB141](kb141-vouching-for-too-many.md). **Open.**

**Symptom.** A faulty validator answers that its approval is required, and never gives it. A quorum that needs a validator with lost votes then forms no checkpoint.
A liar could always stop the exact quorum of the documented recovery, but one more vouch used to outvote it.

**Cause.** An honest survivor whose reports or batches are delayed sends the same messages. So any rule that resumes without the liar also loses that survivor's payments.
The earlier rule, which resumed after a leader's timeouts, did that in the runs of KB141. The network therefore waits and names the validator, and the operators decide.

**Test.** `TestVouchedQuorumResumesDespiteLiar` is expected to fail.
