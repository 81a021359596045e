# KB196: a `Send` stayed unknown behind its own wallet's payment

**Found** by a model tester. After an outage of 13 s, a running `Send` had no outcome for another 78 s.

**Cause.** The resubmission of an earlier payment ended after `Config.Timeout`, and only a new purchase started another.

**Fix.** A waiting `Send` checks every 500 ms for an earlier payment without a submission, and settles the earlier payments again.

**Cost.** During an outage, earlier payments are sent for as long as a `Send` waits.

**Tests.** `TestSendOutlastsTheResubmissionOfAnEarlierPayment`.
