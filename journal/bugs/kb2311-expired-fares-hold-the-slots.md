# KB2311: expired fares keep a depot from sending a due one

**Open. Found by** a model that fixed the depot, by reading, and shown by a model tester on real processes with one of two gateways paused. The Go command sent no due fare in 45 s beside 128 expired ones or 256 unfunded ones, and TypeScript none beside 700.

**Cause.** The explanation of a refused capture reads proven accounts for up to 60 s, in one of the 128 slots. The absence of a register needs every gateway, so with a silent one each takes that long. The largest fares go first.

**Left to try.** No fix was built. Explain refusals only after all first captures, as for [expired holds](kb2340-open-hold-after-its-deadline.md). Sending expired fares last would delay those of a grace, which are the most urgent.

**Test.** `TestExpiredFaresDelayNoDueCapture` is expected to fail.
