# KB2590: a killed sequencer delays its payer while the other lanes are idle

**Open. Found by** a model tester, on ten validator processes with worldwide delays and no packet loss. One payer sent 100 to 600 ranged payments/s, and nobody else paid. Its sequencer was killed, in most runs about 0.4 s before a checkpoint; some runs killed two batchers. All payments became final, and the balances matched.

| Runs | Maximum over 2 s | Over 4 s | Worst |
|---|---|---|---|
| 9c103f54 | 9 of 22 | 6 | 16.0 s |
| d43539fc | 10 of 27 | 3 | 6.5 s |
| With 100 other payments/s | 0 of 5 | 0 | 1.4 s |
| Without a kill | 0 of 2 | 0 | 0.6 s |

The tail may have grown since d43539fc, but the samples are small.

**Cause,** from a build with log lines. No batch arrives for 550 ms, so `areLanesDown` (`fastpath/stall.go`) makes some validators freeze the closing epoch early. The successor seals its first batch in that epoch, probably because `isSampleBehind` still counts the dead validator. The frozen validators keep that batch out of their rounds: this happened in the 3 slow runs of 10, and in no other.
The lane becomes withheld, the role falls back to the dead lane, and the retries make up to five further lanes number the same coins, as in [KB350](kb350-second-entry-holds-a-coin.md).

**No fix was built,** for lack of time.

**Test.** `TestKillOfTheOnlyPayersSequencerKeepsTheLatency` is expected to fail. With one seed, a simulated kill at 720 or 740 ms gives a p99 of 7.0 s, and kills at 0 to 600 ms a maximum below 1.5 s. The cause was not traced in the simulator.
