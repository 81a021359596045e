# KB18: above about 2,900 validators a proposal can be too large

**Found** by a model, from the sizes in [proposal-size.md](proposal-size.md). It was never run.

**Cause.** A section's budget has a floor of one byte for each batch of an epoch. With 8 lanes, the worst-case reports of over 2,900 validators exceed one broadcast, and a genesis accepted 10,000.

**Fix.** A new genesis has at most 23,000 / n lanes: 7 from 2,876 validators, and 2 at 10,000. A lower floor would have stopped the rounds of a busy lane partway through an epoch.

**Cost.** Such a network has larger batches, and fewer lanes for a retry. Its latency was not measured.

**Still open** for a genesis of that size that already has 8 lanes, because the network ID covers the lane count. It still loads.

**Tests.** `TestReportsFitAtEverySizeOfNewGenesis`. `TestReportsFitInLargeGenesisWithEightLanes` is expected to fail.
