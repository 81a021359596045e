# KB30: "I do not know" marked intact disks stale

**Found by** three model testers, on 5, 10 and 130 validator processes. **Partly fixed:** no intact disk is marked, but some cases still wait.

**Symptom.** A validator that had missed two checkpoints became stale, and the network stayed down: after a vouch, a peer's recovery, an upgrade from format 1, a crash of peers, or at a late first start.

**Cause.** A validator that could have lost reservations claimed the latest possible one for everybody. The stale test had two results, so a reply that did not help a disk to pass counted against it.

**Fix** (`replica/restart_stale.go`, `reservation_table.go`, `reservation_file.go`). Only a validator's own signature marks its disk. Otherwise the test stays open, durably, while the validator catches up.
That alone would turn the mark into a wait, so each source of a claim needed its own answer:

| Source | Now |
|---|---|
| A network in its first checkpoints | No claim; nothing was lost |
| A migration from a version without reservations | The claim stays, so a lagging disk waits |
| A recovery | The validator learns a bound for each lost reservation from the others, and stores it |
| A vouch | The reply counts after 10 s. If its sender has lost anything, it counts toward f |
| A crash above 128 validators, then a pass by lag and the stalled path | The same, because such an image already counts toward f |
| Any other crash above 128 validators | As a recovery. A test that was answered before the claim keeps that answer, so validators that wait for each other pass in any order |

Reading found one more fault: a recovered validator made its claim only from its next start on. It now does so at once.

| Rejected | Why |
|---|---|
| Counting a recovered validator's reply as it is | Moving all validators, a fifth at a time, would erase every long reservation with no fault |
| Staying stale until the lost reservations have ended | 9 minutes at 2,000 validators |
| Tables with signatures | 160 KB from each of 1,200 peers. Taking the lowest bound that enough tables support outvotes liars without them |
| Tables without a fence | A delayed reservation could reach its quorum with the lost ack after the tables were sent |
| Letting every migrated disk pass that has no later signature | This was the first fix. A model's review reversed 40 of 40 payments with three such images among nine validators |
| Tables after every crash | When all crash, nobody could answer |

**The review.** An independent model reviewed the first fix, and found that it bought liveness with safety in two places, which were both undone. It dropped the claim of a migration; a second attempt let at most f
migrated disks pass, but one image and one liar of five were still enough. And it counted every crashed peer's reply after 10 s. The review also found that untested disks sent tables,
that an open test ended without a claim, and that a truthful vouch erased earlier claims. Its finds in the seal are under [KB27](kb27-partial-restore.md).

A second review found no unsafe run within f, five surviving mutations, which now have tests, and [KB144](kb144-lost-fence.md).

**Cosigning.** An unconfirmed disk cannot be told from an image, but that does not force a wait. Where n+f is even, the rest of a quorum shares an honest member with every earlier quorum.
So one such validator now [adds its signature](../../docs/restarts.md#cosigning) to the checkpoint votes of all the others, and states nothing of its own. The disk does not pass, which is the difference from the fixes that were undone.
The upgrade of five validator processes with one lagging disk then resumed. The review's run with three images among nine still waited, and lost none of 40 payments.
A model reviewer then stalled an intact quorum with two liars and a restart of two cosigners: each took its own new reservation for a lost one. The replies from before it are now logged.
The reviewer found no unsafe run within f. Beyond f, cosigning lost payments ([KB173](kb173-cosigner-with-images.md)), so it now needs peers that have not just restarted, and that upgrade waits again.

| Option, not built | Why |
|---|---|
| The cosigner signs an empty report | It would count as "no lock", so a liar could get a final payment excluded. A proposal can lack one report instead |
| It copies the others' locks into its report | A copied false lock makes an entry eligible |
| It trusts the others' signatures, without a nonce | Two validators that lose their votes could each cosign the other's earlier vote |

**Later fixes.** Up to 512 validators, a crash causes no claim any more, because each checkpoint is reserved ([KB15](kb15-crash-with-long-reservation.md), `TestCrashedDisksCompleteAQuorumInSampledNetwork`).
Trusting a fencing register was built, and [undone](kb1921-register-replaced-a-reply.md).

**Still open.** These wait unmarked, name the cause, and resume with more validators or `vouch --disk-is-current`:

- *A quorum needs an unconfirmed disk right after an upgrade or a restart of all.* Any rule that resumes there loses the payments of KB173. That run is beyond f, so for one disk this is a choice, and no proof. `TestQuorumResumesAfterAnUpgradeWithALaggingDisk` is expected to fail.
- *A quorum needs two unconfirmed disks, or one where n+f is odd* ([KB16](kb16-intact-disks-wait.md)). No fix is possible. Of ten validators, A and B stop early, and A to G start the new binary.
  In the other run, A and B went on voting, too far away to be in any certificate, finalized a payment with C, D and the three absent validators, and returned to images. C and D lie. The earlier version logged nothing about those votes at E, F or G,
  so the five honest validators have the same disks and messages in both runs. `TestQuorumResumesAfterAnUpgradeWithTwoLaggingDisks` is expected to fail.
- *With long reservations, a peer has just returned from a crash.* P passes, and the network falls to a bare quorum before P has its tables. V then needs P's reply. In the other run, P and V are images, and V's later reservation
  was acked only by P, the liars and the absent validators. With two validators like V, the same proof applies.
  Cosigning for a single one was built and rejected. With seven replicas and long reservations it resumed in 13 s of virtual time, but only if P stated its votes right after its restart, which is the cause of KB173. [KB15](kb15-crash-with-long-reservation.md) has a second reason.
  `TestQuorumResumesRightAfterAPeerHasReturnedFromACrash` is expected to fail.
- *A peer has just returned from a stale disk, and lacks its tables.* With a reservation for each checkpoint, that lasts for one round trip, in which the network must fall to a bare quorum. Asking earlier only moves that interval, to a time at which the peer is stale and the quorum needs a vouch.
  For two waiting validators, or one where n+f is odd, the proof above applies. Their later reservations were acked by the peer's lost disk, the liars and the absent validators, so no running honest validator has them.
  For one among 129 to 512, cosigning was built. With 130 replicas it formed two checkpoints in 13 s of virtual time, where none had formed in 40 s. It was not kept: it changes which proposals are valid, for a trigger of one round trip,
  and each cosigner sends 10 requests a second to every validator, also after a power loss of a fifth. So this case has a possible fix.
- *A void without a proof is undetermined.* A cosigner cannot make the check of R15 for it.

**Cost.** At 2,000 validators, one that returns from a crash or a stale disk fetches 40,000 datagrams of under 1 KB in about a minute, by calculation. The first vote after a recovery waits up to 1 s. Cosigning adds two message kinds, and permits proposals with one report fewer.
Above 128 validators, a vouched validator or a recent image that resumed counts toward f in stale tests for as long as a reservation lasts.

**Tests.** `restart_stale_test.go`, `cosigning_test.go` and `reservation_table_test.go`, most with two validator counts and both kinds of reservation. Scripted tests that expected a mark from unsigned replies now expect an open test without a vote.
With cosigning, the test of a waiting upgrade has two lagging disks. An open test may reserve after 10 s, and `TestProposalNeedsEnoughReports` has the new threshold.
