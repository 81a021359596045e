# KB2141: an omitted register turns a final capture into a loss

**Found** by a model as a reviewer of the fix for [KB2020](kb2020-captures-after-a-restore.md), which caused it. Without any restore, a depot's only gateway omitted the proof of a register. A captured fare of 2.00, of a reserve of 3.00, was then `lost` as `unfunded`.

**Cause.** The depot took the absence of the register, which has no proof, for a restore, and explained the refusal of a second capture by the balance or the deadline.

**Fix. Invariant: a voucher whose number has a final capture in the journal is lost as `unfunded` or `expired` only if a proven register still allows it.** Otherwise it is `unknown`, in both SDKs, and the detail names that capture.

**Cost.** A restore can lose a register entirely. Its captures are sent again as before, but one that is now unfunded or expired stays `unknown` until another capture creates the register.

**Tests.** `TestHiddenRegisterTurnsNoCaptureIntoALoss` and `restore.test.js`. `TestLostCaptureOfALostDepositDeniesNoRider` now expects `unknown` first, and the loss once the register exists.
