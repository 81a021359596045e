# KB146: one liar blocks a recovery

**Found by** a model reviewer, as a cost of [KB141](kb141-vouching-for-too-many.md). **Open.**

**Symptom.** A faulty validator answers that its approval is required, and never gives it. A quorum that needs a validator with lost votes then forms no checkpoint.
A liar could always stop the exact quorum of the documented recovery, but one more vouch used to outvote it.

**Cause.** An honest survivor that is paused sends the same messages. So the recovery may skip a validator only if the others are sure to hold its payments.

**Failed attempt.** Within f liars they are, if n - quorum + f + 1 of them have kept their votes and the proposal keeps their locks. A flag in the approval said so, and so many approvals replaced the missing ones after 10 s.
That covered only a quorum that lacks one validator. On 5 and 10 validator processes, a new payment was then final after 10.5 and 10.3 s, where c669790 had no outcome after 50 s (one run each).
A model reviewer then reversed a final payment with it, in 2 of 2 runs that c669790 survived: standbys of two paused validators had voted, so the originals approved without those locks. It was undone.

**With five validators and two intact others, no fix is possible** that keeps the payments of every running survivor. Of five, let A and B be intact, V and W be vouched for, and S fall silent after one answer.
In one run S lies. In another, S has finalized a payment with B, V and W and is paused, and B denies its lock. A, V and W have the same disks and messages in both.
Requiring evidence does not help, because a liar that is a batcher can name a batch that nobody else has. So the network waits and names the validator, and the operators decide.

**Review.** A model has reviewed the argument, by reading. It does not cover a network in which n - quorum + f + 1 validators have kept their votes.
The failed attempt covered that, and only standbys without a fencing register broke it.

**Second failed attempt.** Only validators with a fencing register set that flag. In virtual time, 5 and 10 validators then formed a checkpoint 10.2 s after the vouch, and none in 60 s without it.
But no peer can verify a register. When the approvers lacked a lock although they had one, as after standbys with a second register, they certified checkpoints without the final payment of a paused survivor, at both sizes. The present rule keeps that payment.
That takes over a fifth of faulty validators, which is the case that approvals exist for. So the change exchanged a wait that an operator can end for a loss, and was discarded.

**Tests.** `TestRecoveryKeepsThePaymentOfAPausedSurvivorThatApproversWithRegistersLack` fails with the second attempt. `TestVouchedQuorumResumesDespiteLiar` is expected to fail.
