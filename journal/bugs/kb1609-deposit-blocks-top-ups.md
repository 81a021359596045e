# KB1609: a cancelled top-up, or one whose answer was lost, blocked all later ones

**Found** by a model tester, on five validator processes. A model's check had found the same for a deposit that never arrived (KB1302).

**Cause.** The file kept a deposit's reference until a call saw its success, and the wallet answered each later deposit with the refusal or the forgotten outcome of that reference.

**Invariant: a deposit ends with its outcome, with a proof of the balance that it aims at, or with its last epoch.** The file records the whole request. After that epoch only the proven balance matters, so no outcome is needed.

**Failed attempts.** Without the rule of the balance, the tester's case still failed, because a state sync forgets an outcome before its last epoch. The request also kept its expiry of a minute. Between that and its last epoch, a repeat could be neither paid nor refused, so the expiry now outlasts the epoch.

**Tests:** `TestOpenContinuesAfterEveryLostPayment`, `TestReserveIsOpenedAfterAForgottenDeposit`, `TestDeclinedDepositIsNotRepeated`.
