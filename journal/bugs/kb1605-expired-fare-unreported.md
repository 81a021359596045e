# KB1605: an expired, uncaptured fare was reported as no loss

**Found** by a model tester, on five validator processes. A log arrived after the deadline, when the next term had reused the register. The fare was `unattributed`, with exit code 0.

**Cause.** A reused register no longer shows the voucher's bit, and the depot treated that like a set bit.

**Invariant: a fare that may be unpaid has a cause, and exit code 3.** It is `lost` with `expired` if enough gateways have searched all checkpoints and list no capture, by the rule for an absent register. Otherwise it is `unattributed` with `expired`: lost, unless another journal has it.

**Rejected by argument.** `lost` whenever the journal lacks the capture. A depot with the only journal and one with a second journal can have the same lines and get the same proofs, so that would bring [KB1100](kb1100-false-losses.md) back.

**Test:** `TestExpiredFareIsReportedAfterItsRegisterIsReused`.
