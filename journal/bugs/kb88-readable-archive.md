# KB88: every local user could read the archive

A model tester read a payment from the archive's files as another user. Pebble created them with the modes of the umask.

New directories now have mode 0700 and new files 0600, and a start sets 0600 on the existing tables, logs and manifests.
Changing the mode of an existing directory was rejected, because it can be a mount point that others use.
The cost is that a backup must run as the validator's user or as root.

The test is `TestOnlyTheOwnerCanReadTheFiles` in `internal/archive`.
