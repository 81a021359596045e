# The ledger settles a request once per payer

## Problem

A wallet fixed the sequence number when it signed, and only its own file knew which requests were paid. Tests showed three results: a second wallet file paid
a request twice (KB9), a second phone's funded purchase was refused as a conflict in 20 of 20 trials, and an offline purchase waited behind an abandoned one (KB10).
A client cannot prove that no earlier payment exists, so each fix in the wallet left a case open.

## Options

The rejected options were compared by argument. None of them was built.

| Question | Option | Result |
|---|---|---|
| Which coins a signature covers | A range up to one above the wallet's pending payments | A new or second device does not know where that is, so it needs an account read, and cannot sign offline |
| | Any range `[first, last]` | One payment can first be refused, by its coins, and later be a duplicate. A terminal needs both answers |
| | **No upper bound** | A payment has one outcome, that of its request. A wallet needs no number, and no gap can arise |
| How a purchase ends an abandoned one | By taking its only coin | This needs an upper bound |
| | Voids that travel beside the payment | A till or a gateway can omit them |
| | A counter for each device | A second record and a second lookup for every payment |
| | **The payment names up to four requests, and cancels them when it applies** | Atomic, and free for a payment without them. Four is the most that fits the 242 bytes for an entry, on which the limits of proposals depend |
| What the ID covers | Only the request | A repeat needs no status. But two signatures with different replacements would not be rivals, and would have different effects |
| | The signed bytes and the chosen coin | The client does not know the ID until the outcome |
| | **The signed bytes, with a 16-bit nonce** | A second signing is attested as a duplicate. The leaf of the payments tree adds the coin, so that a receipt still refuses a late rival |
| What a record holds | Also the ID, coin and epoch of the payment | 69 bytes. A short tag of the ID would let a payer get two signatures attested as final |
| | **Payer, request and state: 21 bytes** | The history names the payment, as it does for a spent coin |
| The bound on the set | Reject ranged payments at a fixed count | One burst would stop them all for minutes |
| | **Divide the free records among the batches of an epoch** | The rate falls gradually, and batchers still pack by priority |
| The switch to header 2 | A checkpoint number in a flag or a file | Validators stop at different checkpoints, and operators can disagree |
| | **A flag of the proposal** | Agreement decides it. A proposal that was locked before the restart keeps its meaning |

Payments of version 1 stay, for requests that live longer than the set can remember: a bank's top-up, or a fare that is uploaded the next day.

## Cost

Go benchmarks on 4 vCPUs of an AMD EPYC machine whose other work kept the load average near 160, so the times are high. Each is the range of three runs.
Those of `BenchmarkPayment` alternate between the builds, and start with cold caches.

| For each payment at 15,000 payments/s | 583932b | Version 1 | Version 2 |
|---|---|---|---|
| Bytes in a batch (`TestTypicalRangedPaymentAddsThreeBytes`) | the same as version 1 | 60.6 | 63.6 |
| Bytes of history | 64 | 64 | 93 |
| Decoding and hashing (`BenchmarkDecodeByVersion`) | not run | 0.38 to 0.40 µs | 0.51 to 0.54 µs |
| Voter and tracker (`BenchmarkPayment`), without prefetching the new tables | 0.69 to 0.81 µs | 0.97 to 1.03 µs | 2.18 to 2.49 µs |
| The same with it | | 0.83 to 0.95 µs | 1.74 to 1.99 µs |
| Lookup, insertion and commitment with 0.9 million records (`BenchmarkSettledSet`) | | | 0.20 to 0.26 µs |
| The same with 8.5 million | | | 0.21 to 0.23 µs |

A ranged payment thus adds about 1.5 µs, or 2% of a core at peak load. With the longest lifetime and epochs of 2 s, the set levels off at 8.5 million records.
Their arrays hold 254 MB, outside the Go heap, and by calculation they add 179 MB to an image. The history's third index adds up to 56 MiB.

All work on the set runs in `Prepare`, off the voting path, and `Commit` swaps a pointer. A bucket doubles its arrays when it is full. That is 30,000 records at peak load,
but payers who agree on one last epoch can make one doubling copy millions.

## Upgrade of real processes

Five validators of 583932b ran on one machine. One was killed 5 s before the others, which had applied about checkpoint 10 and had just finalized a void with a public secret in epoch 11.
After a start with the new binary, header 2 began at checkpoint 11, the void stayed final, and all five had the same root at checkpoint 37. A stored receipt verified, and a payment that was signed before the upgrade became final.
The earlier command still submits and verifies payments, but cannot decode the header of a new receipt.

## Wrong guesses

- The first design never refused a payment of version 1 by time, because no rule about wall clocks is safe. A till without a key would then have had no outcome for an expired payment.
  The time floor (R11) made that unnecessary.
- R18 first tolerated a gap of one coin for each recent payment, because batches of two lanes can overtake each other. A replica test with a faulty home batcher then delayed
  the payer's next purchase to 3.2 s. Without any tolerance, honest reordering stalled a busy payer, so it remains for the start of an epoch
  ([the choice of a coin](choice-of-a-coin.md)).
- A replacement first cancelled any request without a record. But the record of a paid request is dropped 32 epochs after its last one, and a validator would then have attested it as refused.
- The keys of the history had no checksum, because a miss only meant "unknown". A miss now means "unpaid", so entries with ranged payments have one.
- An ID used to imply a coin. The witness of a void, the eligibility check of R15 and the reading of applied payments all relied on that.
- The [review](review-ranged-payments.md) found three more. The history took the checkpoint of a downloaded image, which has no rows, for an empty one (KB400). That entry now has a flag, and a request that the set holds as paid is never refused.
  The upgrade made a batch valid that a locked proposal accused (KB401), so a lock now stands for the checks of its proposal. Replays of settled requests made accounts uncertain (KB402).

## Open

- **KB491** is [narrowed](bugs/kb491-full-settled-set.md).
- **KB492** is [narrowed](bugs/kb492-old-unpaid-request.md).
