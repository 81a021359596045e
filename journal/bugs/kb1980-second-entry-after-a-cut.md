# KB1980: a gateway omitted `repeat` just after a cut

**Found** by a model tester, on five validator processes, after the fix of [KB1506](kb1506-missing-repeat.md). A gateway was cut off for 1 to 3 s. Within 0.5 s afterwards, it answered 21 of 1,634 second submissions like first ones.

**Cause.** The gateway was a batcher, and gave the payment a second entry. It held that decision until the statuses covered the silence, or for 1 s. Both could happen before it had decided the first entry.

**Fix. Invariant: an entry that can repeat one of a silence is dated by its own decision only once every batch of that silence is held and closed.** The wait now ends then. If its 1 s ends first, the entry is dated at the start of the silence.
A batch of a frozen epoch ends the wait too, with the same date. Waiting for it kept a lagging validator from deciding a new payment before the others had left its epoch.
The same script then showed 0 of 2,992, with 25 cuts.

**Cost.** The wait can be longer, up to the same 1 s. A new payment in that gateway's own batch gets a false mark if catching up takes longer.

**Test:** `TestSecondEntryAfterACutDatesNoPaymentLater`.

**Still open, as part of [KB1826](kb1826-loss-omits-repeat.md).** Another model tester saw 11 of 11,489 second submissions without the mark, after cuts of 1.2 to 1.7 s across the end of an epoch. The likely cause is that the gateway never holds the missed batch of the frozen epoch. `TestSecondEntryAfterACutAcrossAnEpochDatesNoPaymentLater` has this trigger, but has never shown the bug.
