# KB18: above about 2,900 validators a proposal can be too large

**Found** by a model, from the sizes in [proposal-size.md](../proposal-size.md). It was never run on real processes.

**Cause.** A section's budget had a floor of one byte for each of the 400 batches that an epoch can have. With 8 lanes, the worst-case reports of over 2,900 validators exceeded one broadcast, and a genesis accepted 10,000.
Of 4,000 such reports, 3,663 fitted.

**Fix.** A new genesis has at most 23,000 / n lanes: 7 from 2,876 validators, and 2 at 10,000. That left an existing genesis with 8 lanes, because the network ID covers the lane count.
The budget is no part of the genesis or of a proposal's validity, so the floor is now 64 bytes, and 8 lanes fit at every size.

**Cost.** With fewer lanes, batches are larger and a retry has fewer choices. With 8 lanes, a report covers at most 520 batches of a lane at 3,000 validators, 367 at 4,000 and 92 at 10,000, and fewer with double spends.
A usual epoch has under 50. In a longer one, the later payments need an entry in the next epoch. Neither latency was measured.

**Tests.** `TestReportsFitAtEverySizeOfNewGenesis`, `TestReportsFitInLargeGenesisWithEightLanes`, `TestWorstCaseReportsFitOneBroadcast`.
