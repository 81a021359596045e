# KB2161: a replayed search blocks a restarted validator

**Found by** a model tester, on real processes. A faulty relay repeated one search of a validator behind a cut link. After its restart, that validator stayed unconnected, even in an outage.

**Cause.** A search that names a known session displaces the others for 3 s ([KB2064](kb2064-echo-of-second-process.md)). Each copy renewed that time, so the new process got no echo.

**Fix.** Each session keeps the highest ID of the searches that have named it. Only a higher one shows that its process still runs.

**Further triggers.** In virtual time, a relay blocked the echo for the whole test of 2 minutes in two more ways. It delivered withheld searches one by one, or the clock was set back at the restart, so that the replay had the highest ID.
A search now shows a running process only if its delay is within 3 s of the shortest one in its session. And a repeated search of a session counts for nothing while another process searches.

**Still open.** A search from before the earlier process's session names none. After the clock has been set back beyond it, nothing in that search tells it from a new one.

**Failed attempt.** A validator kept the highest ID of a peer's searches without a session, and ignored its repetition. The new process then had its echo after 6.8 s, and the test below passed.
A relay that alternated two recorded searches still blocked it for all 2 minutes, so the change was discarded. Ignoring lower IDs too would ignore the new process. A fix needs a challenge in the search, which was not built.

**Tests.** `TestReplayedSearchDoesNotReplaceTheEcho`, `TestWithheldSearchesDoNotReplaceTheEcho`, `TestReplayedSearchBlocksNoProcessWithAnEarlierClock`.
`TestSearchFromBeforeTheSessionBlocksNoProcessWithAnEarlierClock` is expected to fail.
