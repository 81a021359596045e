# KB2161: a replayed search blocks a restarted validator

**Found by** a model tester, on real processes. A faulty relay repeated one search of a validator behind a cut link. After its restart, that validator stayed unconnected, even in an outage.

**Cause.** A search that names a known session displaces the others for 3 s ([KB2064](kb2064-echo-of-second-process.md)). Each copy renewed that time, so the new process got no echo.

**Fix.** Each session keeps the highest ID of the searches that have named it. Only a higher one shows that its process still runs.

**Limit.** From the code, not measured: a relay gains 3 s for each search that it has withheld after the last one that arrived. If the clock is set back at the restart, a replay can win until the clock has caught up.

**Test.** `TestReplayedSearchDoesNotReplaceTheEcho`.
