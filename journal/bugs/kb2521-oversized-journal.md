# KB2521: the error about a full journal of captures named no remedy

**Found by** a model tester, by reading, and reproduced by a test. Above 2 GiB, `capture` failed with only the size limit, while the manual said to use one journal. Fares expire if the operator waits.

**Cause.** A journal only grows, by two lines of about 850 bytes for each fare. The limit was documented, and the next step was not.

**Fix.** The error and the manual say to continue with a new journal. The ledger captures a voucher once without the old one, and the new one reports an earlier capture as `captured_earlier` or `unattributed`. Nothing compacts a journal. The TypeScript SDK has no limit of its own.

**Test.** `TestOversizedJournalIsReplacedWithoutALoss`.
