# KB1441: the denial of a process that has exited blocks a vouched recovery

**Open. Found** by a model reviewer. A process that answers one approval request while it loads, and then exits, blocks the vouched validators until it returns or they restart.

**Cause.** The last answer of a silent validator stays in force (R16).

**No fix is possible** that keeps the payments of a survivor which has answered. Let S answer once while it loads, and then send nothing. It has not read its log, so that answer cannot depend on its payments.

| Run | S | A checkpoint without S |
|---|---|---|
| 1 | Has exited for good | Should form |
| 2 | Holds the only copy of a final payment, and is paused, cut off or restarting for longer than any timeout | Reverses that payment |

The vouched validators get the same messages in both runs, so they either wait in run 1 or lose the payment in run 2. A last message at the exit would not tell them apart: a killed process sends none, and one that stops for a restart sends the same.
Nor does `--skip-offline` permit the loss. Its operator accepted that of validators which were offline, and can have started S in order to save its payments.
So only an operator can end the wait, and the diagnosis names S. If its disk is lost, a start on an empty directory does that without a further loss.

**Test.** Expected to fail: `TestDenialOfAnExitedProcessEnds`.
