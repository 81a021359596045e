# KB185: many addresses together take gigabytes

**Found by** a model, as the rest of [KB121](kb121-retained-memory.md). With 64 addresses, a validator held 3.7 GiB after 25 s.

**Cause.** Only each client's memory had a limit. The counts of connections and waits bounded their sum.

**Fix** (`api/total_memory.go`). All clients together get 1.5 times `max_client_memory_mib`. Beyond that, the largest of three classes yields: connections, waiting submissions or waiting queries.
Nothing new is rejected, so a flood locks nobody out. A wait is preempted as at the limit of its count. An idle connection goes before a busy one, and a new one last.

These are the peak resident MiB of one of five validator processes, one run each. In each, another address made 100 payments over new connections, and all were final within 2 s.

| Flood of 25 s | Before | After |
|---|---|---|
| 64 addresses: 16,000 connections, 6,000 of them with a field of 60 KB, and the next row | 3,834 | 773 |
| 64 addresses: 62,500 held submissions and 25,000 waits for a sale | 1,624 | 793 |
| 64 addresses: 62,500 held submissions whose responses are never read | 1,397 | 1,009 |
| 15,000 addresses with one wait each | 789 | 456 |

**Failed attempt.** Closing a connection of the client that has the most, as `max_connections` does, failed 37 of the 100 payments in the last row, because their address had two.

**Cost.** By default a gateway serves about 2,800 waiting tills with their own HTTP/2 connection over TLS, or 25,000 waiting submissions. The process still takes up to 2.4 times the limit, which exceeds the 512 MiB of the fault scenarios.
The connections of trusted proxies do not count, and `client_share_percent = 100` turns the limit off.

**Tests.** `internal/api/total_memory_test.go`.
