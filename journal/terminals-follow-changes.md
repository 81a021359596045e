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

### In a small network

Below 310 validators, honest answers needed the threshold f+1, and 310 and 311 reached only 2^-63.8 (KB820). **Invariant:** at every size, f liars and one removed key meet no threshold.

| Option | Verdict, by reasoning |
|---|---|
| Attestors name their configuration | The bad keys sign alone, and name the old one |
| A trust period below the notice of a change | It tolerates any number of removed keys below a quorum. But a key replacement must take under 2 minutes, so each terminal would fetch a certificate a minute: 10 s at 64 kbit/s and 2,000 validators |
| A limit on the removals in 7 days | It forbids replacing a second leaked key |
| 2f+1, as for updates | 51 instead of 26 signatures at 128 validators, for a margin that 2,000 validators cannot have: 160 named attestors with a fifth silent give too few |
| Other thresholds in the table | A released genesis has the old ones in its ID |
| **One more attestation, derived from the listed thresholds** | Chosen: 3 instead of 2 at 5 validators, 6 instead of 5 at 20, and no change from 312 on. Below 10 validators the gateway asks one more attestor |

That failed two fault tests of 10 validators on saturated links. The reply is 250 bytes longer, and three answers, which had been enough, now started a retry to all attestors, which lengthened the queues.
The table has simulator runs of those tests' workloads with the seeds 1 to 8: the lowest count of final payments in 10 s of a ramp (limit 2,400), and the worst p99 on nearly full links (limit 2,000 ms).

| Threshold, asked attestors, first retry | Final payments | p99 in ms |
|---|---|---|
| 3, 6, as before | 2,599 to 3,278 | 877 to 1,571 |
| 4, 6, as before | 2,252 to 2,923 | 1,094 to 2,268 |
| 4, 7, as before | 2,381 to 2,945 | 1,458 to 2,258 |
| 4, 6, early only after one more answer | 2,356 to 3,113 | 1,123 to 1,620 |
| 4, 7, after 1.2 s during congestion | 2,459 to 3,125 | 1,359 to 2,111 |
| 4, 7, both | 2,388 to 3,125 | 1,160 to 1,860 |
| **4, 6, both** | 2,639 to 3,449 | 1,123 to 1,621 |

Without overload, the change costs little. These are p99 values in ms from the simulator, before and after, with the seeds 1 to 3, 5,000 wallets, 200 payments/s for 10 s and the continental geography.

| Validators | No faults | A fifth silent |
|---|---|---|
| 5 | 288 to 292; 287 to 299 | 366 to 376; 375 to 406 |
| 20 | 304 to 314; 310 to 313 | 318 to 327; 319 to 328 |
| 100 | 311 to 315; 312 to 313 | 318 to 319; 318 to 322 |

A model that wrote none of the code reviewed this, the bounds on retired keys below and R24, and found no defect.

## Open

**KB821 and KB801.** docs/safety.md has the argument that these need a trusted anchor. Two parts did not, because the terminal already knew that the signers had been replaced. A retired quorum could give an old header a recent time,
and so prove a current balance. And its receipt could pay a sale of today, as the fallback for missing attestations. The first now needs the latest configuration, and the second is bound by the request's `last_epoch`.

| Further option | Why not, by reasoning |
|---|---|
| No receipt of an earlier configuration as an outcome | With a change a day, an archive could no longer prove last week's payment |
| A Merkle accumulator of all snapshot roots in the header | It would close that fallback for sales without a `last_epoch` too, but not stored receipts. It needs a header field, its state in each image, and paths from the archives. Not built |
| The genesis expires after 400 days | Every program that loads only the genesis would stop, also in a network without changes |
| An update needs a quorum of the trusted keys | Three fifths instead of two, but a year's update has several certificates, beyond 200 kB |
| Compare the chains of all gateways | It detects a fork only if an honest one answers, and so needs a wait for all |
| A validator waits for the next configuration after a start | One that stopped before the change was scheduled knows of none |
| The fencing register stores the configuration | Only the validator itself writes it, and it was stopped |

**KB710** is [narrowed](bugs/kb710-spend-proof-after-a-change.md).

The lab's load generator verifies with its own code, and knows only the genesis. The terminal page follows changes, but stores no state.
