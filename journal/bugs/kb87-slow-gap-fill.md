# KB87: a gap filled at one checkpoint a minute

A model tester slowed the path so that a checkpoint took 2.5 s. The fixed timeout of 2 s ended each search after one checkpoint,
and the delay between searches doubled despite that progress.

Progress now resets the delay, and each request waits for three times the estimated transfer time, up to a minute. Only the first reply
after a failed search, or the fastest of several peers, sets that estimate. The cost is that a faulty peer which was the fastest can use all of that timeout.

A first attempt extended only the wait after all peers were asked. Four peers then sent each checkpoint over the slow path, which took 10 s.

The test is `TestSlowTransfersDoNotInterruptFetching` in `internal/statesync`.

## It returned, and the gap never filled

The same script failed in three runs of three at 6805d710, and passed at 583932b. Since the filling serves around permanent gaps, a failed search is followed by searches for a certificate and an image.
If the other peers answer at once that they lack the checkpoint, the first search ends after 2 s. The later searches then replaced the holder's open request and discarded its reply, so no search ever measured the transfer.
The test above missed it, because all of its peers hold the checkpoint and it makes no other search.

The invariant is now that a valid reply within a minute is used by the next search with its key, whatever was searched in between. Open requests are kept by key, and the newest 16 late replies are stored.
A longer wait at the end of each search was rejected: one absent peer would add it to every search for a permanent gap.

The test is `TestSlowReplyOfTheOnlyHolderOutlastsOtherSearches`.
