# Captures create accounts without a deposit

**Fixed from wire version 10 on. Found by** a model as a reviewer, and shown by another on real processes: 1,000 accounts in 15 s.

**Cause.** Each 32 voucher numbers have a register, which is a permanent account, and no deposit pays for it.

**First attempt, not kept.** A reserve had to keep a minimum balance for each register. The test passed, but released wallets then sign fares that cannot be captured. [KB740](kb740-deposit-passed-on.md) has the results.

**Fix.** Registers count toward the free accounts of KB740. After those, a lock or a capture needs the creation record of a new register (R27), which anybody can pay. The reserve keeps nothing back.

**Test.** `TestCapturesCreateNoAccountWithoutADeposit` was the expected failure. It now has a genesis with three free accounts, and waits for their checkpoint.
