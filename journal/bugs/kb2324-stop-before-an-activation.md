# KB2324: `--safe-to-stop` counted validators that an activation stops

**Found by** a model tester, by reading. **Fixed.**

**Cause.** The stop check and the fault margin counted every member of a scheduled configuration, also those that exit at its boundary because they lack its wire version.

**Fix.** Both omit the seats that have not declared that version. A validator that was just upgraded counts once its declaration is in a checkpoint.

**Test.** `TestStopCheckAndFaultMarginCountAScheduledActivation`.
