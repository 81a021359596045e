# KB1401: a stale successor took its seat

**Found** by two model testers on real processes. The new validator of a `rotate-key` started on an empty directory, and one other of five stopped. Nothing was final for the 70 s observed. `node status` had exited with 0, and `--safe-to-stop` had said yes.

**Cause.** An observer never cleared the stale mark, but declared itself ready. At the boundary it needed three checkpoints of a quorum that needed it.

**Fix.** A key takes a seat only if it can vote there. A candidate first collects progress replies from a quorum, which show that its seat had not begun at its start. It then clears the mark, and only then declares itself ready.
Until then its diagnosis is `joining`. The fault margin and the stop check also hold for a scheduled configuration.

**Rejected.** The candidate's own declaration in a checkpoint would prove the same without replies, but its encoding has no room for a nonce. The normal path needs replies that say who votes, which released validators do not give to an observer.

**Cost.** A declaration can come one checkpoint later. `--safe-to-stop` says no during the notice of most changes in a network of five. A disk that is lost in the last three checkpoints before the boundary still starts stale, as one fault.

**Tests.** `TestStaleSuccessorCompletesAQuorumAtItsBoundary` and the tests of candidates beside it, `TestStopCheckCountsAScheduledChange`, `TestFaultMarginCountsAScheduledChange`.
