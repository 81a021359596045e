# KB20: liars can order memory, disk writes and traffic

**Found by** models that reviewed the code; see [the review](../safety-review.md) and [the catch-up](../catch-up.md). Each limit was set by what an honest peer can need. The figures are from tests in virtual time, or from arithmetic.

## Images and past checkpoints: fixed, except on an archive

Liars drew 8 MiB/s from each validator without end. All peers took turns, so an honest client's request also waited behind one reply for each liar, far beyond its timeouts.

**Fix.** Each peer has a [quota](../../docs/reference/storage.md#state-sync), and the one that has used the least goes first. A fifth gets the full rate for 7 to 14 minutes at up to 2,000 validators, and then 0.4 MiB/s.
**Cost:** at 2,000 validators, a client changes its server after 16 MiB, which takes a timeout. **Tests:** `statesync/repeated_chunks_test.go`. `TestServerLimitsEachPeerAndTheTotal` now requests different chunks.

An archive serves checkpoints beyond the quota, because a new archive can need the whole history from that one server. That now ends after three copies for each peer, counted in ranges of 1,024 checkpoints.
A rule that numbers must ascend would not do, since an archive fills its newest gap first. **Cost:** 2 bytes for each range and peer, and a fourth fill of one validator's archive runs at the quota's rate until the server restarts. **Test:** `TestPeerCannotDrawAnArchiveWithoutEnd`.

**Open:** those copies take what the [link has left](../egress.md), up to 12 MiB/s. At that rate they take 4 minutes for each liar and GiB of an even history, and longer if the liar repeats the largest checkpoints of a range. A server cannot tell a liar's first copy from a new archive's. Expected failure: `TestLastingFloodDrawsLittleUploadFromAnArchive`.

## Reports at a leader: fixed

A leader kept any report within the genesis caps, 410 KB, although an honest one has a budget. It now drops one above twice that budget, so 400 liars hold 5.4 MB instead of 164 MB.
**Test:** `TestLeaderKeepsTheLargestHonestReportAndNoneFarBeyondIt`.

## A delayed catch-up: fixed

A provider's notice of a huge bundle earned it the longest timeout, which doubled for the next one. A notice now counts up to eight times the median notice, or the batches that the validator holds of an epoch.

| Limit | Three false notices in a row | Two real bundles of 6 MiB among small ones, at 1 MiB/s |
|---|---|---|
| None | 28.3 s | 15.7 s |
| Four times | 5.4 s | 22.3 s |
| **Eight times** | 5.4 s | 17.9 s |

A provider that withholds a bundle still costs one timeout. **Test:** `TestFalseSizeInANoticeExtendsNoTimeout`.

## Funded rivals in honest lanes: open

A faulty gateway forwards the rivals of a coin to several lanes at once. Each batcher packs its own before it sees another, and the exceptions enlarge every status, [by about half](../traffic.md).

**Failed attempt.** A batcher waited 150 ms for each lane between the payer's home lane and its own, so that it would see an earlier rival. But retries wait too.
With a fifth of 20 simulated validators killed, the p99 rose from 481 to 1,157 ms, which is worse than the bug. A delay only for suspect gateways or payers was not built: payments and new accounts are free, so a liar can dilute either record,
and a wallet's double spends can make honest gateways suspect. Expected failure: `TestGatewayCannotKeepPuttingRivalsIntoAnHonestLane`.

**Successors.** `TestServerDividesItsRateEquallyAmongThePeers` replaces `TestServerLimitsEachPeerAndTheTotal`. The [egress scheduler](../egress.md) has no fixed rates.
