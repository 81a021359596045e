# KB2571: a top-up beside prompt captures repeats its deposit

**Open. Found by** a model tester, on real processes. It is what remains of [KB2426](kb2426-top-up-beside-taps.md).

A reserve signed about one fare a second, and a connected reader captured each at once. Of 21 calls of `reserve open`, 2 failed after 60 s with "HTTP 404 checkpoint_not_found", and 6 more took 56 to 59 s. The calls sent 1 to 5 deposits. The one failed call that was checked had not extended the deadline. A repeat succeeded, and no money was lost.
Without the captures, 3 of 3 calls took one deposit and 8 to 9 s. At one fare in 2 s or more, all succeeded in 15 to 43 s. One call in TypeScript succeeded, with a larger deposit than needed.

**Cause.** `readEvidence` (`client/reserve_open.go`) reads the registers and then the account, and each read waits for the pending checkpoint. A fare that is captured between them counts twice: in the balance, and as uncaptured. `computeDeposit` then asks for another deposit, which precedes the lock.

**No fix was built,** for lack of time. The tester proposed to send no further deposit after a final one of the call while `hasOlderRegister` is set, or to send the lock first.

**Test.** `TestOpenSendsOneDepositWhileAVoucherIsCaptured` is expected to fail. It shows the second deposit, and not the timeout.
