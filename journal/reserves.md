# Reserves and offline fares

## Problem

An honest rider's default wallet cancelled 20 of 20 offline fares, because a fare held a coin of the rider's own account. An online payment takes 0.85 s or more with 2,000 validators, and a gate allows 350 to 500 ms.
A depot must capture vouchers from many buses in any order, each once, and never more than the rider has signed. Only an account's own coin may lower its balance (R10).

## Who may spend

A reserve is an ordinary account whose address is the hash of its terms. Its payments carry the terms outside their ID, so a batch verifies them without state, and archives, statements, receipts and attestations need no new field.
The values that the ledger acts on fit existing signed fields: the voucher's number is the nonce, the deadline is the expiry, and a release's time is in the reference.

The first idea put the deadline into the address. That needs no state at all, but each renewal makes a permanent account: 40 million riders renewing monthly add 23 GB a year to every validator, by calculation.

## Each voucher once

None of the rejected options was built. Their numbers are calculations.

| Option | State | Why not |
|---|---|---|
| The voucher's number is its coin | None | A bus that uploads late blocks the later fares, and a failed tap leaves a gap until its expiry |
| Cumulative vouchers, as in a payment channel | One counter | A later voucher pays for failed taps, and a hold cannot be captured in part |
| The voucher signs the balance that must remain | None | A top-up lets old vouchers drain the reserve |
| Any coin up to the highest number, at a fixed fare | None | Only the depot's own records prevent a second capture |
| A settled request (R17) until the deadline | 21 B per fare | 80 million fares a day are 1.7 GB a day, and the set holds 2^24 records |
| A bitmap in a new sparse tree | 48 B per reserve | A second tree needs its own hashing, undo log, image chunks, proofs and archive rows |
| **A bitmap in the sequence number of a derived account** | 48 B per register | Chosen |

A register is an account, so images, state sync and proofs are unchanged, and a depot or a wallet proves "captured" with the existing account proof. The ledger gained one file of 100 lines.
The price is memory: a rider with 60 fares in a term has the reserve, its deadline register and two voucher registers, 192 B, and two more registers if terms overlap. That is 7.7 to 11.5 GB for 40 million such riders, and it does not grow with time.

A sliding window of numbers in one word was smaller, but a bus that uploads more than 40 taps late would lose its fares. The expiry in the high half lets a wallet reuse a register only after its vouchers have expired, so order never matters.

## What the bus can check

Without evidence of funds, a rider makes unlimited empty reserves. The receipt of a lock is about 103 kB with 2,000 validators, which is 2 s over NFC and too large for a QR code. A list of all reserves on each bus excludes new riders until the next day.
So the operator checks the reserve once, online, and signs 112 B. That is one more step than open, sign, verify, capture and release.

## Decisions in the depot

- **No void for a reserve.** A void needs a signature of the payer, and a reserve has none. A declined capture is refused when its last epoch passes, about 20 s later. Only losses wait for that.
- **A loss needs evidence.** A gateway's `voucher_used` could be a lie about the depot's own final capture, and would put an honest rider on the deny list. So the depot needs the verified refusal of its capture, and then a proven register or balance.
- **A completion waits for its hold.** Otherwise a rider shows the voucher of a dear single fare at a cheap exit, and the first upload decides the price.
- **A capture ends at the deadline.** A review proposed to allow it until the release. The expiry is also what lets a wallet reuse registers, so readers keep a margin of 48 hours instead. A longer outage costs the operator the uncaptured fares.

## Cost

Unless stated otherwise, these are from an idle AMD EPYC with 32 cores and without AVX-512 IFMA. The commits before and after the ledger rules of reserves and key records ran alternately.

| For an ordinary payment | Before | After | Runs |
|---|---|---|---|
| Bytes in a batch | | Unchanged | |
| `BenchmarkComputeVerdicts`, 150 payments in groups of 8 | 7.55 µs (7.21 to 8.09) | 7.57 µs (7.33 to 7.83) | 10 |
| `BenchmarkDecodeByVersion`, exact | 209 to 249 ns | 221 to 255 ns | 4 |
| `BenchmarkPayment` of `finality`, ranged | 1,367 to 1,505 ns | 1,449 to 1,518 ns | 4 |
| `BenchmarkCheckpoint`, 4 million accounts | 24.7 to 26.8 ms | 25.9 to 27.2 ms | 4 |

The first four runs of the verdicts had a median 7% higher, which ten more runs did not confirm. A profile gives the new checks 0.7% of that benchmark. One payment in a batch with credentials gives each exact payment of that batch 1 more byte, as a ranged one does.
A capture has about 110 more bytes and one more signature, and takes 3 of a batch's payment slots.

`go test ./client -run none -bench Tap -benchtime 1000x` gave a p50 of 1.3 to 1.6 ms and a maximum of 8.6 ms in three runs. On a machine with a load average of 190, the p99 was 10 to 12 ms, and one tap of 6,000 took 422 ms. A tap syncs the disk three times.
The two commands took 43 ms in the median of 300 taps, with a genesis of 5 validators and logs of up to 100 fares. The TypeScript figure is from 1,000 taps in Node.js on the busy machine.

That hid the size of the genesis. `reserve verify` parsed all validators, although it needs only the network ID, which it now reads alone. With 2,000 validators, three alternating means of 30 runs fell from 49, 45 and 42 ms to 20, 19 and 19 ms, at a load average of 30 to 100.
What remains is the start of two processes, about 15 ms each, of which 10 ms initialize the packages of a validator. The p50 and p99 of a tap were 31 and 41 ms in 100 taps at a load average of 27, and 35 and 53 ms in 300 at 100, both with 5 validators.
With 2,000, at a load average of 300, three runs of 200 had 45 to 47 ms and 71 to 411 ms. A gate should keep one process and use an SDK.

The scenario `retail` passes with the seeds 1 and 2 at 10 validators, and with seed 3 at 5.

## Found while designing and in review

- A register is created without the check of R26. With 2^69 hashes, one could have been ground into a key record that locks some account out. Its first byte is now 0.
- A rider could tap out at the station of entry, and leave at a far gate with a captured voucher. The depot saw only a repeated upload. Completions now have a random ID, and each further one is a reported loss.
- The first run of the scenario `retail` reported 510 numbers as captured twice. The check was wrong: both depots had signed the same payment, and the journals had 600 distinct ones for 600 numbers. The depots now capture different amounts, so every pair races.
- A batcher's prediction took a lock's amount from the balance, although a lock pays the reserve itself. An owner's stream of locks for the whole balance then delayed a capture from 0.3 to 0.9 s in a test of 100 locks a second, with one payment per decision. The prediction now keeps the amount.
- The request ID omits the nonce, so two vouchers with one reference and amount give `duplicate` for the second. The depot treats that as not captured, and signs again with a later last epoch.

## TypeScript

The TypeScript SDK has the same calls, over a `WalletStorage`. It stores the JSON of the Go SDK's reserve file and journal, and not a format of its own, so a devnet test hands both back and forth between it and the commands.
The decisions of a depot are pure functions in both SDKs, and `testdata/depot_vectors.json` holds their cases. The bytes of locks, captures, releases and key records are those of `reserve_vectors.json`.

## Repeated steps

A model's check found three faults in the calls that take several steps. Tests: `client/account_steps_test.go`.

- **Invariant: a repeated call pays each deposit once.** Each call drew a new reference, so a deposit with an unknown outcome and its repeat locked 40.00 instead of 20.00. The reserve file now keeps the reference until its balance holds that deposit, and a key record's is derived. The wallet's rule for repeated requests does the rest.
- **Invariant: after a final payment, only a proof of its account ends the wait.** One gateway's claim that a key record does not exist ended it, and the owner was told that the old key could spend no more.
- **Invariant: every caller uses one rule for a recent checkpoint.** An endorsement required a recent time floor, which lags for a day after any restart of the network. It now uses the [rule of all reads](../docs/safety.md#clocks), and so does the wallet's check of a distant last epoch.

## A priority that was shared

- KB1040, since fixed: owner and operator share the reserve's admission priority, which falls with its recent payments. Under overload, an owner's locks can thus put its captures last. That lasts only as long as the overload, and the depot retries.
