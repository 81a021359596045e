# KB330: a false lock charges an expired payment after an outage

**Found** by a model, while closing the same fault for votes ([clocks.md](../clocks.md)). **Closed with fencing registers, and after an outage without restarts.** In the remaining case, no rule closes it and keeps a survivor's final payment.

**Cause.** The batches of the first two epochs after an outage, or three if the first was reported before it, have the checkpoint times from before the outage. A faulty batcher can pack a payment there that has expired since.
It gets no honest vote, but a provisional entry needs none (R15). It becomes one in three ways:

| Who lists it | Needs |
|---|---|
| A faulty leader | Nothing else |
| An honest leader that retains locks: after a restart of all validators, its vouch, its veto or two failed views | One false lock, which can be the batcher's |
| An honest leader with a bare quorum of reports | So many false locks that the entry is not excludable |

The payer has signed that payment, no validator has refused it, and a final cancellation still prevents it.

| Option | Why not |
|---|---|
| No prepare vote for a provisional entry that has expired | Absent validators can have decided it in time. Then no proposal may exclude it, and the checkpoint waits for their return |
| The same, only if the proposal's own reports can exclude it | A faulty leader chooses a bare quorum with the liars' locks. It would end the second row, but one reported lock is also all that shows a survivor's final payment after an undetected rollback of over a fifth, and most such recoveries outlast an expiry. A lost final payment is worse than a late one |

**A partial fix, reverted.** A [review](../review-vetoes-clocks-restore.md) noted that an excludable entry was never decided within the fault bound. So in commit a91e65f, a leader omitted such an entry after a plain restart if it had expired.
The [next review](../review-fencing-and-proofs.md) showed the price (KB502): after undetected rollbacks of a quorum, a running survivor lost a final payment that 583932b kept. A survivor's report equals a liar's, so no rule has both results.
That review advised keeping the change. It was reverted, because an entry that can have been decided must never be excluded, and because a faulty leader could charge the expired payment anyway, so users had gained no guarantee.

**Tests.** `TestFaultyLeaderChargesNoExpiredPaymentAfterAnOutage` and `TestFalseLockChargesNoExpiredPaymentAfterAnOutage` are expected to fail, for the first two rows. The third follows from the rules and has no test.
`TestRunningSurvivorKeepsAnExpiredFinalPaymentAfterRollbacks` fails with a91e65f.

## No rule closes it and keeps a survivor's payment

Take 5 validators, of which S is the batcher of entry X, and two runs. In both, all five stop before X expires and restart after it.

| | Run 1 | Run 2 |
|---|---|---|
| Before the stop | All decide X, and a terminal gets `final` | Nobody has packed X |
| Disks at the restart | S has its own. The other four have images from just before X, which they cannot detect | All are intact, and those of the four equal these images |
| S | Is honest, and reports its lock | Is faulty. It signs the same batch now, and sends what it sends in run 1 |

S can do that, because statuses have no signatures: its disk in run 1 holds nothing about X that needs another validator's key.
So the four have the same disks, clocks and messages in both runs, and any rule gives the same checkpoint. If that omits X, run 1 loses a final payment of a running survivor.
If it has X, run 2 is KB330. If none forms, one liar stops the network in run 2. Only signed votes, or a [fencing register](../../docs/restarts.md#fencing) that excludes run 1, tell the runs apart.

## The rule for validators with a register

A validator by whose clock a provisional entry has expired accepts it only if it has locked it, or over f reports of the proposal vote for it. It excludes nothing that R8 keeps: the checkpoint waits for more reports instead.

*Wrong guess:* the rule gives up run 1, so it seemed to need a genesis that requires a register of every validator. It needs no agreement, because it only withholds a prepare vote.
The four validators of run 1 have no register, or they would know that they are behind. So each validator applies the rule if it has one itself.

| Network | Result |
|---|---|
| Honest validators with a register are in every quorum | KB330 is closed |
| No registers | See [below](#the-rule-without-a-register) |
| Mixed, within the bound | A leader without a register can list the entry and fail its view. After two failed views, every other one retains no locks |
| Mixed, after undetected rollbacks of over a fifth | A leader with a register that never locked the entry omits it. Earlier it retained a survivor's lock. That is KB1, and needs the payment to have expired too |

*A review found a halt in the first version.* If operators vouch for only as many lost disks as the quorum lacks, the survivors without a lock rejected an expired final payment that the others would not give up.
A report now states that its validator was vouched for, and counts like a vote. A request for approvals could not be that signal, because one liar could then switch the rule off.

Tests: the four `...WithRegisters` of `internal/replica`, and six mutations.

### The rule without a register

Run 1 needs images, and an image has restarted. So from wire version 10 on, a report states whether its validator has just taken the stalled path or has lost votes ([KB2362](kb2362-image-flag-after-a-lag.md)), and a validator without a register applies the same rule with those reports counted as votes.
Run 1 then has four of them, and keeps its payment. After a partition or a pause only the liars have such reports, and they are at most f. The vouched flag could not carry this, because validators with a register must not count it.

A validator could instead apply the rule whenever it has not restarted itself. That covers more outages, but a bystander without the entry would then reject a survivor's payment beside any number of images. It was not built.

One honest restart and f liars still pass the count. A higher count would lose a payment of f+1 images and their survivors, whose reports can be the same.
That run is beyond the fault bound, so **within the bound a fix exists:** every validator could apply the rule for registers. It is the mutation `R15 an expired entry is rejected without a register`, which loses the final payment of run 1.
Users keep the promise for survivors, because a lost final payment is worse than a late one.

A first start at the genesis does not set the bit, as it retains no locks either. The first version did, and the changed bytes alone failed `TestStatusesDoNotSustainACongestion` with 130 validators.
That test has little margin: without the change, its slowest payment took 6.8 to 9.9 s of the permitted 10 s in seeds 1 to 4, and one of seed 3 timed out.

**Cost.** A bit in the report. The wait below now also exists without registers. Standbys and resumed memory snapshots of over f keys have not restarted in the eyes of the others, so a survivor of theirs can lose an expired payment ([KB5](kb05-duplicate-key.md)).

Tests: `TestFaultyLeaderChargesNoExpiredPaymentAfterAPause`, `TestPossibleImagesConfirmAProvisionalEntry` and four mutations.

### The wait above 128 validators

With partial samples, a decided entry can have at most f votes in a bare quorum, and too many locks to be excluded. If it has expired, the rule then blocks the checkpoint.
With 150 validators and 7 locks, none formed in 30 s of virtual time. Without registers, the same run kept the payment, because all had restarted.

No rule ends that wait and keeps both promises. Let the set P, of at most f validators, report the votes and locks. In one run P is honest, and the absent validators have decided the entry in time, so the checkpoint must hold it.
In another, P includes the batcher and lies, and the entry was first packed after its expiry, so the checkpoint must not hold it. Statuses are unsigned, so the rest of the quorum has the same disks, clocks and messages in both.
`TestBareQuorumWithRegistersKeepsDecidedPaymentAfterItsExpiry` is expected to fail.
