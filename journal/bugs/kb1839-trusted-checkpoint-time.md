# KB1839: a trusted gateway's time ends a confirmation for good

**Found** by a model as a tester. It was a lead from the code, and the model of the wallet reproduced it.

**Cause.** With `--trust-gateway`, an unverified checkpoint time could date a skipped coin or end its retention, and a verifying wallet kept the result.

**Fix.** A verifying wallet dates the skipped coin again if the file has trusted a checkpoint.

**Cost.** A file with a skipped coin needs confirmations for 31 days after each change from trusting to verifying.

**Tests.** `TestTrustedTimeEndsNoConfirmationOfAVerifyingWallet` (in the traces).
