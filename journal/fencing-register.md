# A fencing register

**Problem.** [KB1](bugs/kb01-old-images.md), [KB2](bugs/kb2-images-answer-stale-tests.md) and [KB5](bugs/kb05-duplicate-key.md) need over a fifth of the keys rolled back or duplicated.
Those validators then have the inputs of a valid run, so no rule over disks and messages can stop them. On real processes, three old images of five validators and one lagging disk
finalized the rival of a certified payment, in a test of 15 s. It stays as the control of the tests with registers.

**Choice.** R19, on one etcd key for each validator. The seal, reservations and cosigning are unchanged, and also apply with a register.

## Options

| Question | Options and result |
|---|---|
| What to guard | A remote signer guards signatures, and statuses are unsigned. So the guard is in the log writer, which all output of R4 already waits for |
| A lease instead of a request for each release | It would cost no latency. It needs a bound on pauses, and a restored virtual machine does not see the time pass. Not built |
| The value | An owner alone lets an old image vote. An owner and a log position do not tell two diverged disks apart. In an exhaustive model of one key, two hosts and two coins, both equivocated, and an owner with a log hash did not in 125,848 states |
| Write concurrently with the fsync | It would save the shorter of the two, about 2 ms here. In that model, a crash then leaves an intact disk behind its register, so a power loss of all would need operators. Not built |
| Where the disk holds the hash | The log drops old records, so a start cannot recompute it. A stamp is an ordinary record with the register's last epoch: it is dropped exactly when the checkpoint makes it needless, and the segment format is unchanged |
| A counter or a random token instead of the hash | Two clones of a memory snapshot compute the same one, and after a timeout each takes the other's write for its own. The seeded test finds that as soon as the hash omits the votes |
| Output without new records | For the votes it equals a delayed message. But the reply to a read poll or a stale test states that nothing newer exists. So it waits for a linearizable read, which has no fsync. Batches, forwards and requests wait for nothing |
| A standby that is behind | It keeps the registered hash until it has the last epoch. The first disk thus stays usable if the network cannot go on without it |
| A fenced process | If it exited, systemd would restart it, and the two would fence each other in turn. It closes its transport and only serves its diagnosis |
| A long outage of etcd | Holding the output needs unbounded memory. After four attempts the replica is discarded, which reuses the restart path. The price is a reload and three checkpoints |
| The client | etcd's own, version 3.7, works with the 3.4 server. It grows `voltra` from 42.5 to 54.3 MB |

## What failed

- **The client's round robin.** With one of three members paused, 10 consecutive payments took 12.7 to 12.8 s, whichever member it was. With one member at a time, and the next after a failure, they took 2.0, 2.3 and 4.4 s.
- **The client's token renewal.** After a restart of etcd 3.4 with passwords, the validator had not resumed within 90 s. A new client after each failure fixed that too, and replaced the keepalive and backoff settings.
- The client reports a rejected certificate as `context deadline exceeded`. An interceptor keeps the cause.
- A test sent on a channel that a mutation left without a receiver. In virtual time the event loop then ticked until the test's timeout of 10 minutes.

## Corrections after the [review](review-fencing-and-proofs.md)

| Bug | Invariant | Fix, and the option that was not built |
|---|---|---|
| KB501 | A running validator never counts as offline | Every host withholds approvals while it runs no replica. An exception for empty directories would have to judge a disk before opening it. So such a validator also delays a vouch until its register answers |
| KB503 | A process acquires again only from a value that it has computed | It keeps the values of its writes that timed out. The last one alone is too few, because an earlier write can take effect later |
| KB504 | A start that cannot vote leaves the first disk current | Every stale start keeps the hash until checkpoint L, and does not vote before it. A vouch still applies to it. A stamp at the first appended record would come too early, because not every record is a vote |

## Cost

Each cell has p50 / p99 in ms for the seeds 1 to 3, from alternating runs of real processes: 5 validators, 20,000 wallets, 1,000 payments/s for 15 s, no faults, continental delays and 1,472-byte datagrams.
The validators, the load and one etcd cluster shared 4 cores and one disk of a busy 32-core machine. No run had a safety violation.

| Client, load average | No register | 1 member | 3 members |
|---|---|---|---|
| Round robin, 24 to 41; tests shared the cores in the last runs | 280 / 513, 267 / 303, 264 / 299 | 269 / 308, 271 / 309, 285 / 344 | 277 / 325, 278 / 330, 292 / 381 |
| Final, 21 to 55; the machine ran out of process IDs before the last two runs | 269 / 310, 266 / 302, 267 / 303 | 273 / 320, 285 / 337 | 286 / 343, 294 / 348 |
| Final, 53 to 135 | 276 / 550, 272 / 312, 284 / 785 | 284 / 334, 292 / 387, 282 / 329 | 599 / 4,459, 298 / 359, 308 / 386 |
| Final, 22 to 47 | 269 / 307, 268 / 304, 271 / 308 | 277 / 324, 277 / 314, 285 / 342 | 285 / 367, 291 / 357, 306 / 468 |

In the last row, one member adds 8 to 14 ms to the p50 and 10 to 34 ms to the p99, and three add 16 to 35 and 53 to 160 ms. The estimate had been 5 to 12 ms.
The load average rose from 71 to 131 during the run with a p99 of 4.5 s, and its p99 of a sync was 376 ms. The same binary and seed gave 343 and 367 ms at a lower load.

In the first row, each validator made about 45 writes and 60 to 90 reads a second. etcd's database grew by 470 bytes a write, which is 1.8 GB a day without compaction.
Large networks, peak load, TLS and etcd on other hosts are not measured.

A standby with an empty directory was ready 4.9 s after its start in two runs, a few checkpoints after the genesis. 40 wallets paid consecutively meanwhile: all 2,145 and 2,236 payments became final, the slowest in 0.5 s.

## Open

- A standby does not follow before its start, because peers keep one session for a key. With many accounts, its takeover includes a state sync.
- A disk that matches its register still takes the stale test, because the register does not cover the reservations file. So the waits of unconfirmed disks remain. Ending them [lost payments](bugs/kb1921-register-replaced-a-reply.md).
- A resumed memory snapshot repeats transport nonces. Snapshots with memory are tested only as clones of the guard.
