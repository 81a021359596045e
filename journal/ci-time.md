# The duration of the CI

**Problem.** `.ci/run` took 2,338 s on 32 cores. Its nine checks ran in sequence, and each of 465 mutations ran all tests of a package.

| Change | Result |
|---|---|
| Each mutation stores its detecting test, and falls back to the package | About 600 mutations take 168 s, beside the linters. One run of the 465 by package took about 30 minutes on a busy machine |
| The checks run in four stages, and those of a stage concurrently | Their durations add up to 1,364 s, and the run takes 553 s |
| New checks: the race detector and etcd | 152 s and 65 s, within the 310 s of `go test` |

These figures are from one run at 0b951f90 with a warm build cache. The simulator's tests, with 300 s, are the next limit.

**Strictness.** A failure counts only if the same tests pass without the mutation. The tables are beside their packages, so a mutation moves with its code.
After the packages were split, two mutations survived. One test had replaced a keyring that the extracted collector had already copied. The other mutation had to move to the condition that replaced its own.

**What failed.** `t.Parallel` in the slow serial tests of `replica` was dropped, because they took only 29 s of its 242 s on a busy machine.
`TestOneClientHoldsBoundedMemory` fails under the race detector, which multiplies the memory that it measures, so it runs only without it.

**A full disk.** One run had no result after 90 minutes, because a build cache of 62 GB had filled the disk. The Go tests failed after 16 minutes, and which check then waited is unknown.
On a full temporary directory, the browser tests each waited for their timeouts, and then ended. Every check that lacked a timeout now has one, and a failed stage ends the run.
