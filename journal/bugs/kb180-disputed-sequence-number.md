# KB180: one of two gateways made a wallet sign spent coins, and pay twice

**Fixed.** Certified accounts replace the probes. Test: `TestClaimedSequenceNumberSelectsNoCoin`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model, from a model tester's lead. Of two listed gateways, one reported a low sequence number. A new or restored wallet file signed a spent coin, so its shop got a refusal.
The restored file then reached the free coin without skipping one, omitted the check of [KB9](kb9-second-wallet-file.md), and paid a request again.

**Cause.** Of two different answers, the wallet took the lower.

**Fix.** It submits a probe, 0.01 to the account itself, with the lower number, and with the higher one if that is not final within 2 s. By R5, a final probe proves that all earlier coins are spent. A probe that is too high is not listed, and expires after a minute.
The check of KB9 also starts if any gateway has called the coin of a cancelled payment spent.

| Option | Why not |
|---|---|
| Take the higher answer | A liar could then block a request ([KB50](kb50-unproven-claims.md)) |
| Send both probes at once | Built first. A model tester showed that a series for shops was signed behind the failed probe, which nobody submitted |
| Sign nothing | A liar could then block the wallet |

**Limits.** An answer that equals the file's own number waits 300 ms for a second one, and a file that has a number uses it if no probe has an outcome within 2 s. The payment is then refused if the file was outdated. No probe is sent while shops hold a series that one gateway confirms.

**Cost.** A dispute adds one payment to the purchase, about 0.2 s with five local validators, and a row to the statement. A gateway that always reports a high number causes that at every account query, unless two honest ones answer.

**Tests.** `client/wallet_probe_test.go`. The TypeScript SDK has no wallet.

A model reviewer found that a `KeepSigned` wallet, which skips the probe behind its own series, could pay twice. It now asks whether the request is paid (`TestLowSequenceNumberCausesNoSecondChargeFromARestoredSeries`), but can still sign a spent coin.

## Undelivered probes

A model reviewer found that `Sign` signed behind a probe that a crash or lost requests had kept from arriving. The shop's payment then waited, which it did not in 78884e1.

| Cause | Fix |
|---|---|
| `Sign` went on after its probes had timed out | It signs nothing while the probe for the next coin is unexpired and has no outcome |
| A cancelled call still signed the higher probe, and never sent it | It signs none |
| The next purchase probed only the higher claim, which reserved a later coin | It submits the earlier probe again, and then probes the next coin |
| `Sign` without a connection kept a higher probe that had expired | It drops it |

`Sign` now also declines if only the probe's response is lost, although its payment could have become final.

**Open.** A payment still waits for the wallet's next purchase or `Resume` if it is signed behind an undelivered probe without a connection, or while requests are lost for over a minute, or if purchases reach a failed higher probe within its minute.
Without a connection, a probe that was lost looks like one whose response was lost.

| Option | Why not |
|---|---|
| Reuse the probe's coin | Built. It passed `TestOfflineSignFollowsNoUndeliveredProbe`, and failed `TestOfflineSignFollowsAProbeWhoseResponseIsLost`: the shop's payment is refused |
| Sign nothing without a connection | It fails in both cases |
| Probe only the higher number, with a short expiry | Not built. Expiry follows the checkpoint time, so one liar would delay every `Sign` by that lifetime and two checkpoints |

Tests confirm that a third gateway avoids the probe, and that `Resume` makes the waiting payment final. Expected to fail: `TestOfflineSignFollowsNoUndeliveredProbe`, `TestSeriesFollowsNoUnexpiredHigherProbe`.

**Successors.** `TestClaimedSequenceNumberSelectsNoCoin` and `TestExactRequestNeedsAConfirmationAfterASkippedCoin` replace `TestLowSequenceNumberCausesNoSecondChargeFromARestoredSeries`, `TestOfflineSignFollowsNoUndeliveredProbe`, `TestOfflineSignFollowsAProbeWhoseResponseIsLost` and `TestSeriesFollowsNoUnexpiredHigherProbe`. The wallet [no longer probes or adopts](../wallet-state-machine.md#replaced-tests) a claimed sequence number.
