# KB1520: an honest archive fails verification during a change of the validators

**Found by** a model tester, on real processes. `statement export` exited with 5 if the validators changed while it waited for its closing checkpoint.

**Cause.** It fetched the changes once, before that wait.

**Fix.** It fetches them again after the period is resolved, and resolves it again if a header has named a configuration that the archive then proves. A list takes its coverage from the response that names the configuration, and a follower verifies each range with the newest one.

**Test.** `TestExportFollowsAChangeOfTheValidatorsDuringItsWait`.
