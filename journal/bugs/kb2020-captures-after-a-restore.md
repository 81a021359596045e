# KB2020: a depot reports captures that a restore has lost

**Found** by a model as a tester. After a restore from an archive, `reserve capture` reported five lost captures as `captured_earlier`, and never sent them again.

**Cause.** A final record of the journal ended the voucher without a look at the ledger.

**Fix. Invariant: `captured_earlier` needs a certified register that forbids the voucher, or a verified capture of this call.** Otherwise the depot signs another capture, in both SDKs.
A gateway that hides the register gains nothing: the ledger refuses the second capture, and a number with a final record is never `captured` again. So a capture that replaces a lost one is `captured_earlier`, with its new `payment_id`.
A record whose last epoch is over 32 after a recent checkpoint is of a lost chain, and no longer delays its voucher. A lost capture that is now unfunded does not deny the rider.

**Cost.** Each call reads one proof for each register with an earlier capture. Without a connection, those fares are `unknown`.

**Limit.** A register does not show which voucher has used a number, and the next term overwrites it. So a lost capture stays `captured_earlier` if either has happened before the depot repeats the command.
A rider whose lost top-up has paid for a fare without a final record is denied, and a fare of a reserve that is lost entirely stays `unknown` until the rider opens it again.

**Tests.** `TestDepotCapturesAgainWhatARestoreHasLost`, `TestLostCaptureOfALostDepositDeniesNoRider`, `TestHiddenRegisterCausesNoSecondCapture` and `restore.test.js`.
`TestReleasedReaderLogAndJournalKeepTheirFares` has no gateway, so it now finds the payment ID in the detail of an `unknown` fare.
