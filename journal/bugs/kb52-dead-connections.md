# KB52: the Go client kept dead HTTPS connections

**Found** by a model tester. After its connections had died silently, every payment was unknown for 941 s.

**Cause.** A timeout resets only the HTTP/2 stream, and retries kept the connection from becoming idle.

**Fix.** HTTP/2 pings and TCP keep-alives start after 2 s of silence, and close the connection 4 s later. Dials have a timeout. A caller's own `HTTPClient` is not changed.

**Cost.** One probe per idle connection every 2 s, and a new connection after a gateway has paused for 6 s.

**Tests.** `TestClientReplacesADeadHTTP2Connection`.
