# A genesis that is created again has another wire version

**Found by** a model, as the tester of [the first wire version](../genesis-wire-version.md). The genesis of an existing network, created again by the new binary, had the same network ID and wire version 10. Its validator reported a fork.

**Fix.** With `--time`, the default is wire version 9, as in the earlier release. `--wire-version` selects another, and the command prints it.

**Limit.** Validators do not compare the value, so a wrong one still shows as `conflicting_checkpoint`. The first step for that diagnosis now checks it.

**Test.** `TestGenesisWithAGivenTimeHasTheWireVersionOfEarlierReleases`.
