# KB7: a sample can hide a final payment from a read

**Found by** models, by analysis. The tests show it on 130 and 150 replicas in one process.

**Symptom.** Above 128 validators, one whose sample is mostly liars and cut-off validators served an old account, and an old checkpoint for 9 to 13 s.

**Cause.** A read trusted alpha members of one sample. At 150 validators that is 69, while 30 can lie and 59 can be cut off from a quorum.

**Fix.** A read, a decline and `latest` now rest on a [poll of a new random order](../../docs/safety.md#reads), sent only on demand. The order is drawn after the payment is final, so no cut can be aimed at it.
A decline waits up to 600 ms for the poll, as a read does.

| Option | Why not |
|---|---|
| Any rule on the sample's statuses alone | The 69 send exactly what they send in an idle network whose other members are down |
| A status from three fifths of all validators in each refresh | 5,000 messages a second for each of 2,000 validators, idle or not |
| Members pass on the age of their own evidence | Sound by E1 to E3 after three hops. But an idle hop takes 400 ms, and each checkpoint restarts all three, so the evidence would be over 1 s old. Not built |

**Cost.** A first read waits for a round trip and a tick. These are single simulator runs with seed 1, in a patched build in which every validator reads the account that gets a fifth of all payments.

| Network | A read every | Reads with 503, before and after | Datagrams/s of a validator | p99 of payments, ms |
|---|---|---|---|---|
| 200, a fifth silent, 5% loss | 3 s | 0, 0 of 1,120 | 1,604, 1,700 | 643, 678 |
| 200, a fifth silent, worldwide | 200 ms | 39, 0 of about 17,000 | 686, 1,147 | 1,405, 1,438 |
| [Reduced](../../docs/reference/simulator.md#reduced-runs) 2,000, at 15,000 payments/s | 200 ms | 0, 0 of about 9,600 | 3,270, 3,848 | 941, 1,014 |

The reduced run polls only the validators that it simulates. With a fifth of 2,000 down, a poll asks 760, so constant reads at every validator would add up to 1,600 datagrams a second. That was not run.

130 real processes answered all of 60 account reads, `latest` reads and declines, with all running and with a fifth killed. The accounts had a median of 108 and 71 ms.

**Distant validators.** A model tester gave a tenth of 130 validators a round trip of 900 ms. Every retry of a read was 503 there, because the poll outlasted the read and was over 1 s old at the retry.
Polls now continue for 2 s after a slow one (`TestRetryOfAReadSucceedsIfThePollOutlastsItsWait`). Beyond a round trip of about 600 ms, the first read after an idle time is still 503, which it was not before the polls.

**A lead** said that a read at a bare quorum got no answer for 20 s. That did not repeat: with 79 of those 130, each read ended within 700 ms. But the API waited 5 s for a stalled event loop or log, and now answers 503 after 900 ms.

**Tests.** `sampled_reads_test.go` and `read_poll_test.go` in `internal/replica`, `TestDeclineWaitsForItsAccount`, `TestReadGets503WithinOneSecondFromAStalledEventLoop`, and the mutations `R13 poll`.
