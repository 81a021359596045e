# KB112: old answers after a suspend of the host

**Found by** a model tester, who paused a validator process and held back its monotonic clock. No real host was suspended.

**Symptom.** After 20 s, the validator served the balance and the latest checkpoint from before the suspend.

**Cause.** Go's monotonic clock stops in a suspend, so no status or confirmation aged.

**Fix.** Each request and each iteration of the event loop compares that clock with `CLOCK_BOOTTIME`. After a jump of over 10 ms the validator answers 503,
expires its confirmations and clock bounds, and takes a new clock origin, so that its readers drop their bounds too.
The wall clock was rejected as the reference: a step back would hide a later suspend. A hypervisor that stops every clock of its guest cannot be detected this way.

**Cost.** One system call per request and per iteration.

**Tests.** `TestSuspendEndsReadsUntilNewStatusesArrive` in `internal/replica`; `TestValidatorIsNotReadyBetweenASuspendAndItsNextStatus` in `internal/node`.
