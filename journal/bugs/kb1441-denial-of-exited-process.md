# KB1441: the denial of a process that has exited blocks a vouched recovery

**Open. Found** by a model reviewer. A process that answers one approval request while it loads, and then exits, blocks the vouched validators until it returns or they restart.

**Cause.** The last answer of a silent validator stays in force (R16).

**No fix was built.** The requesters cannot tell that process from one that is paused or restarting with final payments on its disk, so an expiry could reverse those. The diagnosis names the validator.

**Test.** Expected to fail: `TestDenialOfAnExitedProcessEnds`.
