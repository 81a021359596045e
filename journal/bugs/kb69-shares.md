# KB69: the shares of the API fail

**Found by** a model tester, in the first three forms. A review of the other limits found the last two.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| Four lookups with a body of 1 MiB stop all payments on a proxy's connection | Unread bodies held its receive window | A body that no route reads is closed at once | `TestBodiesOfHeldQueriesDoNotBlockTheirConnection` |
| 16 addresses take all waiting slots | Each took half of the rest and kept it | A client preempts the one that has the most | `TestClientsThatArriveInTurnGetEqualWaitingSlots`, `TestPreemptedSubmissionIsPendingAndEndsInTheGateway` |
| A connection with a held request is displaced before idle ones | The table knew only of input | It knows the running handlers, also among clients with equal counts | `TestBusyConnectionIsDisplacedAfterIdleOnes` |
| A flooding address shuts out one in 1,024 others | Clients shared 1,024 table rows | Tables by a seeded hash of 64 bits | `TestClientsDoNotShareALimit` |
| Account queries of one client can fill the event loop's room for them | No share | Slots with shares | `TestAccountQueriesOfOneClientLeaveCapacityForAnother` |

A preempted submission keeps its slot until the gateway has ended the request at its next tick, so the slots still bound the gateway's requests, at 5/4 of the limit.

**Rejected.** Without preemption, a rule that gives the first client half and leaves 1/(k+1) gives the k-th only 1/(k(k+1)).

**Cost.** The oldest waits of the largest client can end early. Each request takes a mutex for its slot and its memory.
As many clients as a limit has slots, such as 32 for `/metrics`, can still fill it.
