# KB185: many addresses together take gigabytes

**Found by** a model, as the rest of [KB121](kb121-retained-memory.md). With 64 addresses, a validator held 3.7 GiB after 25 s.

**Cause.** Only each client's memory had a limit. The counts of connections and waits bounded their sum.

**First attempt.** All clients together got 1.5 times `max_client_memory_mib`. Beyond that, the largest of three classes yielded: connections, waiting submissions or waiting queries.
Nothing new was rejected. A wait was preempted as at the limit of its count. An idle connection went before a busy one, and a new one last.

These are the peak resident MiB of one of five validator processes, one run each. In each, another address made 100 payments over new connections, and all were final within 2 s.

| Flood of 25 s | Without the limit | With it |
|---|---|---|
| 64 addresses: 16,000 connections, 6,000 of them with a field of 60 KB, and the next row | 3,834 | 773 |
| 64 addresses: 62,500 held submissions and 25,000 waits for a sale | 1,624 | 793 |
| 64 addresses: 62,500 held submissions whose responses are never read | 1,397 | 1,009 |
| 15,000 addresses with one wait each | 789 | 456 |

An earlier variant closed a connection of the client that has the most, and failed 37 of the 100 payments in the last row.

**Why it was undone.** A model tester had 3,500 honest tills wait at three gateways over TLS. Each closed till redialed at once and displaced another: 32,000 reconnects in 25 s, and 63% of the sales took over 2 s.
Without the limit the p99 was 431 ms, in 449 MiB. With one gateway, the loop took 1,222 MiB.

A gateway cannot tell such tills from a flood, and the default counts promise room for 20,000. Sparing small clients was not built: shops with many tills behind one address would enter the same loop.

**Fix.** The same rules apply again, with a limit of their own, `api.max_total_client_memory_mib`. Its default of 1,024 is 2.4 times that of the first attempt, and follows from the 1.7 GiB that the manual's host has free.
A large header also [leaves less](kb1432-status-of-limits.md) in its connection. A model tester's flood of 64 addresses and 18,000 HTTP/2 connections had taken 2,282 to 2,752 MiB in three runs. In one run with the fix it took 661 MiB, and another address's 37 payments were each final within 2 s.
Without the large field, it took 793 MiB from 250 addresses, and 979 MiB with 640 connections and 88,000 held requests, one run each.

**Cost.** By the estimates, a gateway holds about 6,800 tills that wait over HTTP/2 and TLS, where the counts allowed 20,000. Beyond that, the loop of reconnects above is expected, until the operator raises the limit. That was not measured again.
The limit does not apply to the connections of trusted proxies, or with a `client_share_percent` of 100.

**Tests.** `TestManyClientsHoldBoundedMemory`, `TestIdleConnectionsOfOtherClientsYieldTheirMemoryBeforeBusyOnes`.
