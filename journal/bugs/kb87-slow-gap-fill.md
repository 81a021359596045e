# KB87: a gap filled at one checkpoint a minute

A model tester slowed the path so that a checkpoint took 2.5 s. The fixed timeout of 2 s ended each search after one checkpoint,
and the delay between searches doubled despite that progress.

Progress now resets the delay, and each request waits for three times the estimated transfer time, up to a minute. Only the first reply
after a failed search, or the fastest of several peers, sets that estimate. The cost is that a faulty peer which was the fastest can use all of that timeout.

A first attempt extended only the wait after all peers were asked. Four peers then sent each checkpoint over the slow path, which took 10 s.

The test is `TestSlowTransfersDoNotInterruptFetching` in `internal/statesync`.
