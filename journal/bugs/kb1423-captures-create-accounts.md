# Captures create accounts without a deposit

**Open. Found by** a model as a reviewer, and shown by another on real processes: 1,000 accounts in 15 s.

**Cause.** Each 32 voucher numbers have a register, which is a permanent account, and no deposit pays for it.

**Attempt, not kept.** A reserve had to keep a minimum balance for each register. The test passed, but released wallets then sign fares that cannot be captured. [KB740](kb740-deposit-passed-on.md) has the results.

**Left to try.** The fixes of KB740. Or a reserve's new registers must be consecutive, or the operator pays for them. Neither was examined.

**Test.** `TestCapturesCreateNoAccountWithoutADeposit` is expected to fail. So is `TestOneDepositCreatesOneAccount`, for KB740.
