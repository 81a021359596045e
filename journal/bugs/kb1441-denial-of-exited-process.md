# KB1441: the denial of a process that has exited blocks a vouched recovery

**Open. Found** by a model reviewer. A process that answers one approval request while it loads, and then exits, blocks the vouched validators until it returns or they restart.

**Cause.** The last answer of a silent validator stays in force (R16).

**For a killed process, no fix is possible** that keeps the payments of a survivor which has answered. Let S answer once while it loads, and then send nothing. It has not read its log, so that answer cannot depend on its payments.

| Run | S | A checkpoint without S |
|---|---|---|
| 1 | Has exited for good | Should form |
| 2 | Holds the only copy of a final payment, and is paused, cut off or restarting for longer than any timeout | Reverses that payment |

The vouched validators get the same messages in both runs, so they either wait in run 1 or lose the payment in run 2. A killed process sends no last message.
So only an operator can end the wait, and the diagnosis names S. If its disk is lost, a start on an empty directory does that without a further loss.

**Review.** A model has reviewed the argument, by reading. It covers a killed process, and not an orderly exit or a failed load. A last message would tell those from a pause or a cut, and with `--skip-offline` it could withdraw the answer: S is then offline, which is the loss that the flag accepts.
That is a trade-off, because a process that stops for a restart sends the same message, and its operator can have started it in order to save its payments. It was not built.
It also needs a new field: the answer of a loading process equals that of a survivor with a veto, which a later exit must not withdraw.

**Test.** Expected to fail: `TestDenialOfAnExitedProcessEnds`.
