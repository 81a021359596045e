# KB172: a lock on a private batch delayed every refusal

**Found by** a model tester, as a lead of [KB134](kb134-private-provisional-batches.md), and shown on ten validator processes with two liars. **Fixed.**

**Symptom.** A faulty leader listed a private provisional batch, spread the checkpoint lock, and withheld the certificate. With a one-way delay of 150 ms, refusals of unfunded payments took up to 5.1 s, where 5 s are promised.
At 120 ms they took up to 4.7 s. One private payment sufficed, so the limit of KB134 was not the cause.

**Cause.** Under R14, a validator with a checkpoint lock on any batch outside its chains voted for no void with a witness. All refusals then waited for the next honest leader.

**Fix** (`replica/locked_credits.go`). Once it has fetched those batches, it opposes only the voids of the accounts that they pay. [The argument](../../docs/safety.md#a-funded-payment-is-never-voided-without-a-proof) needs no more.
The slowest refusal then took 1.5 s (one run of 400 s each).

**Cost and limits.** The event loop decodes the fetched batches once more, if a void needs them. A liar can still delay one payer's refusal by a private credit to that payer.
Account reads still get 503 until that checkpoint, up to 3 of 10 in 10 s, which `freshness` permits.

**Tests.** `replica/locked_credits_test.go` and two mutations of R14.
