# KB2004: a reserve file adopted the lock of another file

**Found** by a model tester, on real processes. A file had an uncaptured voucher, and an extension that never arrived. After its deadline and the retention, a second file locked the reserve until the same time. The first took that lock for its own, both signed number 0, and the honest rider was denied.

**Cause.** After a forgotten outcome, a file adopts the deadline if its own payments explain the reserve's sequence number. It counted every uncaptured voucher as such a payment, and a capture's lower balance once more as a late release.

**Fix.** A voucher counts only once its register shows it, and its amount then explains the balance. If the registers before the lock were older than the account, no capture counts, because one could count twice.

**Cost.** In that last case, a file that cannot learn the outcome of its extension, and has a later capture, signs nothing until the deadline.

**Tests.** `TestVouchersExplainOnlyTheirCapturesAfterAForgottenExtension`, and "KB2004: an uncaptured voucher explains no lock of another storage" in `reserve_faults.test.js`.
