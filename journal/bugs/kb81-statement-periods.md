# KB81: verified statements had wrong periods

A model tester found four cases.

| Case | Cause | Fix |
|---|---|---|
| An export just after `--to` left 5 of 55 payments in neither of two adjacent statements | A statement could close up to a minute early without a proof | The export waits for a certified checkpoint at or after the end, and exits with 1 without one |
| A lying archive chose an earlier opening balance | Only the snapshot before the start was checked | The first checkpoint's header has its own time and the previous one, so it proves the boundary |
| A gap at checkpoint 1 was skipped | The default start was the first covered range | It is checkpoint 1, in the API too |
| A period within a pause, and `--to 9999-12-31`, failed | An empty range was an error, and the year 10000 was sent | An empty range gives both balances. A time is sent only once the archive has passed it |

**Cost.** An export up to now waits for about two checkpoints. While the network or the archive has stopped, `--to` must be earlier, or a number.

**Tests.** In `internal/archive`: `TestAdjacentPeriodsHaveEveryCheckpointOnce`, `TestPeriodNeedsProofOfItsEnd`, `TestFalseCheckpointOfTimeIsRejected`
and `TestPeriodIsResolvedAndNeverShortenedByGap`. They replace `TestStatementThatClosesEarlyFails`, which required the minute of tolerance.
