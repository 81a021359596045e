# KB1432: three limits get another status than documented

**Found by** a model tester.

| Input | Was | Cause | Now |
|---|---|---|---|
| One HTTP/2 field of 70,000 bytes | The connection ended, with its other requests | x/net applies the limit of the list to each string, as a decoding error | 431. The server joins a block of up to 128 KiB, and then decodes it with a higher limit |
| A batch line over 4,096 bytes | 400 | The wrong problem | 413 |
| A slow or long governance body | 400 | huma's status was discarded | 408 or 413 |

**Cost.** A block of several frames is copied three times. In return the decoder keeps no buffer, so such a connection counts as 56 KiB more instead of 248. A block over 128 KiB still ends its connection, because skipping it would break the shared table.

**Tests.** `TestFieldOverTheLimitFailsOnlyItsRequest`, `TestEveryBodyHasTheDocumentedStatusAtItsLimits`.
