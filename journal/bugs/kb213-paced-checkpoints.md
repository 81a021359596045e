# KB213: liars delay the return of a validator that the honest quorum needs

**Found by** a model, in one run of the scenario `random` on a busy machine. **Partly fixed**: for one restarted validator, up to 128 validators with n+f even, such as 5, 7, 10 or 20. It is open at the other sizes, if the quorum needs several restarted validators, and beside a follower if less than a quorum claims to vote.

**Symptom.** Of ten validators, two lied, one was stale, and an intact one restarted. A checkpoint formed 3 s later, and then none for 14 s. The p99 was 8.35 s in the window from 10 s after the fault, where 2 s are promised.

**Cause.** A restarted validator votes after three checkpoints, or 10 s after the last one (R13). Liars that complete a quorum once in under 10 s keep it waiting for up to 30 s. The lab's liars do so whenever one of them leads a view.

**Fix.** While it waits, a validator whose disk has passed [cosigns](../../docs/restarts.md#cosigning), as one with an open test already did. That is safe whatever the disk has lost, and forms the three checkpoints without the liars.

| Start of the cosigning | Simulator seeds with that p99 over 2 s, for the faults of that run at 15 or 30 payments/s |
|---|---|
| Never | 11 of 150 |
| 2.5 s after the start or the last certificate | 1 of 40 |
| Once the latest checkpoint is 3 s old, also by its own time (chosen) | 0 of 150 |

The first version also cosigned beside another follower. A model reviewer showed that one stalling validator then paced checkpoints that could not form before, and two restarted validators of seven voted after 20 to 24 s instead of 10 s.
So the cosigning now stops while another validator that is not stale follows. Not counting cosigned checkpoints toward the 10 s was rejected, because a slow network would then count as stalled.

**Second fix (KB1020).** That stop also applied while a quorum voted, whose liars can pace the checkpoints without any cosigner. It now needs fewer voters than a quorum.
In the simulator, two of ten validators restarted beside two liars. The slowest payment from 10 s later on took at most 0.24 s in four seeds; in the first, payments had resumed only 14.5 s after the restart.
With three restarts, of which the honest quorum needs two, one of four seeds took 3.2 s. `TestLatencyReturnsWithin10SecondsOfThreeRestartsAmongLiars` is expected to fail, for the reason given under the other sizes.

**Cost.** A cosigned checkpoint restarts the 10 s too. If the next ones then fail, the validator votes later than it did before, within the same 30 s. A voter that crashes after its reply still counts toward that quorum.

**Review.** That reviewer found no violation in five runs of 5 to 10 processes with recent images and crashes around the cosigning (37,000 payments), or in about 590 seeds of a fuzzer. Neither combined images with liars.
A bare quorum of 5 resumed after 3.1 to 6.6 s instead of 10.2 s. One of 10 still takes 10.2 s, which its stale test needs. One restart on a busy disk took 15.7 s longer, for an unknown reason.

**At the other sizes**, quorum - 1 validators share no honest one with every quorum, and no timeout keeps the protection of the normal path. In another run the validator is a recent image without its last votes, nobody lies, and the others' checkpoints are merely that slow. It has the same disk and messages.
A timeout that counts from the start would let it vote there, and so count toward f in a network that advances without it.

**Failed attempt.** Such a timeout was built: the stalled path 7 s after the start, whatever certificates form. The expected failures of KB213 and KB1020 both passed with it.
But `TestStalledPathAfterTimeout` failed: a validator then votes in a network that has just formed a checkpoint, and so would every recent image. It was rejected.

**The remaining triggers** have that cause, apart from the last. Let the honest quorum need k restarted validators. If k is 2 or more, or n+f is odd, they are a quorum with the absent validators and f liars, and so can be images that have finalized a payment with those.
The other honest validators cannot tell, so any vote of the k can reverse it. Only the three checkpoints of the normal path exclude that, which the liars pace, and the 10 s give the absent validators the time to show the payment. That run has over f faults with its images,
so a shorter wait is possible, but only at the price of that protection. For one validator where n+f is even, cosigning is possible up to 512 validators, and [was built](kb30-unsigned-claims.md), but its requests would add to the load after a power loss.

**Tests.** `replica/paced_checkpoints_test.go`, and the mutations `R13 a passed cosigner`. `TestPacingLiarsDoNotDelayReturnWithoutCosigning` is expected to fail.
