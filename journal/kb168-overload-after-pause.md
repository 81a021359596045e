# KB168: a gateway reports an overload after its own pause

**Found by** a model, in `pause-leaders` of a [run of all scenarios](kb90-loosened-tests.md#runs). After a pause of 2.1 s at 300 payments/s, a validator answered 429 for over a second. The requests that had waited for it failed `overload`.

**Cause.** The pause was too short to end the validator's contact. Its pending payments were then all overdue, which counted as a queue delay, and the admission limit fell to their mean number. That is inferred from the record, and reproduced in the test.

**Fix.** For 2 s after a gap of 700 ms between two rounds, late payments and statuses lower no limit. A real overload of the lanes is detected that much later after a pause.

**Test.** `TestPauseOfTheGatewayIsNoQueueDelay`, whose limit fell from 65,536 to 3.

**Independent test.** With five validators on two cores, a model tester still got 6 to 30 answers of 429 in the second after a pause of 2.1 s, and none after 1.5 s. The queued requests count as saturated processors; whether they are was not measured.
