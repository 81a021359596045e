# KB1441: the denial of a process that has exited blocks a vouched recovery

**Partly fixed. Found** by a model reviewer. A process that answers one approval request while it loads, and then exits, blocks the vouched validators until it returns or they restart.

**Cause.** The last answer of a silent validator stays in force (R16).

**For a killed process, no fix is possible** that keeps the payments of a survivor which has answered. Let S answer once while it loads, and then send nothing. It has not read its log, so that answer cannot depend on its payments.

| Run | S | A checkpoint without S |
|---|---|---|
| 1 | Has exited for good | Should form |
| 2 | Holds the only copy of a final payment, and is paused, cut off or restarting for longer than any timeout | Reverses that payment |

The vouched validators get the same messages in both runs, so they either wait in run 1 or lose the payment in run 2. A killed process sends no last message.
So only an operator can end the wait, and the diagnosis names S. If its disk is lost, a start on an empty directory does that without a further loss.

**Review.** A model has reviewed the argument, by reading. It covers a killed process, and not an orderly exit or a failed load.

**Fix for those.** The denial of a process without a replica has a fixed value in place of the hash. Before it exits, that process sends each denied validator an answer that can expire.
With `--skip-offline`, the denial then ends after 10 s, unless a replica of that validator has given an answer that cannot expire. The format is unchanged, and wire version 9 keeps the denial.

**Cost.** Such an exit takes 150 ms longer. A survivor that is stopped while it loads, and stays down for 10 s, is offline: `--skip-offline` loses the payments that only it holds.

**Tests.** `TestAnnouncedExitEndsOnlyTheDenialOfAHost`, `TestExitIsAnnouncedToThePeersThatWereDeniedSinceTheLastReplica`. Expected to fail, for a killed process: `TestDenialOfAnExitedProcessEnds`.

A model reviewer found that SIGTERM during the opening of the data directory announced nothing, because a replica was still created. `TestExitIsAnnouncedAfterAStopWhileLoading` covers that.
