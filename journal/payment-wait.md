# Waiting for a payment that a wallet submits

## Problem

A till shows a request, and the customer's wallet submits the payment to a gateway of its own. The till does not know the payment ID, which covers the payer and
the sequence number. The only way to find the payment was to poll an archive, which took 3.5 to 4.6 s, and the terminal page waited for ever.
The goal is a verified outcome within 300 ms of the customer's, at any validator, through a lying gateway, and for a wait that starts late.

## What is matched

The first design matched the payee and the reference. Anyone who sees the QR code could then fill the bounded answer with payments of 0.01 and hide the real one.
With the amount in the key, each such payment pays the shop in full. The price is that an underpayment is not reported. The page shows it as unmatched money.

The answer has only the payer, the sequence number and the expiry. The client must add its own three fields to compute the ID, so it cannot forget to compare them.
That also replaces the signature, of which a batch keeps only half.

A first version allowed 16 waits for one sale, to bound the work for a payment. But a lying gateway learns the sale from the till, and could have taken those 16
at every honest gateway. All waits for a sale now share one entry and one channel, so they need no limit.

## The index for late waits

| Option | Bytes per payment | Why not |
|---|---|---|
| A third key in the history on disk | 4 in memory, 48 on disk | A new stored format. Not built |
| The fields in memory | 104 and a table | 5 minutes at 15,000 a second would take over 470 MB |
| A tag that names the checkpoint, and decode its bundle on a match | 4 | Any payer could make a query decode 30,000 payments. Not built |
| **Tag, payer index, sequence number and expiry as varints** | About 16 | Chosen. It is lost at a restart |

The history confirms each match by its ID, so a collision of tags gives no wrong answer. Payments are indexed when they are final, and again when they are applied, which covers
those that this validator did not finalize by rounds. Entries that are only live are never indexed, because a faulty batcher can make any number of them.

All of it runs on the goroutine that publishes outcomes. The event loop reads one atomic counter for each iteration with batches.
`go test ./internal/api -run none -bench SaleTable`, on a busy Zen 5 virtual machine, with a full index and 1,000 open waits, three runs: 127 to 168 ns for a payment
in all three passes, which is 0.25% of a core at 15,000 a second, and 13 to 15 us to open a wait.

Real processes without waits: `voltra-lab bench --validators 5 --rate 15000 --seconds 10`, 100,000 wallets, continental, no faults, 1,472-byte datagrams, alternately
on one 32-core machine that other work kept 49% to 82% busy.

| Seed | p50 / p99 before | After |
|---|---|---|
| 1 | 272 / 309 ms | 273 / 312 ms |
| 2 | 278 / 346 ms | 289 / 372 ms |
| 3 | 1,791 / 9,031 ms | 272 / 310 ms |

The other work decides these figures: the p99 follows the machine's load, and the third run before the change was starved. They rule out a large cost, and no more.

## When to ask the attestors

Simulator: `voltra-lab simulate --reduced --faulty mixed-basic` (256 validators with the load of 2,000, eight on a machine, 15,000 payments a second, a million wallets,
continental, 1,472-byte datagrams). A temporary patch gave every attested payment a till at a second, honest gateway, which submitted an observation on seeing the payment in a batch
(ahead) or as final (after). It left out the reporting gateways. The machines' queues were 91% busy in every run, so any traffic costs latency.

| Seed | Tills | Datagrams/s of a machine | p99 of payments | Till after customer: p50 / p99 / max |
|---|---|---|---|---|
| 1 | None | 46,043 | 1,275 ms | |
| 1 | **Ahead** | 50,099 | 1,372 ms | 2 / 56 / 144 ms |
| 1 | After | 53,611 | 1,446 ms | 116 / 226 / 283 ms |
| 3 | None | 55,941 | 1,454 ms | |
| 3 | **Ahead** | 60,753 | 1,497 ms | 1 / 59 / 113 ms |
| 4 | None | 46,910 | 1,312 ms | |
| 4 | **Ahead** | 50,620 | 1,401 ms | 1 / 52 / 106 ms |

The guess was that asking after the outcome would be the cheaper one, because it needs no matching of batches. It costs about twice the datagrams: its requests go out singly,
and their answers do not share a message. It remains as the path of a late wait.

The remaining 9% is the second collection itself. The till cannot reuse the customer's attestations, because the bound rests on an order that the verifier has drawn.

## Lying gateways

A gateway can stay silent, and nothing tells that from a customer who has not paid yet. So a hedge has no timer to start from, and the client needs several open requests.
Collecting at all three would triple the 9%. Instead two only report, which costs no traffic between validators, and their report starts the timer.

The delay of 120 ms lies between the p50 and the p99 of the attestation stage in the runs above (90 and 160 ms). So a share of honest waits collects twice, which was not simulated.
The second reporter waits twice as long, so that few collect three times. When the collecting gateway turns silent, one wait takes the path "after" plus 120 ms and a terminal's round trip.
That is 145 ms after the customer on a devnet, and by addition about 250 ms at the median and over 300 ms at the p99 in the saturated model. The next wait collects at the gateway that delivered.

## The page

All validators are behind the page's one origin, for which a browser opens six connections. So one tab at a time watches its shown sale, at two gateways. Polling every other open sale
would never end. The page already compares the balance with its sales, so it searches them only when money is unmatched. That also covers payments made while the page was closed.

## Others who wait for the same sale

A gateway took 8 observations of one payment. Whoever knew the sale could hold them with an attestor list that meets no threshold, and the till then waited for the receipt.

| Option | Verdict |
|---|---|
| A share for each client address | 400 lying gateways have 400 addresses |
| No limit | Each answer is compared with each observation, and each observation causes its own answers, so the work is quadratic |
| **Beyond the limit, share one request to each attestor, and evaluate once a tick** | Chosen. The work is linear, and a till among them loses at most a tick |

## The index after a start

The replay at a start covers only the checkpoints after the newest image, which can be none. So a goroutine decodes the log from the newest checkpoint backwards, at half a core,
and keeps the entries that the history lists as applied. They use the generations that new payments leave free, so the memory limit is unchanged.

## The tills of the lab

The simulator now has a model of the client and of the handler, in place of the temporary patch. All rows are `voltra-lab simulate --reduced`, seed 1, one run each.
Without tills, a machine has 49,000 datagrams a second and the p99 of payments is 0.98 s.

| Change | Tills | Till's delay: p50 / p99 | Datagrams/s | p99 of payments |
|---|---|---|---|---|
| None | 100% | 0 / 54 ms | 57,337 | 1,076 ms |
| | 20%, 2 s late | 222 / 333 ms | 56,936 | 1,100 ms |
| | 100%, 2 s late | 276 / 430 ms | 77,061 | 1,339 ms |
| | 20%, silent collector | 276 / 401 ms | 56,040 | 1,046 ms |
| **Attestors answer late requests at once** | 100% | 0 / 52 ms | 58,126 | 1,088 ms |
| | 20%, 2 s late | 176 / 282 ms | 55,979 | 1,037 ms |
| | 100%, 2 s late | 240 / 392 ms | 83,681 | 1,406 ms |
| | 20%, silent collector | 242 / 375 ms | 56,396 | 1,040 ms |
| That, and a proof delay of 50 ms | 100% | 0 / 60 ms | 71,189 | 1,327 ms |
| | 20%, silent collector | 178 / 292 ms | 57,064 | 1,052 ms |

The shorter proof delay meets the 300 ms for the one wait at which a collector turns silent. But most honest waits then collect twice, which costs every payment 240 ms. It stays at 120 ms.

A first run with liars showed waits that never ended. That was the model: its change of gateways indexed a list that other waits had reordered.

## Delay of a till

The next table has the median and the largest time from the customer's verified outcome to the till's, or from the start of a late wait. It is from
`voltra devnet --validators 20` on a busy shared 32-core machine, with 20 payments in each cell, or 8 in the last row.

| Wait | HTTP | Go | TypeScript | `payment wait` |
|---|---|---|---|---|
| Open before the payment | -4 / -2 ms | -3 / -1 ms | 0 / 18 ms | 0 / 5 ms |
| The first gateway stalls | | -2 / 47 ms | 1 / 10 ms | 1 / 9 ms |
| The first gateway forges | | -2 / 1 ms | 1 / 6 ms | 1 / 9 ms |
| Starts 20 ms after the customer's outcome | 23 / 27 ms | 25 / 30 ms | 29 / 39 ms | 34 / 81 ms |
| The collecting gateway turns silent | | 145 / 148 ms | 146 / 157 ms | |

The last table is from the [reduced simulation](../docs/reference/simulator.md) of 2,000 validators at 15,000 payments/s, continental, with links that are 87% busy without any wait.
Each row is one run of `voltra-lab simulate --reduced` with the given flags. The target is 300 ms.

| Waits | Flags | p50 / p99 of the till's delay | More datagrams |
|---|---|---|---|
| For every payment | `--till-percent 100` | 0 / 52 ms | 19% |
| The same, with a faulty fifth | and `--faulty mixed` | 0 / 63 ms | |
| For a fifth, starting 2 s late | `--till-percent 20 --till-start 2s` | 176 / 282 ms | 15% |
| The same, with a faulty fifth | and `--faulty mixed` | 196 / 310 ms | |
| For every payment, starting 2 s late | `--till-percent 100 --till-start 2s` | 240 / 392 ms | 71% |
| For a fifth, and each time the collecting gateway is silent | `--till-percent 20 --till-silent-gateway` | 242 / 375 ms | 15% |

A wait for every payment adds 0.1 s to the p99 of payments. These runs predate the round pacing.

## A gateway of another network

Both SDKs checked a gateway's network only after an empty answer, which saved a request when the payment came first. That answer takes 3 s, so a shorter wait ended without a cause.
The check now runs beside the request, and ends it on a mismatch. It costs one request for each gateway a minute. Against five real validators, `payment wait --timeout 300ms` names both network IDs.

## Three faulty gateways

With a fifth lying, 0.8% of new tills start with three faulty gateways, and took 5 s. That alone breaks a p99 near 1 s. A till cannot tell withholding from a late customer, so no timeout finds it.

| Option | Verdict |
|---|---|
| Five requests in every wait | Not built. It adds two thirds to the waits of every sale, although a till that has had one proof starts with that gateway |
| Check each gateway's status, and replace a silent one | Not built. A liar answers that |
| Two more gateways after 500 ms, until the first proof | Built in 08a10ea3, and removed. They asked for attestations right after their reports, so slow payments caused more work: a simulated p99 under 2 s rose to 2.4 s |
| **Five requests from the start, until the first proof** | Chosen. The last two only report, with the proof delays of their ranks. By calculation it leaves 0.03% |

A till whose three gateways all fail after its first proof still waits 5 s once.

## Cost in a large network

Among 512 validators at 15,000 checkouts/s, matching payments with waits took 2.75% of a validator: half in cache misses of the index's buckets, and a third in the lookups of waits.
A block of 64 payments now prefetches its buckets, and a table of counts by hash saves most lookups. With 100 open waits, the least of 12 runs of `BenchmarkSaleTable/payment` fell from 282, 278 and 282 ns to 211, 206 and 239 on a busy Xeon.
