# KB2404: a payment that expires on its way fails the reads of its payee

**Open. Found** by a model tester, on five validator processes. Once a second, a payer submitted 0.01 to a victim, 8 to 30 ms before its expiry. None applied, and 15 of 51 to 21 of 22 reads of the victim were 503.

**Cause.** A batcher checks the expiry only against the checkpoint time. Every validator opposes the entry, but none knows that the others do, so it holds its accounts until the checkpoint, as in [KB191](kb191-unfunded-entry-fails-reads.md).

**Attempt, not kept.** A batcher packed no payment that expires within 250 ms. Then 0 of 284 reads failed with the tester's script, and 1 of 263 with links of 140 ms and a submission 410 ms before the expiry.
But none of 20 valid payments that were submitted 70 ms before their expiry was final within a second, against 14 to 18. A longer link or a faulty batcher defeats any such margin.
Gateways also avoid a batcher that ignores their forwards, and whether a payer could use the margin for that was not tested. Freeing the accounts needs the members' claims about single entries, which has failed for KB191.

**Test.** `TestExpiredEntryFailsNoReadOfItsPayee` is expected to fail.
