# The load generator

## Problem

`voltra-lab bench` must measure what a terminal sees, so every payment goes through the SDK, with hedging and
verification. The aim was 60,000 payments/s on 8 cores, which is 133 us per payment.

The first version used the HTTP/2 client of `net/http`, with a sleep before and after each request for the terminal link.
HTTP/1.1 was not tried: 60,000/s for 0.7 s is 42,000 connections, and the descriptor limit was 20,000. At 15,000/s against
20 validators, 1% of the payments became final, the scheduling lag was 13.7 s, and the validators were nearly idle.

All figures are from a 32-vCPU Zen 5 virtual machine that other builds and simulations kept 30 to 95% busy, with real
processes, the continental geography and 1,472-byte datagrams. They are noisy, and most are single runs.

## What was tried

| Step | Run | Result |
|---|---|---|
| `net/http` | 20 validators, 5,000/s | 506 us of CPU per payment. Its per-request goroutine, which makes two writes, was 17% of that |
| Package `multiplex`: a 2 ms tick, one write per connection and tick, no timer or goroutine per request. One mutex for its event queue | 5 validators, 15,000/s | Collapsed: 3% final, 7.9 requests per payment, 7% of the CPU in that mutex |
| A lock-free queue, and results through a channel instead of a mutex | The same | Still collapsed. The machine was saturated, and the generator got 2.8 cores |
| The same build with more cores free | 10 validators, 10,000/s | One run: p99 411 ms, lag p99 12 ms, 1.8 cores. Another collapsed |
| Addresses from the key cache instead of deriving them | Profiles | Signing fell from 41 to 18 us per payment |
| A lock-free signature cache in which concurrent answers share one check | Below | The same CPU, and a lower tail |

The collapsed run at 10,000/s spent 14% of its CPU in `runtime.adjustsudogs`, under the garbage collector's stack
shrinking, and 23% in signature checks. Our reading, not confirmed in the runtime's source, is that thousands of goroutines
waited for the read-write mutex of the signature cache, and that shrinking a waiter's stack walks the list of waiters.
Answers of one tick also arrive together, so they all missed the cache and verified the same signatures.

`go test ./internal/lab/load -run '^$' -bench Generator/rate=15000 -benchtime 1x -cpu 8`, alternately, against 20 mock
gateways in another process, with the machine 42 to 66% idle:

| Signature cache | CPU per payment, us | Lag p99, ms | Latency p99, ms | Requests per payment |
|---|---|---|---|---|
| Read-write mutex | 239, 236, 227 | 49, 14, 11 | 508, 424, 365 | 1.40, 1.25, 1.14 |
| Lock-free, shared checks | 221, 226, 230 | 9, 6, 8 | 371, 372, 367 | 1.13, 1.13, 1.15 |

In ten earlier runs on a busier machine, the first version kept up in none of five and the second in two of five.

Two further changes were not measured by themselves. The warm-up rate rises from a tenth, because a new terminal sends to
three gateways. And a host gets a connection per 256 requests in flight, because the server scans all streams of a
connection for each response.

## Overload does not degrade gradually

Once answers are late, the SDK hedges and retries, which makes them later. Collapsed runs made up to 7.9 requests per
payment. With the SDK's request budget ([gateway-failover.md](gateway-failover.md)) they made up to 2.7. With that budget, a
SIGKILL of all 10 validators for 3 s at 10,000/s ended with all 199,282 payments final, and the median was back to 330 ms
14 s after the kill.

## Result

The aim is not met. One generator sustains 15,000/s on about 3.4 cores. No run at 30,000/s or more kept up. The mock
gateways competed for the same cores, so it is not known which side was the limit. Use several load hosts above 15,000/s,
and read `generator.scheduling_lag_ms` before any latency.

A wrong guess: we expected signing to dominate, and built the pipeline around signing ahead. It is a tenth of the cost. In
the profiles, most of the rest is spread over the two goroutines, three timers and two contexts that a payment has in
the SDK and the generator. Removing those means driving `failover.Attempt` from one event loop, as the simulator does, which
would no longer measure the SDK.

## Signing with the vector kernels

Test wallets have public seeds, so the variable-time table that derives their keys can sign too. `go test ./internal/edverify -run - -bench Sign128 -cpu 1`
gave 2.4, 2.1 and 2.0 us a signature, against 15.6, 15.3 and 13.2 with voi. It needs AVX-512 IFMA. A host now also gets a connection per 4,096 requests in flight,
because the validators' new HTTP/2 server does not scan streams.

The benchmark against mock gateways then took 132 and 138 us a payment on seven shared cores, and 220 in a third run that fell behind. These runs did not alternate with the old
version. Without IFMA, against 20 validators at 8,000/s and alternating, 8d51464 took 245, 241 and 240 us, and a4c8fd9 took 184, 193 and 197. We did not separate the causes; fewer connections
and responses that arrive together are the likely ones. No rate above 15,000/s is established for one generator.

## Records of many hosts

A fleet's records must be small enough to copy. Payments follow from a seed, so a load host stores only results, by column
and deflated: under 2 bytes per payment in the codec's test, against 80 in memory. A checksum of the payments detects a
build that generates other ones.

Each phase and host takes payers that nothing used before. Continuing sequence numbers instead would let one expired
payment block its payer in every later phase. It also makes each phase checkable by itself, because no payer depends on a credit.

The first `merge` passed a phase with no root compared: on an overloaded machine, its checkpoints were certified after the
hosts had written their records. Now a host extends its last record, and `merge` fails if the roots end before the last
epoch that an outcome named.

## Overdrafts in traces

**Problem.** A wallet cannot know the sequence number of its next row until an unfunded row has a result, and a decline takes
two gateways' holds of 1 s. The first replay waited for it, so the lab's wallet, and not the network, set the p99 of valid rows.

`voltra-lab simulate --validators 20 --trace FILE`, continental, 8 s traces, seed 1. p99 of the valid rows in ms, without
faults / with `--faulty mixed`:

| Trace | Wait for the result | Replace; hold for credits | Also hold for own debits |
|---|---|---|---|
| 3,000 rows of 500 payers, 150 overdrafts | 1,910 / 1,977 | 339 / 352 | 339 / 352 |
| One payer, 8,000 rows, 20 overdrafts | 33,149 / 35,803 | 357 / 364 | 357 / 364 |
| 600 credits, each spent 50 to 700 ms later | 505 / 501 | 340 / 354 | 340 / 354 |
| 2,000 rows of up to 60,000 among 200 wallets | 3,173 / 3,499 | infinite / 3,369 | 398 / 389 |
| 3,000 rows, 80 groups of 2 and 3 | 337 / 372 | 337 / 372 | 337 / 372 |

*Replace* gives the next row the overdraft's sequence number. *Hold* keeps a row in the wallet while payments in flight can fund it.

The middle column failed on the fourth trace for two reasons. A row that only the wallet's own pending payments make unfunded
is admitted by another gateway, gets votes, and holds its coin against the replacement. And a sequence number was used again after
a refusal, which refused every later row of that payer; the last column has both fixes. The highest latency of that trace is still
infinite in one of the two runs, because the lab does not sign a refused row again.

Declining overdrafts in the wallet would remove every race, but then no trace would test that the validators decline them.

On 20 real processes with `--faulty mixed` (one run each, shared 32-core machine, 1,472-byte datagrams), the five traces had
a p99 of 371, 380, 367, 446 and 385 ms, in the order of the table, and every valid row was final.

## Parsing the response

`encoding/json` read only 100 bytes of each response, but its call stack made every request's goroutine grow. The SDK now parses the usual form directly. Against 6 validators at
4,000/s, both versions at once, the generator took 149, 161 and 177 us per payment before, and 140, 154 and 168 after. Nothing else in the profile was an easy gain: socket writes
and the scheduler take a quarter, the Merkle paths 7%, and allocation 12%.

## Event loops for plain submissions

**Problem.** `voltra-lab bench --validators 5 --wallets 2000000 --rate 45000 --timeout 8s` finalized under 3%, with a third or more of the cores idle and a lag of 4 to 8 s.
So it measured the generator. All figures here are from real processes on 32 otherwise idle AMD EPYC cores with AVX2, continental, with 1,472-byte datagrams, in three alternating runs.

| Generator | Final of 449,588 | Lag p99, ms | CPU per payment, us |
|---|---|---|---|
| 583932b | 3,373; 0; 12,429 | 7,748; 5,239; 4,364 | 297, 391, 383 |
| 1707332: the heap is committed in huge pages before the load | 11,501; 0; 44,361 | 5,348; 4,549; 3,791 | 432, 418, 358 |
| 1707332, second series | 80; 0; 56,311 | 7,605; 4,976; 3,946 | 310, 421, 345 |
| **c5a5c14: event loops** | 305,102; 449,588; 252,016 | 11; 6; 6 | 153, 90, 162 |

**Wrong guess: page faults.** A quarter of the first profile was the first touch of new memory. Committing the heap removed most of that, and its lag stayed within the old range. Only the first run on a
new virtual machine has such slow faults. The code stays because a fleet's machines are always new, but no gain is established for it.

The cause was the size of an overload: two goroutines, three timers and two contexts for each of 250,000 payments in flight. The dispatcher and the transport's tick loop each needed under a sixth of a core,
so we infer that they waited behind the other goroutines. That cap on the payments in flight also gives a lag of 2.4 s by itself once all of them time out.

Now the tick loop of a transport drives `failover.Attempt` for 500 terminals, and a fixed pool verifies the attestations. A payment in flight has no goroutine, so the cap is 2 million.
The first section rejected this because it would not measure the SDK. At 20,000/s both give the same latency, so it does:

| Generator | p50 / p99, ms | Requests per payment | CPU per payment, us |
|---|---|---|---|
| SDK | 278 / 315, 276 / 314, 277 / 317 | 1.06 | 129, 114, 116 |
| Event loops | 277 / 314, 275 / 311, 276 / 314 | 1.06 | 88, 82, 83 |

About 7 us of that gain is signing with AVX2, below. The validators are now the limit at 45,000/s. In one run they had a p99 of 440 ms. In the other two they answered 429, 17% and 20% of the entries were duplicates,
and the goodput fell below 20,000/s.

Tills and traces still use the SDK, because a copy of its wait would drift from it. A checkout of c5a5c14 made 8.2 requests and cost 520 to 582 us at 5,000/s, with a lag of 3 ms. It was not measured in an overload.

**Not built.** Against 2,000 mock validators with AVX2 (`-bench Generator/rate=2500 -sdk -mock-validators 2000`), a payment cost 643 us, half of it in the attestations' signatures. The lab knows the validators'
seeds, so it could check a signature with two hashes. That needs a hook in the SDK's trust anchor, and would save about ten load hosts of 260 machines.

## Preparing a fleet

`fleet prepare` took 2 minutes on machines without AVX-512 IFMA, because only that had the vector path for deriving test wallets. The AVX2 kernels lacked only SHA-512, which the standard library now supplies.
A block of 64 keys also shares one inversion. The least of 40 runs of `go test ./internal/edverify -run - -bench 'ConvertPublicSeeds/default|Sign128/vector' -cpu 1` on Zen 5, in microseconds:

| | Key, before | Key, after | Signature, before | Signature, after |
|---|---|---|---|---|
| AVX2, with both changes | 9.6 | 4.1 | 11.9 | 5.3 |
| IFMA, which gains only the shared inversion | 0.94 | 0.65 | 1.8 | 1.5 |

With 40 million wallets on 8 idle cores with AVX2, `prepare` fell from 76.5, 68.8 and 67.5 s to 25.4, 25.4 and 26.2 s, in alternating runs. Nearly all of the rest is 31 point additions for each key.
A table of 16-bit windows would halve them, but takes 168 MB; it was not tried.

## Checkouts in a large network

**Problem.** With 512 validators at 15,000 checkouts/s, 12 load hosts spent 2,400 to 3,200 us and 5.9 to 8 requests on a payment, and the worst one lagged by 1.3 s at the p99.

**The lag was not processor time.** Each host used 2 of its 8 cores, and most lagged by under 30 ms. The logs of the single hosts showed the lag only in phases that raised the heap to a new peak.
`PrepareHeap` had committed 256 MB, and the process used 1.1 GB. So the page faults that the section above calls a wrong guess were the likely cause here.

| Way to keep the heap resident | Verdict |
|---|---|
| A ballast and a percentage, as before | The heap is four times the live part, so it grows with each congestion |
| A large ballast and a small percentage | Not built. The ballast would count against `GOMEMLIMIT` |
| `mlock` | Not built. The runtime maps a range anew if it cannot release it |
| **No percentage, and a memory limit that is committed first** | Chosen. The limit rises only beyond twice the live heap |

**Requests.** A checkout has four by design: the submission, one collecting wait and two reporting ones. Starting the reporting ones later would only help the lab, whose waits begin with the payment.
A fifth was a bug of the Go SDK: the goroutine that had verified the payment sent its next request before the caller ended the wait. The rest is the start of new terminals, and hedges.

One run each against 2,000 mock gateways with batch certificates, at 1,250 checkouts/s on a busy Xeon without AVX-512 (`-bench Generator/rate=1250 -checkout -mock-validators 2000`). The shares are from the two profiles.

| | Before | After |
|---|---|---|
| CPU per checkout | 1,239 us | 951 us |
| Requests | 5.52 | 4.42 |
| Decoding a till's answers, now without `encoding/json` | 205 us | 26 us |
| Garbage, now with pooled lists of signatures and response buffers | 320 kB | 160 kB |
| Page faults during the load | About 290,000 for the whole process | 7,913 |

The next run of 512 validators, with 10 load hosts, took 986 to 1,073 us and 4.2 to 4.3 requests. The worst host's lag was 4 to 81 ms at the p99. The validators had changed too, and congested less.

A quarter of what remains is signatures, which the terminals of a process verify once. A cache of whole certificates would save a third of those, but would add a rule to R23.
