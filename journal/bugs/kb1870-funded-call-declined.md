# KB1870: a funded purchase was declined with `insufficient_funds`

**Found** by a model tester, on five validator processes with delayed answers. The ledger refused a fence, a deposit became final, and a call that started afterwards was declined, in 10 of 10 rounds.

**Cause.** The fix of [KB1836](kb1836-list-of-an-empty-account.md) declined each call that had started when the refusal reached the wallet.

**Invariant: a fence's refusal declines only calls that started before the fence was signed.** Both SDKs number their fences for that.

**Cost.** On an empty account, a call that starts while a fence is in flight waits for its own refusal or for that of the next fence.

**Test:** `TestUnfundedFenceDeclinesNoLaterCall`, whose traces the TypeScript wallet replays.
