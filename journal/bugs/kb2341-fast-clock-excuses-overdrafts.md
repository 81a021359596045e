# KB2341: one capture with a fast clock excused later overdrafts

**Found by** a model tester, by reading, and reproduced by tests of both SDKs. A depot whose clock was beyond a deadline captured a fare of 10.00. In the next term, an overdraft of that reserve did not deny its owner.

**Cause.** The journal marked a capture as [late](kb2102-earlier-wallet-in-a-grace.md) by the depot's clock alone.

**Fix.** A depot reads the register of each capture with that mark. A proof that has the capture in a checkpoint before the expiry clears the mark.
Without such a proof the mark stays, so no gateway can have an honest rider denied.

**Cost.** A call with late captures waits for their checkpoint at its end, for at most the default timeout for each 128 registers.

**Tests.** `TestCaptureWithAFastClockExcusesNoOverdraft` and KB2341 in `depot_holds.test.js`.

## Regression: captures outlasted the grace

**Found by** a model tester, on real processes. In a grace, a depot made about 20 captures a second instead of 750, and fares expired.

**Cause.** The first fix read the register before it recorded a capture, so each capture held its slot until its checkpoint.

**Fix.** Both SDKs record the mark at once, by the clock. After all due captures they read each register once, and append the record again without the mark if the proof allows it.

**Cost.** A fast clock's mark stays if the call is interrupted before that read, or if the voucher expires before the call's last capture. That denies no honest rider, but can excuse an overdraft up to the marked amounts.

**Tests.** `TestRegisterReadsDelayNoCaptureDuringTheGrace` and "all captures of a grace precede the reads of their registers" in `depot_holds.test.js`.
