# A change of the seats pauses payments at peak load

**Open. Found by** a model, in an audit of [the measurements](../membership.md).

**Cause.** Such a change drains both live epochs.

**Left to try.** No fix was built. Handovers could cover changes of the seats.

**Test.** `TestAdmissionKeepsTheLatencyOnBusyLinks`, an expected failure with 10 simulated validators.
