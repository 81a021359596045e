# KB83: damage to the key cache gave empty accounts

**Found by** a model tester, on real processes.

**Symptom.** One block of the cache file was zeroed under a running validator. It showed a funded account as empty while `healthy`, and later stopped applying checkpoints.

**Cause.** The checksum was verified once, and a shared mapping of the file was then trusted for the life of the process.

**Fix.** The file is copied into a sealed memfd, and the copy is verified. No disk and no writer can change it afterwards.
Other processes of the same user open it through a link to `/proc/PID/fd`, check its seals and checksum, and share its pages.

Two designs were rejected on paper. A private copy multiplies 37 bytes an account by the validators of a lab machine.
A periodic checksum leaves wrong answers between two passes.

**Cost.** The tables count as shared memory, which the kernel can swap but not drop. That includes the opening balances, 8 bytes an account.
Huge pages depend on `shmem_enabled`; the effect on speed is not measured. Outside Linux, each process has its own copy.

**Tests.** `TestDamageToTheCacheFileDoesNotChangeOpenAccounts` and `TestOpenSharesOnlyASealedCopy` in `internal/accountfile`.
