# KB2421: a few refused rows made a list's valid rows time out

**Narrowed. Found by** a model tester, on real processes without a fault. With 91 unpayable rows among 3,000, about 1,700 valid ones ended as unknown. No money was lost.

**Cause.** A gateway declines a payment only once every earlier coin has an entry. The wallet then sends a void, which needs a batch, and the later payments need another. That takes 250 ms for each refusal, in sequence, while the timeouts of all 2,048 rows in flight run.
A void that the gateway already had also waited for its forward interval after its gap had closed.

**Fix.** A row without an outcome is repeated while other rows get theirs. The tester's list now ends in one run of 23 s, with 2,909 rows paid and 91 refused. A void is forwarded as soon as its gap closes.

**Failed attempt.** The second change alone left the first run at 38 refusals in its timeout, because those voids do not exist before their gap closes. It stays for the voids that do.

**What remains.** The rate itself. A gateway cannot tell that a payment behind a gap is unfunded, because a credit can arrive first. A wallet that cancelled it earlier would refuse payments that the ledger accepts.
A second model tester paid 2,000 rows of which every fifth is unpayable. 71 and 312 valid rows expired after their minute, and none with `--expires-in 5m`; the next run paid those 71 once.
237 to 361 of the 400 unpayable rows named `conflict` without a code. The likely cause is that a repeated `Send` sees only the refusal by the wallet's own void, and not the decline before it. Neither was fixed.

**Tests.** `TestRowWaitsWhileEarlierRowsGetOutcomes`, `TestFailedRepeatOfARowLeavesItUnknown` and `TestVoidIsForwardedAsSoonAsItsGapCloses`. `TestPaymentsBetweenManyRefusalsAreFinalInTime` is expected to fail.
