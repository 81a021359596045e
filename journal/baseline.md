# Baseline

Tag `baseline` is commit `69373b2a34124c7939489d030862efd81fcec5bf`: the first commit on which the whole path ran on real
processes, with the lying modes, and before any optimization. It verifies signatures with curve25519-voi.

All figures are from real processes on virtual machines of 8 cores (AMD EPYC), continental geography emulated in the
processes, 1,472-byte datagrams, tick and batch interval 50 ms, verified at the terminal. Each is one run.
The summaries are `results/earlier/baseline-*.json`.

| Criterion | Setup | Result |
|---|---|---|
| 200 validators, a fifth silent, 1,000/s, 60 s | 32 machines, 100,000 wallets | p50 450 ms, p99 508 ms, all 60,290 final, no violation; 0.30 core per validator |
| 20 validators, 15,000/s, 1% double spends, 60 s | 8 machines, 1 million wallets | p50 317 ms, p99 373 ms; conflicts p99 364 ms; no violation; heap 103 to 116 MiB from the first third to the last; 1.07 cores per validator |
| SIGKILL of all 20 at 15,000/s | The same | All 71,556 payments reported final were final afterwards and all roots agreed. Validators voted again after 1.5 s (median) to 6.8 s |

## What went wrong

The first two attempts ran on one 32-core machine that other work had at a load average of 127 and 654. No payment became
final in either: the load generator fell 15 s behind, so every payment was past its timeout when it was sent, and fsync took
104 ms. Since then, latency figures come from separate machines.

The restart run was safe but not live. No payment became final in the 13 s after the validators came back, because
terminals sent 6.9 requests per payment and saturated the generator. That led to the request budget in
[gateway-failover.md](gateway-failover.md) and to the congestion control in [fault-testing.md](fault-testing.md).
