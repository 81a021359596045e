# Review of resumption, suspended entries and adopted batches

A model that wrote none of the code reviewed four changes. It found no violation of safety within the fault bound.

| Change | Method | Result |
|---|---|---|
| R13: a resuming validator counts as a follower (46ddf5f8) | Reading; `recovery/resuming_test.go` | The stale test is unchanged, and delays could already force the stalled path. Two conditions had no mutation |
| R18: suspended entries (e11248fc) | Reading; `snow/suspended_model_test.go`: 2,000 seeds of 150 operations on one voter, with freezes, closed rivals, adoptions, checkpoints and log replays | R2, R3, R7 and the closing of rivals (R15) hold, also across restarts. Three conditions had no mutation |
| Batches adopted without their payers' signatures, before it was merged | Reading; one test with a forged payment | The induction holds: only the epoch's sample counts, only chain hashes count, and the hash covers the body |
| `merkle.NodeCache` (a8546d3a) | Reading | A hit compares both inputs in full, so no root changes |

## Findings

- **[KB780](bugs/kb780-resumption-in-a-frozen-epoch.md),** since fixed. `resumeEntries` also resumes an entry of a frozen epoch, unlike a late arrival, which the chain drops. The entry gets a preference but no vote by rounds.
  The replay guard then treats it as a predecessor. The test shows the resumption; the effect on a successor follows from reading.
- The limit of 16 rounds is not logged, so a restart reviews an entry again. R2 still holds for it.
- Only `Step` prunes `Voter.suspended`, so a validator that runs no rounds keeps such entries of dropped epochs.
- Beyond the fault bound, with 3 liars of 10, the reviewed version adopted a forged payment and ignored the failed verification that completed afterwards.

## Not examined

Runs of several validators on old disk images, the interaction with a change of the configuration, and the archive's handling of adopted batches.
