# KB1730: two depots that capture one fare at once both report it

**Open.** **Found** by a model, with the fix of [KB1607](kb1607-captured-in-two-reports.md).

**Cause.** Both depots record the same payment before it is final. They send the same bytes and get the same answers, so neither can know that it is the second. Both reports have the same `payment_id`.

**Failed attempt.** The only free fields of a capture are its last epoch and its lowest sequence number. A build that added a random 0 to 199 epochs to the last epoch passed the expected failure once. But it leaves one collision in 200, and a refusal waits for that epoch, so each loss would take up to seven minutes instead of 20 s. It was not kept.
A payment of the operator to itself could choose one depot, but every wallet file of the operator would then need confirmations. A fix needs a free field in the ledger's format.

**Second failed attempt.** In a build, each capture carried one random replaced request, which gives 128 free bits, and validators accepted that field. The expected failure passed 20 of 20 times.
It was not kept, because released programs reject the field in a capture. One run on five validator processes, with two depots at once:

| | Without the field | With it |
|---|---|---|
| The two depots | Both `captured` | `captured` and `captured_earlier` |
| The released `statement list` of the operator | Exit code 0 | Exit code 5: "entry 0 of a page is malformed" |
| The released `reserve capture` with a third journal | `captured_earlier` | `unattributed` |

A gateway cannot omit the field for such programs, because the payment ID covers it. So this fix needs a release that accepts the field, and a later one that sends it.

**Test.** `TestOnlyOneOfTwoSimultaneousJournalsReportsACapture` is expected to fail.
