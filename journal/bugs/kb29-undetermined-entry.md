# KB29: an honest quorum forms no checkpoint

**Found** by three model testers, at 10, 20 and 130 validators. After overlapping outages, or after the documented vouch, a quorum voted and no checkpoint formed. Nothing logged why.

**Cause.** An entry that was in flight had too few locks to be eligible and too many to be excluded, such as 4 locks in 13 reports at n = 20. The validators that returned lacked its batch,
and a report is signed once. So R8 rejected every proposal until the absent validators came back with their disks.

**Fix.** After a quarter of a view timeout, the leader lists such entries as provisional. A prepare vote then also states that its signer has no lock on a rival and takes none (R15).
[The argument](../../docs/safety.md#provisional-entries) needs no new event of the bound. The diagnosis `checkpoint_blocked`, which is also logged, names the cause of a remaining block.

| Option | Result |
|---|---|
| Pull batches from a smaller share of the sample, or freeze later | Not built. It makes the case rarer, and does nothing for a signed report |
| A second report that adds votes | Not built. A validator that has voted for a rival, such as a cancellation, cannot add the vote, and a bare quorum needs nearly all |
| A second signed statement, "no lock on a rival" | Not built. It needs a further message, signature and round, and the prepare votes can say the same |
| Accept a void without a proof only with no lock on any credit | Built, and it passed the deterministic tests. On real processes, 10 validators after a vouch stayed blocked in 3 of 3 runs: the rounds of the open epoch go on, and a busy account soon has a locked credit |
| Compare the locked credits with the target's shortfall | Chosen. Its first version counted a payment to the payer itself as a debit, with which a model reviewer's faulty leader got a funded payment refused. It also overlooked a payee that an earlier payment creates (`TestEarlierPaymentDoesNotJustifyVoid`) |

**Cost.** Two flags in the version of a proposal, and one record kind. A faulty leader can make validators fetch and verify up to 32 MiB of batches that a batcher has signed, and can close the rivals of their entries in
the open epoch. While the rounds stall, it can also exclude an epoch's payments, which gateways then retry. A voter executes a proposal with provisional entries once more, on its event loop.

## Two later fixes

**A credit during the outage.** The validators that returned locked a new credit of a void's payer before they saw the proposal, and then rejected the void for ever.
Its holders now omit their claims until the checkpoint (`replica/outage_voids.go`). The rounds can then stall for two more checkpoints. Reacting to stalled rounds instead of a missing quorum was not built: the omission would sustain itself.

**Over 138,654 payments in flight,** which is 9 s at the default peak rate. That limit bounds what a faulty leader can order, and was part of a proposal's format. From view 6 on it is now a whole epoch.
In one run of the replicas in virtual time, 199,680 undetermined entries in 23.5 MB were settled after 37 s with 10 validators, and 32 s with 20. It was not run on real processes.
A faulty leader of such a view can make the others fetch for as long as its view lasts.

## Still open: a credit that was locked before the outage

At n = 10, let validators 0 to 6 run. 0 and 1 report a lock on the void V, and 2 and 3 have locked a credit C that funds its target. 4 to 6 have neither.

| Run | Faulty | Before the outage | The checkpoint |
|---|---|---|---|
| 1 | None | Neither V nor C was decided | Should form |
| 2 | 2 and 3 | They decided V with 0, 1 and 7 to 9. C came later | Must hold V |
| 3 | 0 and 1 | They decided C with 2, 3 and 7 to 9, before the target was submitted | Must not hold V |

Statuses are unsigned, so the faulty pair can act exactly as in run 1. The honest validators of runs 2 and 3 then have the state and messages of run 1, and would form its checkpoint, which is wrong in one of them.
So no rule can settle V, and the network waits for more validators. Leaving V to a later checkpoint would break run 2, whose attested epoch and dependent payments need it in this one.
The rule also waits for credits from 1/w of the shortfall, where one that knew all locked credits could go on.
Such a rule was built: the validator that rejects V collects the locked credits of `exclude` validators, and accepts V if their union is below the shortfall. With 10 validators and a credit of half of it, the checkpoint formed in 11 s of virtual time.
It was rejected, because that needs the answers of the validators that have just returned. More than f recent images among those could get a funded payment refused where the network now waits, as in [KB173](kb173-cosigner-with-images.md). Without their answers, the run stayed blocked.
With three of ten disks erased, a model tester's run was blocked for 220 s, until all three were vouched for.

That argument needs rounds that can decide V. So one more attempt gave no void without a proof a lock, which makes each excludable by an honest quorum and leaves its refusal to a checkpoint.
It broke 7 tests of the replicas. A refusal took 2.05 s instead of under 1 s, and none came while a faulty leader withheld a certificate (`TestLockOnPrivateBatchDelaysNoUnrelatedRefusal`).
A faulty batcher kept an unfunded payment alive for longer (`TestFaultyBatcherCannotKeepAnUnfundedPaymentAlive`), and `TestUnfundedPaymentIsRefusedDespiteALaterCredit` failed too.
By R8, such a void also needs the votes of 12 reports at n = 20, so a leader's quorum with two liars can omit it each time. It was discarded.

More rounds before a lock, as for [KB17](kb17-liars-between-thresholds.md), cannot help: V and C are no rivals, so a validator can vote for V and then lock C. Nor do the votes in the reports separate the runs. Validators 0, 1, 4 and 5 can have voted for V in all three, before they got C.
[Signed statuses](kb17-liars-between-thresholds.md#not-built-signed-statuses) would, because the false lock of run 2 or 3 then has no proof. They were not built.

**Tests.** `TestBareQuorumSettlesUndeterminedEntry` (10, 20 and 130 validators, also with votes for a rival), `TestBareQuorumSettlesUndeterminedVoid`, `TestBareQuorumSettlesUndeterminedVoidWithLaterCredit`,
`TestBareQuorumSettlesManyUndeterminedEntries`, `TestFirstViewRejectsManyProvisionalPayments`, `TestFalseLockOfLeaderGetsNoQuorum`,
`TestRivalOfProvisionalEntryIsNeverLocked` and the mutations of R15. `TestBareQuorumSettlesUndeterminedVoidWithLockedCredit` is expected to fail.
