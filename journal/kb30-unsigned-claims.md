# KB30: "I do not know" marked intact disks stale

**Found by** three model testers, on 5, 10 and 130 validator processes.

**Symptom.** A validator that had missed two checkpoints became stale, and the network stayed down: after a vouch, a peer's recovery, an upgrade from format 1, a crash of peers, or at a late first start.

**Cause.** A validator that could have lost reservations claimed the latest possible one for everybody. The stale test had two results, so a reply that did not help a disk to pass counted against it.

**Fix** (`replica/restart_stale.go`, `reservation_table.go`, `reservation_file.go`). Only a validator's own signature marks its disk. Otherwise the test stays open, durably, while the validator catches up.
That alone would turn the mark into a wait, so each source of a claim needed its own answer:

| Source | Now |
|---|---|
| A network in its first checkpoints | No claim; nothing was lost |
| A migration from a version without reservations | No claim. A signature in a later checkpoint detects an image of that version instead, and at most f such disks pass |
| A recovery | The validator learns a bound for each lost reservation from the others, and stores it |
| A vouch, or a crash above 128 validators | The reply counts after 10 s. Its sender has lost something only if it was vouched for or rolled back, and then counts toward f |

Reading found one more fault: a recovered validator made its claim only from its next start on. It now does so at once.

| Rejected | Why |
|---|---|
| Counting a recovered validator's reply as it is | Moving all validators, a fifth at a time, would erase every long reservation with no fault |
| Staying stale until the lost reservations have ended | 9 minutes at 2,000 validators |
| Tables with signatures | 160 KB from each of 1,200 peers. Taking the lowest bound that enough tables support outvotes liars without them |
| Tables without a fence | A delayed reservation could reach its quorum with the lost ack after the tables were sent |
| Letting every migrated disk pass that has no later signature | This was the first fix. A model's review reversed 40 of 40 payments with three such images among nine validators |
| Tables after every crash | When all crash, nobody could answer |

**Cost.** Two guarantees against images are narrower, because those images look exactly like the intact disks that must resume. An image of a version without reservations passes if its validator signed nothing in any
later checkpoint that it fetches, and then counts toward f. Above 128 validators, an image that passes counts toward f in the stale tests of others ([KB2](kb2-images-answer-stale-tests.md)).
A recovery at 2,000 validators fetches 40,000 datagrams of under 1 KB in about a minute, by calculation. Its first vote waits up to 1 s.

**Still open.** After an upgrade from a version without reservations, lagging disks wait unmarked if over f validators can be such images. With 130 processes, ten of them stopped early, a bare quorum waited and 89 resumed in 4 s.
`TestQuorumResumesAfterAnUpgradeWithOverAFifthLagging` is expected to fail; the 40 reversed payments above show why.

**Tests.** `restart_stale_test.go` and `reservation_table_test.go`, most with two validator counts and both kinds of reservation. Scripted tests that expected a mark from unsigned replies now expect an open test without a vote.
