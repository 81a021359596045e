# KB1832: a quoted UUID is paid again after a spreadsheet has saved the list

**Found** by a model as a tester. Gnumeric made a plain UUID of one that followed an apostrophe and a space, or two apostrophes.

**Cause.** A UUID row needs no confirmation unless the wallet has paid its quoted form, and only one such form was looked up.

**Fix.** Every accepted prefix of apostrophes and spaces is looked up. Three are accepted, and a list with any other is rejected.

**Cost.** Four more lookups for a UUID row that resembles an earlier payment.

**Limit.** A row that an earlier release has paid with a rejected prefix is not recognized without that prefix.

**Tests.** `TestQuotedLiteralIsRejectedOrRecognizedAfterASave`.
