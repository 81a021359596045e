# KB146: one liar blocks a recovery

**Found by** a model reviewer, as a cost of [KB141](kb141-vouching-for-too-many.md). **Partly fixed.**

**Symptom.** A faulty validator answers that its approval is required, and never gives it. A quorum that needs a validator with lost votes then forms no checkpoint.
A liar could always stop the exact quorum of the documented recovery, but one more vouch used to outvote it.

**Cause.** An honest survivor that is paused sends the same messages. So the recovery may skip a validator only if the others are sure to hold its payments.

**Fix.** They are if n - quorum + f + 1 of them have kept their votes, and the proposal keeps their locks. Such [complete approvals](../docs/safety.md#approvals) now replace the missing ones after 10 s.
That covers a quorum that lacks one validator, where n+f is even, unless its members have just restarted ([KB173](kb173-cosigner-with-images.md)).
On 5 and 10 validator processes under load, with a paused validator as the liar, a new payment was final after 10.5 and 10.3 s. At c669790 it had no outcome after 50 s (one run each).

**Cost.** One byte in an approval, and wire version 8. After 10 s, a vouched validator repeats its request to all validators, not only to the survivors.

**Still open,** with fewer intact validators. No fix is possible that keeps the payments of every running survivor. Of five, let A and B be intact, V and W be vouched for, and S fall silent after one answer.
In one run S lies. In another, S has finalized a payment with B, V and W and is paused, and B denies its lock. A, V and W have the same disks and messages in both.
Requiring evidence does not help, because a liar that is a batcher can name a batch that nobody else has. So the network waits and names the validator, and the operators decide.

**Tests.** `replica/complete_approval_test.go`, with 5, 10 and 130 validators, and six mutations of R16. `TestVouchedQuorumResumesDespiteLiar` is expected to fail.
