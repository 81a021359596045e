# KB144: an image acked a reservation that it had fenced

**Found by** a model reviewer, by reading. A deterministic test shows the ack; a loss would also take a second image, an erased disk and f liars. **Fixed** for an image of a running validator.

**Cause.** Above 128 validators, an image that passes the stale test has lost the fence of each table that it sent later. It could ack a delayed reservation that a recovered validator's bound omits.

**Fix.** The claim of such a pass already bounds the checkpoint that the lost run can have applied, and is stored. The validator now acks no reservation behind the fence of that checkpoint.
Raising `fenceNumber` at the first vote would not do: the validator logs reservations while its test is open, acks them at the pass, and resets that number at each start.

**Cost.** A reservation from one certificate earlier can lack its quorum in a stalled network. It is then replaced, after about 7 s.
An image from a clean stop still has [the documented limit](../../docs/restarts.md#long-reservations).

**Tests.** `TestImageAcksNoReservationThatItHadFenced` (7 and 10 validators), `TestReservationBehindLostFencesIsReplaced`, and two mutations of R13.
