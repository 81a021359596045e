# KB2340: a hold stayed open after its deadline

**Found by** a model tester, on real processes. A hold without its completion was `open` with exit code 0 after its deadline, although nothing could capture it any more. Only `--open-holds` listed the loss.

**Cause.** A depot asked the ledger only about the fares that were due.

**Fix.** Both SDKs classify an open fare whose voucher has expired like a refused capture, by proven accounts, and sign nothing. It stays `open` during a grace, also if the balance is below the hold.

**Cost.** Each such fare takes up to three account reads. It is `unknown` without a current proof.

**Tests.** `TestOpenHoldIsLostAfterItsDeadline`, `TestHoldStaysOpenDuringTheCaptureGrace` and KB2340 in `depot_holds.test.js`.

## Regression: expired holds delayed due captures

**Found by** a model tester, on real processes. With one of two gateways paused, 128 expired holds took all slots for 60 s each, and a smaller fare that was due was not sent.

**Cause.** The first fix put expired holds into the queue of captures, which is ordered by amount.

**Fix.** Both SDKs classify expired holds only after all due captures have ended.

**Cost.** An expired hold is `unknown` if the captures use the whole timeout.

**Tests.** `TestExpiredHoldsDelayNoDueCapture` and "due captures precede the account reads for expired holds" in `depot_holds.test.js`.
