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

At first the header without a key stayed valid for the programs that signed it, and so those could still be replayed. No repair of that header exists: it names no request and no recipient. It now gets 401, with a message that names the new form.
The invariant is that only the holder of the account's key, or of the operator's token, learns a response. `EncryptResponse` returns plaintext only for the token.

**Limit.** A replay still shows the length of the one response.

**Cost.** A response is a third larger. The new command gets 401 from an earlier archive.

**Tests.** The last part of `TestStatementOfShopBalancesAcrossRestart` exports through a gateway that replays each header. It replaces an expected failure that asked for a rejection,
which no archive can give without knowing its name. `TestOnlyTheAccountAndTheOperatorAreAuthorized` removes and replaces the key.
`TestAuthorizationWithoutAResponseKeyReadsNothing` replaces the expected failure `TestAuthorizationWithoutAResponseKeyCannotBeReplayed`, which required that such a header authorizes one request.
