# KB1833: after a restore of the network, a file misses another file's payments

**Found** by a model as a tester. A restore lost 3 spends of one file. Another file paid a list of 2 rows, and the first one paid it again without a question.

**Cause.** The file lowered its sequence number, and counted all coins below it as its own.

**Fix.** A file that has lost spends explains no coin, so any spent coin counts as skipped.

**Cost.** For 31 days, such a file needs a confirmation for each request with a reference and no `last_epoch`, even if it is the account's only one.

**Limit.** If other files spend exactly as many coins as were lost, the account shows no difference. A payment that was pending at the restore is not checked again either.

**Tests.** `TestFileAsksAfterARestoreHasLostItsSpends` (in the traces). `TestFileAsksAfterAnotherHasRespentAllItsLostCoins` and `TestPendingPaymentIsNotPaidAgainAfterARestore` are expected to fail.
