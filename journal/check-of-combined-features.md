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
| 20 small scenarios, among them `combined`, `membership`, `random` and `sales` | 220ec825 | 9 cores, five at a time | Passed |

`combined-large` uses 9 to 12 cores for 7 minutes, and the resident memory of its processes adds up to 22 GB.

## Small scenarios with 130 validators

These had never run with partial samples. Each ran once with `--validators 130 --rate 30` on 9 cores, at 84d9764b or 220ec825.

| Scenarios | Result |
|---|---|
| `erased-beyond-quorum`, `restored-beyond-quorum`, `rolled-back-disks`, `state-sync`, `pause-all`, `partition-even`, `partition-flapping`, `clocks`, `rolling-restart` | Passed |
| `overlapping-outages`, `erased-during-outage` | No recovery within 30 s. The crashed fifth could not pass its stale test, which is KB15. The second never resumed, because it vouches for nobody, so its audit got no answer and also reports `durability` |
| `sales` | `latency` in two windows, with 2.5 s. Four of 150 refusals took over 5 s, with liars or a fifth down. One was unfunded, which waits for a checkpoint at this size; the record does not tell the kind of the others |
| `corrupt-disks`, `pause-leaders` | No result. They take their validators one at a time, and were stopped after 200 s |

## The final check

All 64 scenarios ran once at 48969301, in 19 minutes, with unchanged limits. To fit, the list of `--long` was split into three calls of `--scenario`: the five large ones on 16 cores, and on the other 16 the 55 small ones, seven at a time, and then the four with saturated processors.
The load average was about 75 while both halves ran. 62 passed, and no safety promise failed. 583932b had passed 55 of 57.

| Scenario | Failure |
|---|---|
| `combined-large` | `latency`: 2.053 s in the first window. Its earlier run on a busy machine had 2.018 s there. The liars and ten riders with 130 gateways each start in that window |
| `sustained-processors` | `progress`: 9,500, 10,892 and 10,234 payments/s, where 90% of its ramp's 12,845 are 11,560 (KB24) |

Three passes were narrow: `large-liars` with 1.991 s, `handover-large` with 1.911 s, and `saturation-10` with a p99 of exactly 1.000 s for status 429.
In `combined-large`, restarting 16 validators at a time beside 26 liars had a p99 of up to 17 s, which is exempt. Its cause is unknown; [three attempts](bugs/kb25-latency-with-faults.md#a-restart-of-an-eighth-among-liars) in the simulator did not shorten such a restart.

That run also showed an error of the driver. A second handover passed while it waited for the first, so it stopped the new key of a liar as retired, 16 s before the audit. It now follows such a boundary.
To test that change, `membership` and `combined-large` ran once more, the second on 24 otherwise idle cores. Both passed, with 1.15 s in that first window, so its miss probably came from the shared machine. The count of 62 stands.

## Reviews without a defect

| Code | What was checked |
|---|---|
| Handovers | The keyring of each epoch, the lanes of epoch B+1, the stale mark of a new key, and the replies of lagging keys in stale tests and read polls |
| 889e6e07, 90dd4681, 0c6097d8 | They only delay a vote, a batch or a retry |
| R22 and R23 in both SDKs | An update verifies every signature that its overlap counts. A certificate binds the epoch, the leaf and the seed's configuration |
| R25 and R26 | The ledger's registers and records, and the depots of both SDKs |
| Shared patterns of exceptions, 8b1a67ee to 2b999c5c | A known pattern matches only its whole encoding, with the same confidence and limit. A truncated claim counts for nothing. Every write of a confidence updates the count of locks |
| 84d9764b, a lagging voter without a reservation (R13) | It opens at most epoch h-2, and any later start applies h-1 before it votes. A start's first vote still needs its reservation |
| 172efcb3, claims that take turns | An omitted claim is no answer, and the lock correction is computed afterwards |
| c6d6c5f8, forgotten captures | The snapshot of a capture's last epoch holds all of its entries. Two reserve files that open before either locks still both pass |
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
