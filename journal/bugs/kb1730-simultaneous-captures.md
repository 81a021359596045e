# KB1730: two depots that capture one fare at once both report it

**Open.** **Found** by a model, with the fix of [KB1607](kb1607-captured-in-two-reports.md).

**Cause.** Both depots record the same payment before it is final. They send the same bytes and get the same answers, so neither can know that it is the second. Both reports have the same `payment_id`.

**Failed attempt.** The only free fields of a capture are its last epoch and its lowest sequence number. A build that added a random 0 to 199 epochs to the last epoch passed the expected failure once. But it leaves one collision in 200, and a refusal waits for that epoch, so each loss would take up to seven minutes instead of 20 s. It was not kept.
A payment of the operator to itself could choose one depot, but every wallet file of the operator would then need confirmations. A fix needs a free field in the ledger's format.

**A fix that is left.** From a new wire version on, a capture could carry one random replaced request, which gives 128 free bits. Each capture would add a second settled request, and released SDKs reject that field in a capture, so their statements and depots would fail. It was not built.

**Test.** `TestOnlyOneOfTwoSimultaneousJournalsReportsACapture` is expected to fail.
