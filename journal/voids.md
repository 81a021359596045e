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
   they exceed the 1,059 votes. So votes are limited to the closing epoch, which costs the wait for the next window. Voids with a proof shared that path at first; see [below](#voids-that-waited-for-faulty-leaders).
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

## Voids that waited for faulty leaders

The scenario `sales` failed in three runs of three, one of them with the released binary. In the run that was examined, one checkpoint took 5.3 s under two liars of ten, which is two view timeouts more than usual. The closing epoch
was frozen meanwhile, so no void had an entry, and 8 of 10 payers missed the 5 s. The earlier pass had been a lucky order of leaders.

| Option | Verdict |
|---|---|
| Voids with a proof go into the open epoch | Built. Nothing ever spoke against it but a second path. A void whose entry stalls is also retried, like a payment |
| Also those without a proof, in a network with complete samples | Built. There the honest signers of a certificate are as many as the honest voters of a decision, so wrong guess 3 does not apply |
| Ignore the credits that are final at the voter | Wrong guess 1 again: two voters can each lack another credit |
| The void names its credits by a hash, the *witness* | Built. All voters then lack the same credit, and its holders oppose. Without it, a payer that was just topped up still waits for two checkpoints |
| Vote if an account read would be current | Not built. It rests R14 on clocks, and in a partial sample two credits can each be hidden from 498 validators |
| For partial samples, decide an entry without effect first, and vote for the void only after that | Not built. It is sound, because a decision needs 942 honest voters where eligibility needs 659. It doubles the rounds of a refusal, and needs a third kind of entry |

Nine payers then took 1.3 to 2.2 s at most, and the tenth 4.6 s twice and over 5 s once. The first guess was its failover, because it lists the liars first. A log of its requests
showed honest gateways that held its void for 4 s. The attack `gap-forwards` uses the same wallet, and the liars' batchers packed its payments to itself, which counted as credits.
They no longer do. `sales` then passed with three seeds of three, and the slowest of 450 refusals took 2.0 s (10 validators, real processes on a shared machine).

No design gives 5 s against every liar. A faulty batcher can pack the unfunded payment before its void, or an unfunded credit to its payer, and those entries last until their checkpoint.

## A funded rival of a voided payment

The wallet of the first release takes two declines for a refusal, and signs its next purchase with the same coin. A validator that kept the declined payment
can void it, which refuses the funded purchase. This is not fixed, because it is neither avoidable nor a loss:

- A refusal that spends the coin is decided at some instant, and a rival that is submitted just before cannot be told from one that is submitted just after.
  Opposing the void while a payable rival has an entry gains nothing, because the rival's gateway can hold it back for a round.
- The validator needs no void for it. It can pack the declined payment in every epoch, which holds the coin until the rival expires, and charge it after a top-up.
- The rival's shop gets a verified refusal, no money moves, and the next sequence number is free (`TestFundedRivalOfAVoidedPaymentIsPaidOrRefused`).
  Against a devnet, that wallet's next purchase after the void was final in 0.2 s.

So the promise is about a payment without an unexpired rival. The present wallet signs none, except for a payment that a file of version 1 lists as declined.

## Refusals that wait for the expiry

A refusal must outlast every top-up, restart and state sync until the payment expires, so the snapshot must tell the refused bytes from acceptable ones.
A void stores that for free in the next sequence number. Two cases have no such number to raise.

**A payer without an account.** Keys are free, and nothing in a payment tells when it was signed. So no rule about the account's creation can separate
the payments from before it from those after it, and k refused payments of k new keys need k records.

| Option | Why not |
|---|---|
| The void creates the account | Permanent state for free, which the minimum first deposit exists to prevent |
| A table of refused payments in the snapshot, with a size limit | No record can be evicted before its expiry, so anyone keeps the table full at no cost. Its hash changes the header, and released clients then verify no receipt |
| The shop pays the first deposit | Sound, and possible today by hand. A till has no key |

**A void behind an unspent sequence number.** A payer can be 16,384 numbers ahead, so the general case needs 2 KiB for each account.

| Option | Why not |
|---|---|
| The table above | The same |
| A mask of the next 16 numbers, in the unused bits of the sequence number | Built as a [prototype](bugs/kb26-cancellation-waits.md). It breaks released statement verifiers. Released wallets take `conflict` to mean that all earlier coins are spent, and would sign behind the gap. It helps only a series, and not a till without a key or secret |
| Let the void spend the gap too | Any shop could cancel the payer's earlier payments to others |

In both cases the till gets the cause within about a second, as `insufficient_funds` or `earlier_payment_pending`, and the outcome stays unknown. The wallet signs nothing for an account that was never funded.

A gateway never voids by itself, because programs that top up after a 422 and submit the same bytes must keep working.
