# KB590: certificates do not fit a slow link

**Found** by reading the queries during the work on [slow links](../slow-links.md). **Partly open.**

**Cause.** A receipt, a proven balance, the start of a sale and `ComputeLastEpoch` each need a certificate. With 2,000 validators that has about 103 kB, or 13 s at 64 kbit/s. Up to three gateways sent one at once.

**Invariant: unless the link is known to be fast, a client downloads one certificate at a time.** The next one waits for the time of a transfer at 64 kbit/s if the timeout allows that, and otherwise for a third of it, as before.

**Wrong guess:** that one download would then succeed. It still failed in Go, with `client connection lost`. A full TLS record takes 2.15 s on that link, so the connection looked idle after 2 s, and the answer to its ping waited behind the rest of the certificate.
The ping now follows 2.5 s of silence, and its timeout is shorter by as much, so a dead connection is still replaced within 6 s. Below about 55 kbit/s, by calculation, the same happens again.

| Go, with handshakes, 64 kbit/s and 600 ms in virtual time | Before | One at a time | And the later ping |
|---|---|---|---|
| `FetchReceipt` | None in 20 s | None in 20 s | 16.6 s |
| `ComputeLastEpoch` | Not run | None in 20 s | 16.4 s |

**Open.** That exceeds the default timeout, so a slow till still makes its requests without `last_epoch`. Neither of these options was built, because each changes a safety rule:

| Option | Obstacle |
|---|---|
| Verify a header by the commit votes of the terminal's own order, as a batch certificate does with 5.5 kB | Balances and sale starts would rest on a sample instead of a quorum (R22, R24) |
| Take `last_epoch` from the gateways' claims | A low one lets former validators prove a payment of that sale (R22) |

**Attempt, not kept.** A Go client accepted f+2 signers instead of a quorum, and the test's gateway sent only those 402 of 1,201. Within the fault bound, one of them is honest and has applied the header, as in [KB710](kb710-spend-proof-after-a-change.md).
`FetchReceipt` then took 7.9 s and `ComputeLastEpoch` 7.5 s, and both tests of the default timeout passed. But 402 leaked keys of any configuration then forge a receipt, which widens [KB821](kb821-keys-of-former-validators.md) (c) from three fifths of the keys to one.
`TestChainFollowsACompleteTurnoverAndKeepsEveryConfiguration` failed for that reason. It changes a safety rule, and has had no review.

**Tests.** `TestReceiptOnASlowLinkIsFetchedOnce`, `TestLastEpochOnASlowLinkNeedsOneCertificate`, `slow_link.test.js`. `TestLastEpochOnASlowLinkFitsTheDefaultTimeout` and `TestReceiptOnASlowLinkFitsTheDefaultTimeout` are expected to fail.
