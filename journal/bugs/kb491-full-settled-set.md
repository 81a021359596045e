# KB491: a full set of settled requests slows ranged payments

**Narrowed. Found by** a model, in a review of [settled requests](../settled-requests.md).

**Cause.** The free records are divided among the 3,200 batches that an epoch can have. With fewer free records than that, no batch could hold a ranged payment.

**Fix.** From wire version 10 on, each batch can add 5 records whatever the set holds, which suffice for a payment with four replacements.

**Cost.** The set can exceed 2^24 records by 4.7 million more, or 140 MB by calculation.

**What remains has no fix with bounded memory.** A request that is settled stays payable for up to 257 epochs, and a validator must tell it from every unsettled one until then, or it pays twice. Payers choose their requests, so that takes memory for each.
With room for M records, any rule thus admits at most M such requests in 257 epochs, and must delay the others. Here that is about 29,000 a second, against a design load of 15,000. Replacements reach it with a fifth of those payments, and the priority then decides who waits, as in any overload.

**Tests.** `TestRangedPaymentIsPackedNearTheLimitOfTheSettledSet`, which was the expected failure, and `TestFullSettledSetAdmitsOnePaymentInEachBatchFromWireVersion10On`. `TestFullSettledSetLimitsNoBatch` is expected to fail.
