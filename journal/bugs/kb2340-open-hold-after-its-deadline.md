# KB2340: a hold stayed open after its deadline

**Found by** a model tester, on real processes. A hold without its completion was `open` with exit code 0 after its deadline, although nothing could capture it any more. Only `--open-holds` listed the loss.

**Cause.** A depot asked the ledger only about the fares that were due.

**Fix.** Both SDKs classify an open fare whose voucher has expired like a refused capture, by proven accounts, and sign nothing. It stays `open` during a grace, also if the balance is below the hold.

**Cost.** Each such fare takes up to three account reads. It is `unknown` without a current proof.

**Tests.** `TestOpenHoldIsLostAfterItsDeadline`, `TestHoldStaysOpenDuringTheCaptureGrace` and KB2340 in `depot_holds.test.js`.
