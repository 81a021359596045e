# KB87: a gap filled at one checkpoint a minute

A model tester slowed the path so that a checkpoint took 2.5 s. The fixed timeout of 2 s ended each search after one checkpoint,
and the delay between searches doubled despite that progress.

Progress now resets the delay, and a search waits for three times the duration of the last transfer, up to a minute. That wait starts only
after every peer was asked, so that a slow liar cannot delay a fast peer. The cost is that several peers can send the same checkpoint.

The test is `TestSlowTransfersDoNotInterruptFetching` in `internal/statesync`.
