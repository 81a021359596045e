# KB100: a gateway submitted a cancelled payment again

**Found by** a model tester, on validator processes.

**Symptom.** A payment behind a gap was submitted and then cancelled at one gateway. When the gap closed over 30 s later, it was charged, although nobody had submitted it again.

**Cause.** To learn of a refusal, the API submitted each pending payment again for a minute, with the void of its first submission or none. Once the gateway had dropped the payment and its void, such a follow-up admitted the payment alone.

**Fix.** A follow-up only observes: it admits nothing, prolongs nothing, and ends when the gateway drops the payment. So a client's own submission can now restart the 30 s, and a repeated void is never dropped.
Keeping the strongest void in the API was rejected, because it repeats the gateway's rule and still prolongs the tracking.

**Cost.** A void that nobody repeats is forwarded for 30 s instead of about 60.

**Tests.** `TestFollowUpNeitherProlongsNorResubmitsAPayment` and `TestBlockedTimeRunsFromTheLatestSubmission` in `internal/gateway`; `TestFollowUpOfAVoidDoesNotSubmitItsTarget` in `internal/api`.
