# KB168: a gateway reports an overload after its own pause

**Found by** a model, in `pause-leaders` of a [run of all scenarios](kb90-loosened-tests.md#runs). After a pause of 2.1 s at 300 payments/s, a validator answered 429 for over a second.
The first fix covered only the first row below, and a model tester still got 6 to 30 such answers after each pause.

**Cause.** A pause that is too short to end the validator's contact trips every sign of an overload.

| Sign | Fix |
|---|---|
| The pending payments are overdue, and the statuses late | They lower no limit for 2 s after a gap between two rounds: 450 ms with pending payments, and otherwise 700 ms (`gateway/congestion.go`) |
| The entries of the pause arrive together, so the lanes seem full | Their count is compared with the capacity of the time that it covers, and lanes do not become full in those 2 s |
| Ticks, jobs and the scheduler are late, and sockets have a backlog | That is no saturation for as long as the pause took, up to 2 s (`api/pause.go`). A gap of 150 ms between ticks counts, unless the processors caused a 429 in the 2 s before it, or the previous gap's backlog has not drained |

**Cost.** A real overload is detected up to 2 s later after a pause. The configured rates and the fixed queue lengths still apply to the requests that a pause has collected.

**Runs.** Five validator processes on two cores, at 150 payments/s, with pauses of 0.65 to 4 s: 43 answers of 429 in five pauses before, and none in eight afterwards.

**Tests.** `TestPauseOfTheGatewayIsNoQueueDelay`, `TestShortPauseOfABusyGatewayIsNoQueueDelay`, `TestEntriesOfAPauseDoNotFillTheLanes` and `internal/api/pause_test.go`.

**Successors.** `TestPauseOfTheGatewayIsNoQueueDelay` replaces `TestShortPauseOfABusyGatewayIsNoQueueDelay` and `TestEntriesOfAPauseDoNotFillTheLanes`. [One measured queue delay](../queue-delay-admission.md#changed-tests) has taken the place of the pause detectors.
