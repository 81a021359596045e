# KB2510: `payment request --renew` dropped the optional fields

**Found by** a model tester, by reading. The renewed URI lacked a `label` that `--field` had set.

**Cause.** The command formatted the parsed request, which has no optional fields.

**Fix.** It copies them from the URI with `payment.ParseOptionalFields`. A `--field` adds or replaces one.

**Test.** `TestRetailCommands/renewal`.
