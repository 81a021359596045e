# What an operator needs daily

## Whether a validator can stop

**Problem.** With five processes in network namespaces, the packets from validator 0 to validator 1 were dropped. Validator 4 reported `healthy` and a fault margin of 1, because its own probes all passed.
After its stop, a payment had no outcome for 30 s. The broken invariant is that a margin counts only validators that can work together.

| Option | Cost at 2,000 validators, by calculation | Result |
|---|---|---|
| The command fetches `/v1/status` of every validator | 2,000 HTTP requests | Rejected: the genesis has no API addresses, and most APIs listen on loopback |
| Count the signers of the last certificate | None | Rejected: the leader stops at a quorum, and it shows only the leader's links |
| Each validator sends its links to all, every 5 s | 400 datagrams/s beside about 3,400 | Rejected: permanent cost for a rare question |
| The same at the rate of the probes | 5 datagrams/s | Rejected: a stopped validator would count for 400 s, and a rolling restart asks right after a stop |
| Ask a random sample | About 200 replies | Rejected: the answer matters at the threshold, where a sample cannot decide |
| **Ask everyone on demand** | 3,998 messages, 0.54 MB of payload | Chosen. Up to 128 validators it also runs periodically, for the margin |

A first draft of the design returned the last result if it was a few seconds old. A script that stops one validator and then checks the next would have got a wrong yes, so each request waits for a survey that starts after it.

The criterion is a fully connected set. That is stricter than the protocol needs in a large network, but it does not depend on which validators are leaders, batchers or sample members next.
A link needs both ends' confirmation, so a liar cannot hide a cut, and denying its links removes only itself. A false claim to vote fails with a complete sample, where the others must have its statuses; a larger network requires one spare validator.
The threshold is n - f, not the quorum: at 2,000 validators the rounds stall long before only 1,201 remain.

`BenchmarkEvaluate2000Replies`, in three runs on four cores of a machine with a load average of 150:

| Random cut links | Time | Counted of 1,999 |
|---|---|---|
| 0 | 6.6 to 7.8 ms | 1,999 |
| 100 | 5.3 to 8.1 ms | 1,906 |
| 500 | 7.7 to 9.0 ms | 1,641 |
| A million draws | 45 ms | 15 |

An idle devnet of 130 processes on four cores, which requires 105, answered yes in 40 and 110 ms. It answered yes right after 24 were killed, and no right after the 25th, in 2.3 to 3.3 s.
With the periodic survey, an idle validator of 20 used 1.14, 1.28 and 1.22% of a core, against 1.19, 1.17 and 1.07% in alternating runs without it. The load average was about 200.

Two limits remain. Above 128 validators a reply is only as fresh as the probes, which visit five peers a second. And 2,000 validators have run a survey only inside one test process.

## A slow disk

With 900 ms added to each fsync of one of five processes, 15 of 15 samples said `catching_up`, whose remedy is to wait. The invariant is that a diagnosis names the cause before its symptom.
Testing the last sync of the write-ahead log first was not enough. A validator that catches up does not sync that log, so the value is absent after a restart, and stays high after the disk recovers.
The diagnosis now adds up the recent slow writes to any file. The same experiment gave `slow_disk` in 15 of 15 samples.

## A key from a Kubernetes Secret

A Secret with `fsGroup` is read-only, owned by root and has mode 0440, so the advice to run `chmod` could not be followed. A setting that skips the check would also admit a world-readable key.
Exactly that owner and mode are accepted, which only root can produce. This was tested with a read-only bind mount and an unprivileged process, not in a cluster.

## Metrics, rules and the dashboard

The monitoring listener has a limiter of its own. `/v1/status` stays on the terminals' listener too, because the SDKs read it.

Prometheus 2.34 scraped five processes each second, one of them on its API address. All 23 rules evaluated, and all 27 queries of the dashboard returned values. No Grafana has rendered the dashboard.
A copy of the rules had `for: 5s`. The steps are cumulative:

| Step | New rules that began to fire | `--safe-to-stop`, with the start of the command |
|---|---|---|
| Ten payments | No rule fired | Yes, in 37 ms |
| A certificate for 3 days, and SIGHUP | `CertificateExpiresSoon` | Yes, in 44 ms |
| An expired certificate | `CertificateExpired`, `ValidatorUnhealthy` | Yes, in 45 ms |
| One validator with another wire version | `WireVersionMismatch`, `NoFaultMargin` | No, in 2.1 s |
| Another one stopped | `NoQuorum`, `NetworkUnhealthy` | No, in 2.1 s |

`VersionMismatch` was not triggered, because both builds had the version `(devel)`.
