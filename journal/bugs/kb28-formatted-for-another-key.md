# KB28: `node init` and a restored key started a second chain

**Found by** a model tester, on validator processes.

**Symptom.** Four of five machines were lost. Each operator ran `node init` for a configuration, and copied the key back. The four formed a new chain, on which a rival of a final payment became final.

**Cause.** A formatted directory stands for "this key has never voted", but it named no key.

**Fix.** The metadata holds the public key for which it was formatted. With any other key the directory is stale, like an empty one.
The diagnosis of that state no longer points to `node format` without saying that it is for new networks only.

**Rejected.** A never-started directory of an earlier version names no key. The descriptor beside it or the key file's times could stand in, but a restore can bring back both. The start refuses such a directory instead.

**Cost.** A network that was set up with an earlier version and never started needs `node format --new-network`. That command still trusts its operator.

**Tests.** `TestDirectoryFormattedForAnotherKeyIsStale`, `TestDirectoryFormattedWithoutAKeyIsRefused`.
