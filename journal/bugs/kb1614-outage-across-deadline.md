# KB1614: an outage across the deadline costs the operator its fares

**Found** by a model's audit, and repeated by a model tester on five validator processes: all 10.00 were lost, and the rider released them.

**Cause.** A capture expired by the checkpoint's time, which goes on during an outage.

**Invariant.** An outage takes no time from an operator: a voucher that could be captured at its start can be for as long again after its end, up to 48 hours.

**Fix.** From wire version 10 on, a step of 10 s between two checkpoint times writes a [grace](../../docs/safety.md#reserves) into one register of the network. Captures and releases both follow it.
It is an account, so the header keeps its format, and both SDKs read it with an ordinary proof before they forget a voucher, reuse a register or report a fare as expired.

| Rejected by argument | Why |
|---|---|
| Captures until the release | The rider can release in the first checkpoint after the outage, and a wallet could never forget a voucher |
| Captures expire by the time floor | That lags only after a restart of most validators. Limiting its step would delay every refusal and statement after a stall |
| A grace counted in epochs | Faulty seats can shorten those |
| A field in the header, or in the governance state | Released SDKs could not read the header, and wallets do not read that state |

**The promise that no round decides a payment after its expiry keeps an exception for these captures.** Let an outage last from before a voucher reaches the depot until after its deadline. The capture has no entry before that deadline, which is its `expires_at`, so it is either lost or decided after it.
Leaving it to a checkpoint breaks the same promise for checkpoints. A separate, later `expires_at` in the capture would keep the words, but the rider's money would move at the same times, and the captures of released depots would be lost again.
A longer deadline only moves the outage that matters. Locks, releases and transfers have no grace.

**Cost.** Releases, and new files of an expired reserve, wait for the grace: 48 hours after clocks that were far ahead. An `open` after a deadline and an expired fare need one more read.
A wallet of wire version 9 does not know the grace. If it opens its next term within one, it can count a late capture's money as available, or use that voucher's register again ([KB2102](kb2102-earlier-wallet-in-a-grace.md)).

**Tests.** `TestFareIsCapturedAfterAnOutageAcrossItsDeadline`, which was the expected failure, `TestGraceDelaysAReleaseAndEndsAfterTheDurationOfTheOutage`, the files `capture_grace_test.go`, and two tests in `reserve_faults.test.js`.
