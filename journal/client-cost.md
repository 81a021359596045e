# Cost of the clients

## Problem

One payer must sustain 2,000 payments/s, and the load generator runs the SDK at 15,000/s. All figures are
from a shared 32-core machine with a load average of 20 to 120, so CPU times are inflated and vary.

## Encoding

| Operation | General library | Specialized |
|---|---|---|
| Parse an address | btcutil/bech32: 1,522 ns, 2 allocations | 262 ns, none |
| Parse a signed payment | encoding/json into a map, no field decoded: 7,959 ns, 26 allocations | 1,068 ns with all checks, none |

The specialized parser also rejects duplicate fields and wrong case, which encoding/json accepts. The
tests compare the address codec with btcutil.

## The Go client at 2,000 validators

`BenchmarkSubmit` replays a response of 96 attestations. The expectation was that hashing the Merkle
paths would dominate once signatures are cached. The profile showed the JSON scanner instead, which reads
the base64 string twice. Decoding that field directly, in alternating runs with the portable verifier:

| Signatures | Before (us) | After (us) |
|---|---|---|
| Cached | 481, 469, 452 | 307, 292, 209 |
| Not cached | 1,655, 1,585, 1,430 | 1,450, 1,470, 1,230 |

## End to end

Real processes, 7 validators on loopback, 1,000 wallets, no faults, one payer, open loop.

| Client | Small | Large |
|---|---|---|
| HTTP by curl, unverified | 210-220 ms | |
| CLI, whole command | `key show` 15 ms, `account balance` 19 ms, `receipt verify` 16 ms, `payment send` 247 ms | `payment send` with a wallet file of 19.6 MB: 492 ms |
| Go wallet | 233 ms | 2,000/s for 45 s: p50 239, p99 483 ms, no failure, 0.87 ms of CPU each, 230 MB |
| TypeScript | 231 ms | 2,000/s for 3 s: 5,959 of 6,000 timed out |

**The worst gap was TypeScript.** Every WebCrypto call is asynchronous and costs far more than its hash,
and payments that arrived together each verified the same signature, because only finished checks were
cached. Once behind, the client hedged and fell further behind. It now shares running checks and has the
request budget of gateway-failover.md. The two changes were measured together, alternately, at 300/s:

| | p99 (ms) | CPU per payment (ms) |
|---|---|---|
| Before | 541, 706, 403 | 3.8, 4.2, 3.8 |
| After | 390, 449, 326 | 3.8, 3.9, 3.4 |

At 2,000/s for 3 s all 6,000 payments now became final, but with a p50 of 8.3 s (one run). The profile
is mostly Node's WebCrypto argument handling and `fetch`. A SHA-256 in JavaScript would remove part of
that, and was rejected because the client is to use the platform's cryptography only.

**The Go wallet's p99 of twice the median** was first blamed on the rewrite of its file. Timing the HTTP
requests alone showed the same spikes, 1.5 s apart, so they arise in the validators. At 100/s there were
none. A likely cause, not confirmed: concurrent requests arrive out of order, so at the end of an epoch a
payment can get an entry in an earlier epoch than its predecessor and need another (R5).

HTTP/2 without TLS made no clear difference at 2,000/s (p50 241 against 238 ms, one run each), so the
default stays HTTP/1.1, which every proxy accepts.

## The wallet

- Records have a fixed size and a CRC, and concurrent payments share an fsync. The fsync was 15% of the CPU at 2,000/s.
- After a decline the wallet reuses the coin. Waiting for the expiry would block the account for a minute,
  and a rival is what makes the declined payment harmless.
- Reuse alone can pay a request twice: a gateway keeps the declined payment and wins the coin with it, and the
  payer repeats the request with the next coin. So the wallet retains a declined payment until a rival is
  final, and resubmits it for a repeated request (`TestWalletPaysOnceAfterForgedDecline`).

## Wire version 2 against 3

Devnets of 5 validators on 8 shared cores, no faults, one payer, each version with its own clients, alternately. No difference is beyond the noise.

| Client | Version 2 | Version 3 |
|---|---|---|
| `payment send` on an idle devnet, median and maximum of 12, ms | 239, 264 | 237, 272 |
| curl, median, ms | 256 | 255 |
| `account balance`; `statement export` of 36,000 rows, ms | 13; 553 | 13; 530 |
| Go wallet at 2,000/s over HTTP/1.1, p99 in ms | 278, 268, 267 | 281, 276, 288 |
| The same over HTTP/2 | 275, 270, 267 | 270, 270, 268 |
| TypeScript at 300/s, p99 in ms | 316, 335, 314 | 348, 311, 338 |

The CPU per payment is about 0.5 ms in Go and 4.3 ms in TypeScript in both versions, so that gap is unchanged.

The CLI and both SDKs of each version also paid through the validators of the other. One devnet with an archive went from version 2 to 3, back, and to 3 again after a SIGKILL at 1,000 payments/s.
Balances, checkpoints, receipts and statements were equal at each step, and all 5,043 payments that were final before the kill had a receipt and a statement row.
