# KB68: a Node.js client does not recover from a pause

**Found by** a model tester. A client with the default HTTP/2 window of 64 KiB sent 4,000 payments a second. After two validators had paused for 2 s, its p99 stayed over 6 s.

**Cause.** Thousands of responses became ready at once and waited for the window. The write scheduler scanned all of them for each frame, which kept the backlog.

**Fix.** At most 64 small bodies of a connection are in the scheduler, and the others wait in order.

**Rejected.** Stopping the input while bodies wait would deadlock, because the client's WINDOW_UPDATE is behind its requests.

**Result.** The p99 is back at 0.25 s from 3 s after the pause. The cost is that of [KB62](kb62-request-memory.md).

**Test.** `TestFewBodiesOfAConnectionWaitInTheWriteScheduler`.
