# KB70: answers that came later or earlier than documented

**Found by** several model testers, on validator processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A new account's cancellation waited for a checkpoint | The void entered the closing epoch, in which the account does not exist | The batcher checks the account in the epoch of the batch | `TestVoidOfANewAccountEntersTheEpochOfItsDeposit` |
| `behind_gap` came after 3 s if the payer had just paid | Only blocked payments were checked, and one in the payer's window is not blocked | Every pending payment is checked | `TestGapOfABusyPayerIsReported` |
| A cut-off gateway answered 202 before `wait_ms` | It ends its requests so that terminals fail over | It answers 503 `not_ready`, as it does to a new request. Holding the request would delay the failover | `TestExpiredRequestIsDeclinedInsteadOfPending` |
| Blocked payments stayed for 60 s instead of 30 | The API's follow-ups counted as requests | See [KB100](kb100-dropped-cancellation.md) | `TestFollowUpNeitherProlongsNorResubmitsAPayment` |

**Cost.** One account lookup in each tick for a request that has waited 500 ms. A lookup of a blocked payment is 404 after 30 s.
