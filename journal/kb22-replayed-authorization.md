# KB22: an authorization header can be replayed (open)

A model listed this documented limit as a bug. The signature covers the network, the account and an expiry, so whoever receives the header
can read that history for up to 10 minutes at any archive.

No fix was built. Signing the host name is not enough, because the sender chooses the `Host` header and an archive behind a proxy does not know its public name.
A nonce is not enough, because a faulty archive can relay another's. A fix needs a configured public name or the TLS channel in the signed text.

`TestAuthorizationCannotBeReplayedAtAnotherArchive` in `internal/statement` is expected to fail.
