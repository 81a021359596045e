# KB2266: a gateway that could not send reported paid sales as new

**Found** by a model tester, on five validator processes. After 5 to 7 s without outbound packets, a gateway answered a second till without `repeat`, for payments that had been final for 2 to 4 s.

**Cause.** It could not fetch a checkpoint, and so held no batch of the others' open epoch. Their statuses arrived without gaps, so it saw neither a [silence](kb1506-missing-repeat.md) nor a [loss](kb1826-loss-omits-repeat.md), and dated the payments of the late checkpoints by their arrival.

**Fix. Invariant: once the others have left both of its live epochs, a gateway dates the payments of their checkpoints from the last time that it was current.** The statuses show that, because even a certificate can take a request.
A lag, a silence or a loss now also covers the checkpoint of the epoch that the others had frozen at its end.

| Second requests without the mark, in the tester's script | Before | After |
|---|---|---|
| Submissions | 198 of 1,475 | 4 of 1,481 |
| Waits | 344 of 1,331 | 0 of 2,748 |
| The command | not repeated | 1 of 275 |

**Failed attempt.** With only the verified certificates, 283 of 1,582 waits still lacked the mark.

**Cost.** A gateway that is two checkpoints behind, also in an overload, can mark a new payment that only a checkpoint brings.

**What remains.** The script printed two of the remaining cases. Both were submitted within 0.2 s after the cut, so they are likely second entries, and count as [KB1826](kb1826-loss-omits-repeat.md#what-remains).

**Test.** `TestCheckpointsThatAValidatorCannotFetchCountAsMissed`.
