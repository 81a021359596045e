# KB2341: one capture with a fast clock excused later overdrafts

**Found by** a model tester, by reading, and reproduced by tests of both SDKs. A depot whose clock was beyond a deadline captured a fare of 10.00. In the next term, an overdraft of that reserve did not deny its owner.

**Cause.** The journal marked a capture as [late](kb2102-earlier-wallet-in-a-grace.md) by the depot's clock alone.

**Fix.** Before it sets that mark, a depot reads the voucher's register. A proof that has the capture in a checkpoint before the expiry prevents the mark.
Without such a proof the mark stays, so no gateway can have an honest rider denied.

**Cost.** A capture that is late by the depot's clock waits for its checkpoint, for at most the default timeout.

**Tests.** `TestCaptureWithAFastClockExcusesNoOverdraft` and KB2341 in `depot_holds.test.js`.
