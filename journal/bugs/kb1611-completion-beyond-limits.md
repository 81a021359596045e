# KB1611: a completion ignored the deny list and the limits

**Found** by a model tester, on real processes: `--complete-hold` accepted 50.00 of a denied reserve, with a limit of 20.00.

**Cause.** The reader assumed that the reader of the hold had checked everything, but a completion needs no hold.

**Invariant: every fare of a log counts toward its limits, once.** A completion counts as far as no hold in the same log has. A denied reserve or an expired voucher is rejected at an exit too.

**Test:** `TestCompletionsCountTowardTheLimitsOfAReader`.
