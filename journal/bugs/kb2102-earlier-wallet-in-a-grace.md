# KB2102: an earlier wallet overdraws its reserve in a grace (partly open)

**Found** by a model reviewer of [KB1614](kb1614-outage-across-deadline.md), on five validator processes, 4 of 4 runs. A rider with the released wallet opened the next term after an outage. The depot captured an old fare of 10.00, lost the new one of 15.00, and denied the rider.

**Cause.** That wallet forgets a voucher 60 s after its expiry, and counts its money as available. The grace lets the depot take that money later.

**Fixed: the denial.** The journal of both SDKs marks each capture that ends after its voucher's expiry. An honest wallet's uncaptured fares are at most the balance plus those captures. So an unfunded fare is a proof only if the other refused fares of its term reach their sum.

**Cost.** A dishonest rider with a late capture is denied later: after that sum and one more fare, in each term, for as long as the journal is kept. Each reader's limit still holds.

**Failed attempt: the denial with another journal.** A reviewer proposed to deny nobody for `unfunded` in a term that follows a grace. The ledger shows only its latest grace, and not the start of a term, so that would end this denial for good after one outage of 10 s.
A build of both SDKs bounded it instead: once the ledger has had a grace, an unfunded fare was a proof only if the refused fares of its term exceed the endorsed amount. An honest wallet signs no more than the balance that it has read.
On five validator processes, with the released wallet and an outage of 90 s, the previous build denied the rider for a fare of 15.00 of 20.00. Neither SDK did, and both denied the rider after another 11.00 (one run).

It was undone. From a network's first grace on, any dishonest rider could have overdrawn the endorsed amount in each term and journal without a denial. That loss has no end, whereas the wrong denial ends with the wallets' upgrade and loses no money.

**Open: the overdraft,** and the denial by a released depot or with another journal. The new fare is captured after a top-up. Without the grace, the operator lost all old fares of every rider in the same outage, for good.

| Not built | Why |
|---|---|
| A released wallet's lock waits for the grace | Its rider could not ride for up to 48 hours, and a top-up within an extended term needs no lock |
| The next lock ends the grace of its reserve | Any rider could then take the old fares back |

**No rule pays all fares.** A released wallet cannot be changed, and signs for the whole balance B beside old fares of F. The ledger holds only B. So a rule can only refuse the old fares, refuse the new ones, or keep that `open` from succeeding, which needs no payment within an extended term.
A grace only for reserves whose lock has a reference, which released wallets omit, chooses the first. That is [KB1614](kb1614-outage-across-deadline.md) again for each released wallet, also for one that opens nothing, and no top-up repairs it. It was not built.

**Tests.** `TestLateCaptureDeniesNoHonestRider`, and KB2102 in `reserve_faults.test.js`. `TestWalletThatIgnoresTheGraceFundsItsNextTerm` and `TestLateCaptureOfAnotherJournalDeniesNoHonestRider` are expected to fail.
