# Refunds, tips, printed codes and lists need no rule of the ledger

## Problem

A model that tried the product as a new user found four gaps. A second equal refund with the sale's reference reported `final` and moved nothing, and a refund of ten times the sale was paid.
With the key on each of 20 tills, 19 simultaneous refunds were refused. A tip made the till report no payment, and a customer could pay a printed code only once. The commands made 4.5 top-ups a second.

## Options

The rejected options were compared by argument, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who caps a refund | The shop's wallet, which reserves the amount on disk before it signs | The ledger needs a record for each sale, for as long as it can be refunded |
| What names the sale | Its payment, without the nonce, the minimum sequence number and the replaced requests | The payment ID: each duplicate of a ranged payment has its own, and would get its own cap |
| The scope of a refund ID | The sale's reference | The payment: a request can have two, and a repeated command could then refund the other one |
| The kind of payment | Exact, so that another file of the key needs a confirmation | A ranged one is settled once only until its last epoch, and needs a checkpoint first |
| What a till believes | The gateways. The service returns its payment, and the till submits it | The service's word, which remains only for a repeat that the gateways have forgotten |
| Tokens | One file for each till, read at each request | A database needs commands to list, change and revoke, and a lock that the service holds |
| A reusable request | A fixed reference, which the wallet does not treat as a purchase. The till must begin each sale | A reference that the wallet half randomizes cannot be waited for without a new index |
| A tip | `min_amount` beside `amount`, so a wallet that ignores it pays the price | A second payment doubles the load, and does not cover an open amount |
| An external key | The state machine calls the signer, and a failure signs nothing | Signing later, outside the mutex, would be concurrent. But a failure would leave a pending payment that the next purchase submits |
| A row's reference | A required column, normalized as spreadsheets would change it | The line number or a hash of the file changes with each edit, which would pay rows again |

## Pitfalls, and two wrong guesses

- The wallet identified a request by its amount too. A customer who repeated 4.00 as 3.50 after an unknown outcome would have paid both, so a record now notes that its amount was chosen.
- The index of sales found only the first 16 payments of a reference for a query of all amounts, so a busy printed code with an open amount would have lost later ones. Each further record has a copy for that query.
- My first version created a missing file of refunds anew, which reset every cap. The wallet's header now counts the reservations.
- I took any 32 digits for a reference in hex. A model's review showed that a spreadsheet saves a zero-padded one as 42, whose row was then paid again. A number now has one value in every form.
- The page's balance check took a refund for unmatched money until its checkpoint. It now pauses for that time.

## Results

The [benchmarks](../docs/reference/benchmarks.md#clients) have the times and their setup. All 60 refunds of the three rounds at 20 tills became final.
A list of 20,000 rows was killed after 2.5 s and repeated: 6,150 rows were repeats, 13,850 were paid, and the balance was exact.
Of 60 generated forms of a list, 31 gave the same requests. The others were rejected with their cause, and none was misread. One of them, amounts in scientific notation, had the same content.
The signer was tested with software keys only, and not with an HSM.

One test of the page required that Enter never follows a paid sale. It now requires that Enter follows only a paid one.
