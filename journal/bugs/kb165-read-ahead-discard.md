# KB165: a rejected submission corrupts a connection that was read ahead

**Found by** a model, while it read the HTTP/2 filter for [KB24](kb24-collapse-under-overload.md). It was shown in a unit test, not on real processes.

**Trigger.** A connection has a backlog of unread answers to queries, so the filter reads its frames ahead. One of those is a submission that the filter rejects, because the processors are saturated.

**Cause.** The filter discarded the request's body from the socket instead of from the buffer. It then parsed that body as frames, and later frames lacked as many bytes. So the connection's other requests got no answer.

**Fix.** It discards from the buffer. That costs nothing.

**Test.** `TestBodyOfAnAnsweredRequestIsDiscardedFromTheReadAheadBuffer`.

**Successors.** `TestFramesOfAnAnsweredStreamKeepTheConnectionOpen` and `TestClientCanFinishAnUploadAfterItsResponse` replace `TestBodyOfAnAnsweredRequestIsDiscardedFromTheReadAheadBuffer`. The filter before net/http's server is [deleted](../http2-server.md#changed-tests).
