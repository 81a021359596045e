# Voids

## Problem

"Insufficient funds" was a gateway's claim about one moment. The signed payment stayed valid, so it was charged after a top-up: a shop saw a sale of
1,200.00 fail, the customer received 500.00 and bought something for 3.50 elsewhere, and the wallet submitted the earlier payment to free its sequence
number. The only irrevocable refusals were a final rival and the expiry, minutes later.

A till can hold no key and a payment with any reference. It needs a verified refusal within 5 s, and no validator may get a funded payment refused.

## Options

Only the last option was built. The times of the others are computed from the 2 s checkpoint interval.

| Option | Why not |
|---|---|
| The checkpoint refuses an eligible payment that is next and unfunded | A faulty batcher packs the payment into the closing epoch while its funding is final in the open one |
| The same, after two checkpoints | Correct, because the funding is at most one epoch later. It takes 4 to 6 s, and needs marks in the snapshot, so a new header, image and replay rule |
| A void that the payer, the payee or the reference's secret authorizes | Needed for cancelling, but a till with only the payment has no such proof |
| The wallet adds a signed void to the payment file | A till that posts the file unchanged hands it to the gateway, which can then cancel a funded payment. Existing wallets make none |
| **Those voids, and one without a proof that validators vote for only if the payment is unpayable (R14)** | |

A void is an entry of amount 0 from the payer to itself. That amount was malformed before, so the ledger, the snapshot, the attestations and the bytes of an
ordinary payment are unchanged, and old checkpoints replay as they are. Voids have batches of their own, so the batcher of payments does not know them.

## Wrong guesses about R14

1. "Oppose the void if the balance plus all live credits covers the amount." If two recent credits are both needed, each has 942 honest voters, but only 284 of 1,600
   must hold both. With 5 validators, two honest ones and the liar then make the void eligible. So any live credit withholds the vote.
2. That alone lets a stream of small credits block the refusal for ever. So only the credits count that were live when the validator first saw a void of the payment.
3. "Vote in either live epoch." A credit that only checkpoint e-1 made final can be unknown to the 799 honest validators that did not vote for that checkpoint. With 400 liars
   they exceed the 1,059 votes. So votes are limited to the closing epoch, which costs the wait for the next window. Voids with a proof share that path, to keep one.
4. "An opposed void is a rival like any other." Honest batchers pack no rival of a live entry, so a faulty one could have held up a funded payment until it expired.
5. The reverse: a faulty batcher that packs the unfunded payment in every epoch holds the votes on its coin for ever. `TestFaultyBatcherCannotKeepAnUnfundedPaymentAlive` covers the fix.

## Measurements

Real processes: 5 validators on one machine that ran other tests too, 4,000 wallets, no delays, no faults. One run of 40 unfunded payments, 110 ms apart,
each followed by its void over HTTP. The data directories came from the previous release, killed with SIGKILL.

| From the submission to | Minimum | Median | Maximum |
|---|---|---|---|
| The decline | 1,006 ms | 1,027 ms | 1,049 ms |
| The attested refusal | 1,308 ms | 1,702 ms | 3,353 ms |

One payment whose payer had just received a credit took 2,245 ms. The cost per ordinary payment was not measured: it is one test of the amount, and a
test of a bit and the setting of one while voids are recent.

In the simulator, 300 seeds of 5 and 10 validators raced 32 payments each against their voids and credits, with liars and generated faults. None was both refused and applied.

## What remains

- A payer without an account has no sequence number to spend. A void that created one would make accounts free.
- A void behind an unspent sequence number waits. Refusing it at once needs a set of refused payments in the snapshot.
- A gateway never voids by itself, because programs that top up after a 422 and submit the same bytes must keep working.
