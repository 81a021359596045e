# KB1756: a restart of the archive ends its followers

**Found by** a model tester, on real processes. While it loaded the genesis accounts, the only archive answered `archive_disabled` twice.

**Cause.** The API listens before the archive exists, and could not tell that from a validator without one.

**Fix.** The API knows the configuration, and answers 503 `not_ready` until then.

**Test.** `TestFollowerOutlastsTheStartOfAnArchive`.
