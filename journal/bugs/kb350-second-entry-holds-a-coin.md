# KB350: a second entry of a ranged payment holds a coin

**Cause.** A signature does not cover the coin, so one payment can be decided at two coins. The lower entry applies. The other never can, and no rival of a decided entry
gets a vote (R2), so the payer waits at that coin until the entry's checkpoint. No outcome is wrong.

R18 prevents most such entries. Two ways remain:

- An entry that is opposed for a gap still counts as a predecessor. A batcher packs two pending payments at coins n+1 and n+2, and the gateway's retry gets the second coin n.
  `TestSecondDecidedEntryOfAPurchaseHoldsNoCoin` does that. Without this rule, a validator that misses one entry of a busy payer would oppose all later ones.
  The gap that is tolerated at the start of an epoch permits the same with one payment.
- An entry at the payer's next coin is always accepted. One lane releases Q at n and P at n+1 just as a retry gets P coin n in another, and P wins. Honest lanes do that when a batch is late.

A batcher needs the whole signature, which batches do not hold, so only one that a gateway has forwarded the payment to can do it.
[The choice of a coin](../choice-of-a-coin.md) has the measurements.

**Why it is open.** The fix is that an entry whose request is settled stops being a rival. That changes R2, R15 and the choice among eligible rivals, and needs a new argument.
Letting such an entry spend its coin is simpler, but a faulty batcher could then refuse an exact payment.
