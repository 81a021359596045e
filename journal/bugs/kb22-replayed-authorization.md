# KB22: an authorization header could be replayed at any archive

**Found by** a model, which listed this documented limit as a bug. The signature covered the network, the account and an expiry, so a gateway that claimed to be an archive
could read that history at any real one for up to 10 minutes.

| Option | Verdict |
|---|---|
| A nonce, or the archive's key, in the signed text | A faulty gateway relays those of a real archive |
| The host name | An archive behind a proxy or a tunnel would need a configured public name |
| The TLS channel | It ends at a proxy, and plain HTTP has none |
| **A key to which the response is encrypted** | Chosen. It needs no configuration, and also covers a replay at the same archive |

**Fix.** `statement export` signs a new X25519 key and the request's path and query, and the archive encrypts its response with HPKE.
Without the query in the text, the length of a response would tell whether any chosen reference was paid. Neither SDK signs this header.

**Limit.** The header without a key stays valid, because programs that follow the released docs sign it. Those programs can still be replayed until they add a key (`TestAuthorizationWithoutAResponseKeyCannotBeReplayed` is expected to fail).
The command never falls back to it. A replay also still shows the length of the one response.

**Cost.** A response is a third larger. The new command gets 401 from an earlier archive.

**Tests.** The last part of `TestStatementOfShopBalancesAcrossRestart` exports through a gateway that replays each header. It replaces an expected failure that asked for a rejection,
which no archive can give without knowing its name. `TestOnlyTheAccountAndTheOperatorAreAuthorized` removes and replaces the key.
