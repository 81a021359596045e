# KB185: many addresses together take gigabytes (open)

**Found by** a model, as the rest of [KB121](kb121-retained-memory.md). With 64 addresses, a validator held 3.7 GiB after 25 s.

**Cause.** Only each client's memory had a limit. The counts of connections and waits bounded their sum.

**Failed attempt.** All clients together got 1.5 times `max_client_memory_mib`. Beyond that, the largest of three classes yielded: connections, waiting submissions or waiting queries.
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

A gateway cannot tell such tills from a flood, and the default counts promise room for 20,000. So a lower bound needs less memory for each connection and wait, which means
[a server of our own](../api-cost.md#a-server-of-our-own), or lower counts, which operators can set. Sparing small clients was not built: shops with many tills behind one address would enter the same loop.

**Expected failure.** `TestManyClientsHoldBoundedMemory`.
