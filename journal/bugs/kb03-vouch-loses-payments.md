# KB3: vouching loses payments that a survivor holds

**Found** by a model tester. With 4 of 5 disks lost and the documented `vouch --accept-lost-votes` on three, the next checkpoints lacked final payments.
The survivor signed them, stayed `healthy`, and still answered `final`.

**Cause.** A vouched validator's empty report counts as "no lock", so one survivor's entries were excludable. No validator compared a proposal with its own final payments.

**Fix** ([R16](../../docs/safety.md#beyond-the-fault-bound)).

- A validator signs no vote for a proposal that reverses one of its final payments. The documented recovery makes an exact quorum, so this also stops a leader that omits its report. [KB141](kb141-vouching-for-too-many.md) covers a larger one.
- After an outage, a leader makes every entry with a reported lock provisional (R15). The others fetch and verify the batches, so the network resumes with the payments.
- A validator that gets such a certificate anyway writes `conflict.json`, applies nothing, and answers 503.

| Option | Result |
|---|---|
| The veto alone | Not built. The network would wait for ever, and a quorum without the survivor would still lose the payment |
| Retain every lock in every epoch | Not built. One liar could delay each checkpoint with locks on batches that it withholds |
| Fetch retained batches for as long as some arrive | Built. A model reviewer found that one liar then holds up every leader after a restart of all, with one batch per 150 ms. The fetch now has a deadline (`TestSlowBatchesOfLiarDoNotDelayRecovery`) |
| Resume the rounds at once after a vouch | Built. A model reviewer topped up the payer of a survivor's final void during the outage. The others locked that credit and rejected the void, and the survivor vetoed every proposal without it. Vouched validators now omit their claims for two checkpoints (`TestVouchingKeepsFinalVoidDespiteLaterCredit`) |
| Veto every eligible rival | Not built. Within the fault bound, an unfunded rival can be eligible in the epoch before a final payment. So a mismatch leads to an execution of the proposal, which decides |
| Apply the conflicting checkpoint after storing the evidence | Not built. That would delete the only copy of the payments' batches |

**Cost.** Each validator indexes a proposal's payments once on its event loop. The two checkpoints after a start by the stalled path wait for missing reports: a quarter of a view timeout, or a whole one for a validator that is heard.
A start that is far behind applies two checkpoints before it takes an image. Two survivors with contradictory final payments block the checkpoint until an operator removes one.

**Tests.** `TestRecoveryKeepsFinalPaymentOfOneValidator` (5, 10 and 130 validators), `TestRecoveryKeepsPaymentThatWasAdoptedAfterTheReport`, `TestHolderOfFinalPaymentSignsNoVoteThatReversesIt`,
`TestConflictingCheckpointStopsValidator` and the mutations of R16. Every simulator run fails on a veto.
