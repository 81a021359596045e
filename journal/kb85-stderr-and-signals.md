# KB85: stderr and signals stopped a validator

**Found by** model testers, on real processes.

**Symptom.** A closed log pipe ended the validator with SIGPIPE, a full one stopped its voting, and a SIGHUP in its first 10 ms ended it.

**Cause.** The event loop wrote its log lines itself. SIGPIPE had no handler, and that of SIGHUP was installed after the genesis was loaded and the ports were bound.

**Fix.** Log lines pass through a queue of 4,096, and those beyond it are counted and reported later. A stop waits 2 s for the queue, and a failed command 5 s for its message.
SIGPIPE has a handler, and that of SIGHUP is installed before the key and the genesis are read.

**Still open.** A SIGHUP in about the first 10 ms, as the tester sent it, while the runtime initializes and the configuration is read, ends the process. No program has a handler before its first instruction,
so only its parent can close that window. The systemd unit has `RestartForceExitStatus=SIGHUP`, which was not run under systemd.

**Cost.** A panic or SIGKILL can lose the last queued lines.

**Tests.** `cmd/voltra/host_faults_test.go`, in which `TestValidatorSurvivesSIGHUPBeforeItsMainFunction` is expected to fail;
`TestLogQueueCountsTheLinesThatABlockedOutputLoses` in `internal/node`.
