# KB230: a late paced round hid a congestion

**Found by** a model, by reading. It was shown in a unit test, and not on real processes.

**Symptom.** With paced rounds, of which every fourth was 60 ms late, a gateway with a standing backlog saw no congestion in 8 s. So it neither lowered its admission limit nor paced its retries.

**Cause.** The gateway runs once in each round, and took a gap of 450 ms for a pause of its process ([KB168](kb168-overload-after-pause.md)), which suspends the detection for 2 s.
From 33 validators on, a congestion spaces the rounds by up to 400 ms ([KB25](kb25-latency-with-faults.md)). A tick that was 50 ms late, once in 2 s, then suspended it for good.

**Fix.** The replica reports each tick that the pacing skips, and the gap counts from the latest one.

**Cost.** None.

**Tests.** `TestLatePacedRoundIsNoPause`, and `TestPauseBetweenPacedRoundsIsNoQueueDelay` for a real pause.

**Successors.** `TestPauseOfTheGatewayIsNoQueueDelay` replaces `TestLatePacedRoundIsNoPause` and `TestPauseBetweenPacedRoundsIsNoQueueDelay`. [One measured queue delay](../queue-delay-admission.md#changed-tests) has taken the place of the pause detectors.
