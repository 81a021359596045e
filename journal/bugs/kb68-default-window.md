# KB68: a Node.js client does not recover from a pause

**Found by** a model tester, and again by a rerun of its script. A client with the default HTTP/2 window of 64 KiB sent 4,000 payments a second. After two validators had paused for 2 s, its p99 stayed over 5 s.

**First cause.** Thousands of responses became ready at once and waited for the window. The write scheduler of net/http scanned all of them for each frame. The fix let at most 64 bodies into it.
[The own HTTP/2 server](../http2-server.md) keeps them in one queue, so it dropped that limit, and its test, which counted the bodies in the scheduler.

**Second cause.** A connection with 32 waiting submissions is read only every 5 ms, and the client's WINDOW_UPDATE frames waited too. The connection carried about 5.3 MB/s, or 3,700 responses a second, so the backlog never drained.
The client and the gateway each used about half a core.

**Fix.** A connection is read without that pause while one of its responses waits for a window.

**Rejected.** Stopping the input while bodies wait would deadlock, because the client's WINDOW_UPDATE is behind its requests.

**Result.** In one run on three cores, the backlog drained at 8,200 responses a second, and the p99 was back at 0.25 s for payments sent from about 1 s after the pause.

**Cost.** More system calls for such a connection. That was not measured.

**Test.** `TestBacklogOfBodiesDrainsWithoutAReadPause`, which checks the client's view instead of a scheduler's.
