# Review of configurations and boundaries

A model that wrote none of this code reviewed R20, and R13 at a boundary, at 7a92a101. The verdicts and tests are model-labelled. f8a8cba5 fixes KB800 and KB803, whose tests now pass, and corrects the assumption, which puts KB801 beyond the fault bound.

While at most f keys of each configuration are ever faulty, reading found no vote, lock, signature or final payment that spans a boundary. The claims about retired keys and about archives did not hold.

## Findings

| Bug | Cause | Proposed fix | Test |
|---|---|---|---|
| KB803 | `openArchive` appends the archive's change files after their checksum alone, and saves them in the data directory | `receipt.VerifyChange` for each | `TestChangeFromAnArchiveNeedsACertificate` |
| KB801 | The assumption allows quorum - 1 leaked keys, but honest members without certificate B sign too. Of 6 validators, 3 leaked keys and 2 restarted ones certify another checkpoint B. By the count of the stale test, one suffices where n+f is even | Count those members in the assumption | `TestLeakedKeysBelowAQuorumCannotForkAStoppedValidator` |
| KB710 | A terminal accepts f+1 keys of the genesis at any time | Terminals follow the changes, with a trust period | None |
| KB802 | A descriptor proves only its voting key, and names no seat. A candidate reserves both keys, and a replacement needs no quorum | Prove the transport key, and bind a descriptor to its use | `TestOneSeatCannotBlockAnAdmission` |
| KB711 | Each new candidate changes the peers, and `Endpoint.SetPeers` replaces the transport | Add peers in place, or limit the rate of replacements | None |
| KB800 | `endVoting` stops the recovery machine. The coordinator has its own flag, and ignores a certificate of a later epoch | Stop the coordinator's votes too | `TestValidatorWithAChangeSignsNoEarlierCheckpoint` |

## Mutations

All 21 mutations of R20 were detected. Of 16 further ones, the tests of the supervisor and of package `governance` detected none. New tests detect 11, and 10 of those are listed.
The other five were: the observer's check of its configuration, `hasPassedBoundary` in `applyNextBundle`, the upper limit of an operation's last epoch, a duplicate transport key, and the expiry of a ready candidate.
Four of those now have a test and a listed mutation; the second is called `hasEnded` today. The fix of KB802 removed the check of the transport key, so the listed mutation adds it again.
The observer's check has two conditions. The one that compares it with the history has no mutation, because the downloader also drops the bundles that it held before a change; `TestObserverAppliesNoBundleThatItHeldBeforeAChange` covers both together.

## Simulations

No run had a safety violation or failed to converge. Each had 200 wallets, 10 payments/s (5 in the last row) for 80 s, 20% double spends and 30% reads.
In the last one, 14 of 510 payments had no outcome within 15 s. No control run separates the faults from the boundaries as the cause.

| `--validators` | `--membership` | `--faulty` | Boundary / random faults | Seeds |
|---|---|---|---|---|
| 15 | join:3,replace:2,leave:2 | mixed | 2 / 0 | 800 to 811 |
| 15 | join:3,replace:2,leave:2 | private-forks | 2 / 0 | 3000 to 3029 |
| 8 | join:1,replace:2,leave:1 | equivocate | 3 / 0 | 900 to 929 |
| 8 | join:1,replace:2,leave:1 | mixed | 4 / 4 | 2000 to 2119 |
| 9 | leave:1,join:1+leave:1,replace:1 | none | 3 / 3 | 1000 to 1029 |
| 133 | join:5,replace:2+leave:5 | mixed | 2 / 0 | 801 |

## Wrong guesses

- A descriptor with a low-order transport key or an unknown host name stops no validator: the transport tolerates both.
- Three leaked keys of 6 do not mislead a single restarted validator, whose stale test needs 4 replies.
