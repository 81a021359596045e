# KB2006: a batch voided a small payment whose payee it creates

**Found** by a model tester, on real processes, in both SDKs. The last of 30,000 entries of a bank was the first deposit of an account, and the next entry paid it 0.50. That entry was refused for ever.

**Cause.** The small payment overtook the deposit. The fix of [KB1511](kb1511-batch-voids-funded-payment.md) delayed its void only for the entries that pay its payer.

**Fix.** After the decline `deposit_too_small`, it also waits for the other entries that pay its payee, except those with that decline. The rules for cycles cover these waits.

**Cost.** Such a payment is sent again only when the batch has nothing else to send.

**Tests.** The three traces of KB2006 in `testdata/batch_traces.json`, which `TestBatchGivesTheResultsOfTheSharedTraces` and `batch_traces.test.js` replay.
