# Terminals follow the validators

## Problem

Once validators could [change](membership.md), both SDKs still verified against the genesis. They rejected new receipts, and accepted f liars and one removed key for ever.
A terminal must learn the changes from gateways that lie, in under 200 kB for a year in which 400 of 2,000 seats turn over.

## The size of an update

The worst year that we assumed has 800 changes: each seat leaves in one, and is taken in another. A certificate has 1,201 signatures, or 77 kB.
Each row adds one step to the row above. Only the last is measured; the others are computed from the formats, in base64.

| Option | Response |
|---|---|
| Every change as validators get it, with all keys and a certificate | Over 290 MB |
| Summaries and changed keys, with every certificate | 82 MB |
| Only the last certificate, if over two fifths of the trusted keys have signed it | 285 kB |
| Without the number and the two hashes that the terminal can derive | 215 kB |
| With one table of the distinct parameters. **Chosen** | 180,033 bytes |

Deriving the hashes costs a terminal 64 kB of SHA-256 for each change. So it checks the certificate first, and an update has at most 1,024 changes.
A certificate with only the 801 required signatures would save 34 kB more. It would prove that a change is scheduled and not that it has begun, and would need a second kind of certificate check.
A binary body would save 45 kB, but the SDKs' limits and their detection of captive portals assume JSON.

## How a terminal notices

| Option | Result |
|---|---|
| Update after a failed verification | Wrong: the continuing validators keep meeting the old thresholds, so a revoked key would stay trusted |
| Poll | A request from every terminal of an unchanged network, and still late |
| A field in each body | Five response types, and the hand-written parser of the final outcome |
| A response header. **Chosen** | One check in each SDK, and no byte until the first change |

A request names attestors by index, and so belongs to one configuration. We considered counting the attestations of unchanged seats in the old order.
But the new configuration bounds the faulty ones among those only by its own f, which can be larger. The client repeats the request with a new order instead, which costs one round trip for each change.

## Trust periods

The first draft started the periods when the genesis was loaded, so that an unchanged network would see no new request. Every command loads the genesis anew, so f+1 of its keys would have stayed sufficient for ever.
They now start at the time of the genesis. After a week, a new client therefore fetches one header and one certificate before its first outcome, and a running one does so once a week.

That was wrong for the 400 days. A new client expired as soon as it applied an update of that age, so an old receipt with two updates failed, while a forger would simply state a recent time. That period starts no earlier than the load.

The checkpoint time renews them, not the time floor, which lags by the age of the genesis in a new network and would lock its terminals out.

## A revoked key

At 2,000 validators, 400 liars and one revoked key met the threshold of 401. A request names only 160 attestors, so no honest answer needs that threshold, and the SDKs drop it.
By exact sums, one extra key keeps the bound of 2^-64 at every tabulated size from 312 validators on.

## Open

**KB820.** Below 310 validators, honest answers need the threshold f+1, and 310 and 311 reach only 2^-63.8. A margin needs gateways that collect f+2 attestations: 3 of 5 instead of 2.

**KB821.** The genesis does not expire after 400 days, because a client with only that file cannot tell an unchanged network from one whose retired keys have leaked.
Receipts rely on the keys of their epoch for ever, also as the fallback of a submission or a wait. The remedy is a Merkle accumulator of all snapshot roots in the header, with paths from the archives. It is not built.

**KB710.** Attestors verify the proof of an old coin only with their present keys. `attestation.SpendProofVerifier` needs the history, and a keyring for an earlier configuration.

The lab's load generator and promise recorder verify with their own code, and know only the genesis. The terminal page follows changes, but stores no state.
