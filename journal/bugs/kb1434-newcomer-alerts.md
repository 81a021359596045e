# KB1434: a newcomer had no API, and it and an observer raised critical alerts

**Found** by a model tester on real processes, with Prometheus. A newcomer was `unreachable` until its admission, and `VoltraNotVoting` fired for a validator that had left.

**Cause.** The servers started only once the key had a peer ID. The alert rules knew no validator without a seat.

**Fix.** A newcomer serves its status, probes and metrics while it waits, as `observing`, or as `joining` if its join URL fails. `VoltraNotVoting` and `VoltraIsolated` exclude `observing`.

**Cost.** The API closes for a moment at the admission.

**Test.** `TestNewcomerIsObservingBeforeItsAdmission`. No test of the repository evaluates the alert rules; the tester's script did that with promtool.
