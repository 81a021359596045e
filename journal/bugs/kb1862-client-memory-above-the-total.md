# KB1862: the total memory limit silently lowers a raised limit of one client

**Found by** a model tester, by reading. A configuration of the previous release with `api.max_client_memory_mib` above 1,024 got the new default of `api.max_total_client_memory_mib` without a message.

**Cause.** `Config.Validate` did not compare the two.

**Fix.** Without the key, the total rises to the limit of one client. An explicit total below the limit of one client is an error that names both keys and values, unless `client_share_percent` is 100, where neither applies.

The first fix had only the error, so such a validator did not start after its upgrade.

**Test.** `TestClientMemoryMustFitInTheTotal`.
