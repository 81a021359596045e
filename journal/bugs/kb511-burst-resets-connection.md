# KB511: a burst within the stream limit resets its connection

**Found by** a model tester. Node.js opened 16,000 submissions at once on one HTTP/2 connection, and sent all headers before any body. In one of 5 bursts, 14,032 got no answer.

**Cause.** The admitted requests waited for their bodies, so the others were rejected. The server decoded them faster than it wrote the rejections, and took a full memory for rejections as proof that the client does not read.

**Invariant.** A connection is closed for unread responses only if its output is blocked.

**Fix.** A rejection beyond that memory has no body, so it needs no flow control window. It stays in the dispatch backlog until it is written, which pauses the decoding. The connection is closed if its output is blocked a second later.
All requests of 50 bursts were then answered.

**Cost.** A client that does not read holds a part of the 16 MiB of that backlog for a second.

**Tests.** `httplimit/submission_burst_test.go`.
