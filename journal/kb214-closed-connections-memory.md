# KB214: a closed HTTP/2 connection stays in memory

**Found** by a model reviewer, also at 78884e1. One address with 3,000 connects a second and 300 open connections took 1,315 MiB in 30 s, against 155 MiB without open streams. **Open.**

**Cause,** by reading. The server of x/net stops its idle timer, and then closes the open streams, which restarts it. The timer holds the connection for the idle timeout of 2 minutes.

**Unfinished attempt.** The API replaced that timer with its own, driven by `ConnState`, whose expiry failed the connection's read. The reproduction then took 170 MiB. But an idle connection got a GOAWAY with `PROTOCOL_ERROR` instead of `NO_ERROR`, so it was not kept.
By reading, `passError` of `h2filter` must pass `ConnectionError(ErrCodeNo)` unchanged.

**Test.** `TestConnectionClosedWithAnOpenStreamIsFreed` is expected to fail.
