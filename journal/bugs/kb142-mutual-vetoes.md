# KB142: two survivors vetoed each other's proposals

**Found by** a model reviewer, by reading, and shown by a deterministic test. **Fixed.**

**Symptom.** After a recovery no checkpoint formed, although the survivors' final payments did not conflict.

**Cause.** Each of two survivors had adopted a payment after signing its report, and all others had lost their votes. No report showed either payment. As a leader, each added only its own, and the other vetoed that proposal.

**Fix.** After a veto, a validator signs its report again, and a leader replaces a report by that of a later view. Within the fault bound there is no veto, so an honest validator still signs one report.
Carrying provisional entries from one proposal to the next was not built: it needs each survivor's turn as a leader, which can take n views.

**Cost.** A validator that leads two views of one checkpoint verifies the reports twice.

**Test.** `TestRecoveryKeepsPaymentsThatTwoSurvivorsAdoptedAfterTheirReports` (5 and 10 validators).
