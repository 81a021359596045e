# KB1823: a zeroed sector near the end of a log dropped accepted fares silently

**Found** by a model tester after the fix of [KB1612](kb1612-zeroed-log-tail.md). One zeroed sector held the line break before the last line. `capture` omitted 2 of 12 synced fares, and exited with 0.

**Cause.** A torn tail could have any length, although a crash tears one line at most.

**Invariant: only a tail that is too short for two lines is ignored.** A longer one is a damaged line: `capture` names it and exits with 1, and a reader does not truncate it. The TypeScript SDK leaves its files to the caller's storage.

**Limit.** Damage within the last line alone has the same bytes as a crash, and is still ignored.

**Tests:** `TestZerosThatSpanTwoFaresAreReportedAsDamage` and `TestLongestLinesCanBeTorn`.
