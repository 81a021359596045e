# A council's notice is shorter than stated

**Found by** two models, as testers.

**Symptom.** With `--notice 150s`, vetoes after 130 s found no open motion, and the seat was expelled. There was no fault.

**Cause.** Durations were counts of epochs, converted at 2 s. A settled epoch takes about 1.6 s, and one with stalled rounds as little as 0.2 s.

**Fix.** From wire version 10 on, a duration needs its epochs and its time (`hasElapsed`). The governance state keeps a timestamp for each running one. An operation of version 2 is valid until both its last epoch and its expiry have passed.
The timestamp is that of the checkpoint after the start, because the start's own time can precede an outage.

**Rejected.**

- Converting at the shortest epoch: a notice of 7 days would usually last 56, and so would a signed file.
- Time alone: an outage would use up the notice while no veto can apply.
- A counter of the epochs that came too early: it would change the governance state, and its root, in a fifth of all checkpoints.

**Cost.** The governance state and operations have a version 2. A duration that is running at the activation counts its time from there. A network keeps the bug until it activates version 10, and so does the wait of 14 days for that activation.

**Tests.** Those of `internal/governance/duration_test.go`, such as `TestNoticeLastsItsEpochsAndItsTime`, and six mutations.
