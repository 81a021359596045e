# Captures create accounts without a deposit

**Open. Found by** a model as a reviewer, and shown by another on real processes: 1,000 accounts in 15 s.

**Cause.** Each 32 voucher numbers have a register, which is a permanent account, and no deposit pays for it.

**Left to try.** No fix was built. It shares a ledger rule with [KB740](../state-growth.md#open): each new account must cost something that its creator cannot recover, such as an unspendable minimum balance. That changes what users can spend.

**Test.** `TestCapturesCreateNoAccountWithoutADeposit` is expected to fail. So is `TestOneDepositCreatesOneAccount`, for KB740.
