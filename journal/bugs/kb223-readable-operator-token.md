# KB223: a restored operator token stayed readable

**Found by** a model tester, on validator processes. After a restore without modes, another local user read `operator.token`, and exported any account.

**Cause.** A start restricted only the files of the database. **Fix.** It also sets the token's mode to 0600.

**Test.** `TestOnlyTheOwnerCanReadTheFiles`.

A model reviewer checked the fix on validator processes, and found no fault.
