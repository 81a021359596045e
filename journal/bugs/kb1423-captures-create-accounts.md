# Captures create accounts without a deposit

**Open. Found by** a model as a reviewer, and shown by another on real processes: 1,000 accounts in 15 s.

**Cause.** Each 32 voucher numbers have a register, which is a permanent account, and no deposit pays for it.

**First attempt, not kept.** A reserve had to keep a minimum balance for each register. The test passed, but released wallets then sign fares that cannot be captured. [KB740](kb740-deposit-passed-on.md) has the results.

**Second attempt, undone.** Beyond a number of free accounts, each new register needed a paid record. Riders could then make operators pay for those, or lose the fares. KB740 has the runs.

**Test.** `TestCapturesCreateNoAccountWithoutADeposit` is expected to fail.
