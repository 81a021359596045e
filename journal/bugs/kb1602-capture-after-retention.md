# KB1602: a capture never resolved after the retention

**Found** by a model tester, on five validator processes. Each repeat of an interrupted `reserve capture` waited for its whole timeout, and 128 such captures kept new fares from being sent.

**Cause.** The wait for a forgotten outcome used `Config.Timeout`, which the command sets to its own timeout. The fallback to the register never ran. The existing test had the default of 10 s.

**Invariant: each step that can have no answer has its own limit.** A forgotten outcome gets 10 s, and the proofs that explain a refusal get a minute. A resumed capture that a gateway then proves is reported as `captured`, because no earlier report has counted it.

**Test:** `TestForgottenCapturesEndAndBlockNoNewFare`.
