# KB8: a verified statement could have false rows

This was a documented limit. A model tester showed it with a proxy that invented a credit and raised a debit by as much, or hid a
credit and showed a debit as a void. The export printed "Verified".

**Cause.** A row was checked only against its own hash, the sequence numbers and the two balances.

**Fix.** Each row, also a void, comes with a Merkle path to the payments root of a certified header, in ascending positions.
So every row is true and distinct. The sequence numbers then prove that the debits are complete, and the balances prove that the credits are.
A receipt per row would have needed no new parameter, but it repeats the certificate for each row.

**Cost.** For each checkpoint with a row, the archive rebuilds the payment tree and the command verifies a certificate.
[Statements](../../docs/reference/benchmarks.md#archive) has the figure. An archive of format version 1 serves statements only after its migration.

**Tests.** `TestExportRejectsFalseRowsThatBalance`, `TestExportRejectsLyingArchive` and `TestPageWithProofsHasBoundedSize` in `internal/archive`.
