# KB1610: one silent gateway held `capture` for its whole timeout

**Found** by a model tester, on five validator processes, with an `unattributed` fare.

**Cause.** The search for an earlier capture waits for every gateway, and added no limit to the command's deadline.

**Fix.** It gets 10 s, by the invariant of [KB1602](kb1602-capture-after-retention.md).

**Test:** `TestSilentGatewayDelaysNoAttribution`.
