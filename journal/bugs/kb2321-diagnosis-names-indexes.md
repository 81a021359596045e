# KB2321: a diagnosis named another seat

**Found by** a model tester, on real processes. After a departure and an admission, "missing peers: 5" meant seat 6, so `propose expel 5` would have named a healthy validator. **Fixed.**

**Cause.** Messages printed validator indexes, and the commands take seat IDs. They are equal only until a seat leaves.

**Fix.** The diagnosis, the stop check and the messages of a recovery print seat IDs. The JSON field `indexes` keeps its meaning.

**Tests.** `TestMessagesNamePeersByTheirSeatIDs` and `TestRecoveryNamesValidatorsByTheirSeatIDs`.
