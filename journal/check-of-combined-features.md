# An independent check of features in combination

All tests and judgements here are model-labelled, by a model that wrote none of the product. The runs are single runs of real processes, with continental delays and 1,472-byte datagrams.

**Problem.** Liars, changes of the validators, upgrades and the retail features each had a scenario, and none ran beside another. The scenario named `handover` tested overlapping outages, and is now `overlapping-outages`.

`combined` (10 validators, 300 payments/s) and `combined-large` (130, 30 payments/s) reuse the riders of `retail` and the operators of `membership`.
Running the two drivers independently would have left it to chance whether a capture meets a boundary. So each round starts its captures, refunds and key replacements one checkpoint before one.

## Defects

Each has a test that failed before its fix. Neither of the last two could appear with one feature alone.

| Defect | Found by | Fix |
|---|---|---|
| `ReplaceKey` returned success while the old key could still spend. One lying gateway claimed that the record was absent, and the SDK accepted that answer once the honest gateways needed over 5 s | Reading | 93f3927d |
| A repeated `reserve open` paid its deposit again after an unknown outcome, because each call drew a new reference | Reading | 93f3927d |
| After a downtime of all validators of about 10 s in all, no reserve could be endorsed for over 24 hours, because the SDKs required a recent time floor. `retail` has only 1 s of downtime, in its last round | `combined` | 06127734 |
| An archive restored nothing if the genesis lacked the key of its validator. That one waited for its admission without an API, so the others all showed checkpoint 0, and a vouch started the chain again | A run of the restore after changes | ad5d0168 |

## The restore from an archive after changes

Ten validators at 100 payments/s lost all data directories, and then followed the documented steps, with a vouch for all. It is no scenario, because it loses the payments after the archive's last checkpoint by design.

| Before the loss | The archive's validator is in the genesis | It joined later | The same with ad5d0168, and in the others' `join_urls` |
|---|---|---|---|
| Four new keys | All had the last checkpoint after 29 s | No restore in 120 s | 37 s |
| A new key and an upgrade | 37 s | No restore | 33 s |
| A new key, and the boundary of another | 29 s | No restore | Nine of ten after 58 s, and then the script's timeout of 60 s |

In the first column, the first two runs lost about 340 final payments each, which are those of 3.3 s. The third lost none, but 25 rivals and repeats from before the loss got no attested outcome (probably KB12).

## Runs before the final check

| Scenario | Code | Machine | Result |
|---|---|---|---|
| `combined` | 6805d710 | 9 cores | An error of the driver: two new keys got one boundary each, and it waited for a validator that it had cut off |
| `combined` | 6805d710 | 9 cores | Stopped: no endorsement succeeded after the second restart of all |
| `combined`, `retail` | The same, with a local patch for the endorsement | 9 cores | Passed |
| `combined-large` | 93f3927d, with that patch | 30 shared cores at a load average of 60 to 130 | No safety promise failed. `latency` failed in three windows, with 2.02 to 2.13 s |

`combined-large` uses 9 to 12 cores for 7 minutes, and the resident memory of its processes adds up to 22 GB.

## Reviews without a defect

| Code | What was checked |
|---|---|
| Handovers | The keyring of each epoch, the lanes of epoch B+1, the stale mark of a new key, and the replies of lagging keys in stale tests and read polls |
| 889e6e07, 90dd4681, 0c6097d8 | They only delay a vote, a batch or a retry |
| R22 and R23 in both SDKs | An update verifies every signature that its overlap counts. A certificate binds the epoch, the leaf and the seed's configuration |
| R25 and R26 | The ledger's registers and records, and the depots of both SDKs |
| Shared patterns of exceptions, 8b1a67ee to 2b999c5c | A known pattern matches only its whole encoding, with the same confidence and limit. A truncated claim counts for nothing. Every write of a confidence updates the count of locks |
| 28d6c1b0, ddc67a3b | Replies from a verification job and from a backlog still wait for the log (R4) |

## Changed tests

| Test | Against its earlier version | Now |
|---|---|---|
| `TestRangedPaymentLeavesAnExactOneItsCoin` | It ran only with fixed rounds | It also runs with interim steps, where the exact payment arrives first. **The other order stays weaker:** a ranged payment that is sealed on arrival takes the coin |
| Three tests of load shedding | They allow four rounds instead of one, which is the documented rule | One of them pins that start to one tick again. **The 150 ms stay,** because with one round a pause counts as an overload |
| A burst that is never read | It required free memory after 15 s instead of 3 s | After 11 s, with the client within its share at 3 s. **The connection holds that share for 10 s** |
| The backlog of a connection | One long step is now a pause, and two are a backlog | As strict: both cases are tested, and the threshold to a nanosecond |
| Five silent gateways instead of three | A first wait now asks five | Stricter, and another test has four within a second |
| Eight threads instead of four | The limit of a smaller host was no longer tested | Restored |
| The tests of the HTTP/2 filter | Most have a successor for the server. Those of the read-ahead and the write scheduler went with their code | `TestMalformedRequestsDoNotStallTheirConnection` is restored |
| The audit of captures | It accepts `unattributed`, and counts one payment once | Each number must still be captured once, and blaming an honest rider now fails |
