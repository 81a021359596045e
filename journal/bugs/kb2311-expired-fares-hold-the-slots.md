# KB2311: expired fares kept a depot from sending a due one

**Found by** a model that fixed the depot, by reading, and shown by a model tester on real processes with one of two gateways paused. The Go command sent no due fare in 45 s beside 128 expired ones or 256 unfunded ones, and TypeScript none beside 700.

**Cause.** Each fare kept one of 128 slots until it had its result, and the largest went first. A declined capture waits about 19 s for its last epoch. Its explanation then reads accounts for up to 60 s, because the absence of a register needs every gateway.
A second capture needed that explanation too, so beside a silent gateway it was never sent if its register was absent.

**Fix.** Both SDKs make three passes over the fares:

1. Each fare that is new to the journal gets its first capture, without an account read. A declined one leaves its slot after 2 s, and stays pending.
2. Pending captures are awaited, and earlier ones are compared with their registers. A fare that the accounts allow gets one more capture. A claim that its register is absent suffices for that, because the ledger captures a voucher once.
3. The remaining refusals are explained, with the same evidence as before.

Expired fares keep their rank in the first pass, because those of a grace are the most urgent.

**Measured** with the tester's script, one run each, on two cores that two networks shared. The times are until the due fare was captured:

| Other fares | Go | TypeScript |
|---|---|---|
| 700 expired, one of two gateways paused | 26 s | 28 s |
| 256 unfunded, one of two gateways paused | 4 s | 5 s |
| 700 expired, no fault | 12 s | 19 s |

**Cost.** A loss takes up to three more account reads, and a declined capture is submitted twice. A new fare that cannot be captured still takes its slot for those 2 s, once in a journal.

**Tests.** `TestExpiredFaresDelayNoDueCapture`, `client/depot_passes_test.go`, and KB2311 in `depot_holds.test.js`.
