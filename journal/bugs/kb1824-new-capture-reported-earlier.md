# KB1824: a depot reported new captures as `captured_earlier`

**Found** by a model tester, on five validator processes. The depot's only gateway received no datagram for 1.2 s. In 6 of 6 runs the money arrived, and no report counted it as `captured`.

**Cause.** The fix of [KB1607](kb1607-captured-in-two-reports.md) trusted the repeat mark, which is a gateway's claim. Since [KB1506](kb1506-missing-repeat.md), an honest gateway sets it for a new payment in a silence.

**Invariant: only a proof from before its first submission makes a payment that of another journal.** Both SDKs ask one gateway for the sale before they send a capture, and ignore the mark.

**Cost.** One more request for each capture, or up to 10 s if no gateway answers it. If that gateway has not learned of another journal's same payment, or hides it, both journals report it (KB1730).

**Tests:** `TestRepeatClaimHidesNoFirstCapture` and `reserve_faults.test.js`, whose gateway now lists the first journal's capture.
