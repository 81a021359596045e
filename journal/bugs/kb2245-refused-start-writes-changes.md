# KB2245: a refused start wrote into the data directory of another network

**Found** by a model tester on validator processes, in 2 of 2 runs. The start was refused, but had stored a change from its join URL. The directory's own validator then failed at its next start.

**Cause.** The join URLs are asked before the store checks the directory's identity, for an admission and since [KB801](kb801-start-without-a-later-change.md) at each start.

**Fix.** A start compares the directory's network first. In the directory of another validator of the same network, a refused start can still store changes, which are valid there.

**Test.** `TestStartInTheDirectoryOfAnotherNetworkIsRefusedBeforeAnyWrite`.
