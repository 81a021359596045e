# KB2303: a batch voided every payment of a cycle

**Found by** a model tester, on real processes, in both SDKs. A's first payment was unfunded, B's payment to A needed A's second, and B's was refused too. It is a remainder of [KB1511](kb1511-batch-voids-funded-payment.md).

**Cause.** Payments that waited for each other's credits all stopped waiting at once.

**Fix.** Only the first in the batch does. Its outcome can release the credits that the others need.

**Cost.** The unfunded payments of one cycle are refused one after another.

**Test.** The trace "KB2303" of `testdata/batch_traces.json`, in both SDKs.
