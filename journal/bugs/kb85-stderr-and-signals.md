# KB85: stderr and signals stopped a validator

**Found by** model testers, on real processes.

**Symptom.** A closed log pipe ended the validator with SIGPIPE, a full one stopped its voting, and a SIGHUP in its first 10 ms ended it.

**Cause.** The event loop wrote its log lines itself. SIGPIPE had no handler, and that of SIGHUP was installed after the genesis was loaded and the ports were bound.

**Fix.** Log lines pass through a queue of 4,096, and those beyond it are counted and reported later. A stop waits 2 s for the queue, and a failed command 5 s for its message.
SIGPIPE has a handler, and that of SIGHUP is installed before the configuration is read.

**Still open.** A SIGHUP while the runtime and the packages initialize, about 6 ms, ends the process. No program has a handler before its first instruction, so only its parent can close that window.
The systemd unit has `RestartForceExitStatus=SIGHUP`, which was not run under systemd.

| Attempt | Ended, of 100 signalled right after their start |
|---|---|
| The validator, with its handler before any file is read (kept) | 100 |
| The same under `nohup` | 100 |
| A minimal Go program that ignores the signal in `init` | 98 |
| A static C program that does so in its first constructor | 99 |
| The validator, whose parent ignores the signal | 0 |

**Cost.** A panic or SIGKILL can lose the last queued lines.

**Tests.** `cmd/voltra/host_faults_test.go`, in which `TestValidatorSurvivesSIGHUPBeforeItsMainFunction` is expected to fail;
`TestLogQueueCountsTheLinesThatABlockedOutputLoses` in `internal/node`.
