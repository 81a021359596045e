# Weakened tests, and tests for the open bugs

A model that had not written these changes restored each original assertion, or wrote one as strict for today's design. No verdict found a broken promise.

## Weakened tests

| Test | The original assertion today | Verdict |
|---|---|---|
| Lane shedding | It starts three ticks later, as [the limits](../docs/reference/limits.md) say. No promise has the old time | `TestLoadSheddingStartsAtTheDocumentedTime` pins that tick with literals. `TestOverdueTimeOfFullLanesDoesNotFollowTheMeasuredDelay` had a window of four ticks, and has one again. In `TestEntryFreesItsShareOfTheLimit`, the time is only the setup |
| The unread HTTP/2 burst | Fails: at 3 s the admitted requests hold the client's share. They wait for their bodies until the documented 10 s | The old time was that of a memory for rejections, which no longer exists. The test now requires exactly that share at 3 s, and zero at 10 s instead of 11 s. New bounds on the other two counters at 3 s were removed again, because they depend on the schedule: one failed in 4 of 60 runs with the race detector |
| `TestGatewayReplacesFaultyAggregators` | Fails: a forger whose answer always follows an honest one is never verified, and was still asked for the sixth batch. It delayed none | Restored without its exception. The test drops the honest answers of one round, so that the forger matters once |
| `TestClassesYieldToOtherTrafficInTheOrderOfPriority` | Passes at 10 s. By 20 s, the rates rise in a standing queue that counts as noise, as documented | Restored. A second case has 250 ms more, and lasts 30 s |
| `TestServerDividesItsRateEquallyAmongThePeers` | The rates of 4 and 8 MiB/s are gone, and the documented one is 12 MiB/s | It took that from the product's constant, and now has the literal. The tolerance is the original one |
| `TestLyingModes` | Fails with interim steps: in 13 of 32 runs no terminal sees `contested`, because the outcome comes first | The default timing is checked again: the median of `contested` or the outcome must meet the bound of fixed rounds. It is 192 to 258 ms, against 296 ms or more |
| Two tests with three fifths of the clocks ahead | Fails with 5 and 150 validators. The promises cover only a minority of the clocks | This is KB255, so `TestThreeFifthsOfTheClocksMoveNoCheckpointTime` is its expected failure. A new test requires right dates with 74 of 150 clocks ahead. `TestReplacedReportHasTheNetworkClock` keeps the replaced report |

## Replaced tests

- **`TestReadmeNamesExactlyTheOpenBugsAndTheLossesFirst`** is stricter in that it covers every row and the order, and it fails if the README loses its dividing sentence. It no longer required each loss to be named only once. That is restored.
- **`recoverLostQuorum` in the fault scenarios also accepts `ErrUnverifiedCopy`.** That is right: the scenario restores backups of running validators, which lack votes, and the manual then leads to `--accept-lost-votes`.
  No check, limit or exemption has changed, and any other error still fails the run. The scenario does not require the refusal; the tests of `storage` do.

## Expected failures

Each was run without its mark. The simulator's figures are from single seeded runs, of at most 26 s on one busy core. Where only many machines show a bug, the test has its mechanism at a small load.

| Bug | Test | Result |
|---|---|---|
| KB14 | `TestHundredOf160ValidatorsSettleLocksOnTwoRivals` | No checkpoint in 30 s. This is KB17 with the counts of KB14; the cause of that run stays unconfirmed |
| KB25, split votes | `TestRoundsSettleDoubleSpendsThatLiarsSplit` | With a checkpoint every 5 s, the p99 of double spends is 6.1 s. With the usual 2 s, it was 1.8 to 2.7 s. Without liars, the rounds of 150 validators settled an even split |
| KB25, 38% cut off | `TestModelledNetworkKeepsTheLatencyWith38PercentCutOff` | A p99 of 2.7 s, with the parameters of 2,000 validators at 300 payments/s |
| KB25, restarts | `TestRestartOfAnEighthAmongLiarsKeepsTheLatency` | A p99 of 4.0 s, against 1.1 s without the restart. Four other seeds had 2.7 to 4.3 s, and one with full flooding batches 6.1 s. Four groups 3 s apart had 11.7 s |
| KB280 | `TestArchivePageWithManyElementsIsNotDecoded` | One page decodes to 209,715 entries, where a full one has 1,000. The chunks of one byte have no test |
| KB650 | `TestFrequentRangedPayersAreNoSlowerThanOthersWhileRoundsStall` | A p99 of 3.2 s with 4 payers, against 1.9 s with 20,000 |
| KB900 | `TestCheckoutsGetBatchCertificatesWhileRoundsStall` | 34 attestation messages per validator and second with 30% cut off, against none |
| KB901 | `torsion.test.js` | 20 times the processor time of honest votes |
| KB902 | `TestFaultyGatewaysOrderNoMoreAnswersThanThePeakLoad` | 200 faulty gateways of 1,000 get 2,692 answers a second, where the peak load needs 1,200 |
| KB920 | `TestDoubleSpendsKeepTheLatencyOnSaturatedHostsAmongLiars` | The slowest double spend takes 3.1 s, or has no outcome in 8 s with slower hosts |
| KB1061 | `TestBatchCertificatesContinueAfterAChangeOfKeys` | The first epoch after the boundary has no batch certificate |
| KB1442 | `TestAdmissionKeepsTheLatencyOnBusyLinks` | With 10 validators, a p99 of 2.8 s, against 0.85 s without the admission |
| KB1445 | `TestPrivateBatchFailsNoReadOfAnotherAccount` | Reads of an unrelated account fail |

## KB920 needs no flood

[Its first runs](round-critical-path.md#results) suggested a flooding batcher as the trigger. Two were repeated, with the seeds' present batchers:

```sh
voltra-lab simulate --reduced --checkout --faulty mixed --double-spend-percent 1 --seed 6 --warm-up 5s --seconds 3 --wallets 300000 --convergence-timeout 2s
```

| Seed | Faulty batchers | Slowest of about 57 double spends | Other payments, p50 / p99 / maximum | Checkpoint interval |
|---|---|---|---|---|
| 3 | A flooder and a censor | 1.9 s | 1.4 / 2.3 / 7.1 s | 4.3 s |
| 6 | None | 5.6 s | 1.4 / 2.7 / 8.9 s | 4.1 s |

So the slow double spends probably belong to the tail of all payments at that load, which was not traced. Those p99 figures exceed the earlier 1.8 and 2.1 s, which had more wallets.
On idle hosts, flooding batchers of 40 validators and mixed liars of 130 delayed no double spend beyond 1.3 s.

**Two attempts, not kept.** These are single runs of the expected failure, with machines of 0.3 and 0.25 cores.

| During a split vote among saturated members | Slowest double spend, s | p99 of the other payments, s |
|---|---|---|
| Unchanged | 1.8 and 3.4 | 1.6 and 4.6 |
| The lane windows omit `maxQueueDelay`, so that less work precedes the decision | 2.3 and 3.4 | 2.5 and 5.5 |
| The grace period ends after its first half, even if the closing epoch is undecided | 4.7 and 5.6 | 3.2 and 5.2 |

Both are worse. On the slower machines, double spends and other payments both have a p50 of about 1.8 s without either change.
