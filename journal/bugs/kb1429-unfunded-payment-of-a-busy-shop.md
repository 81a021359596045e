# KB1429: the unfunded payment of a busy shop is refused late

**Found by** a model tester, on real processes without a fault. An account had 80 credits and 80 debits a second. **Fixed in part.**

**Cause,** by reading. So many live credits rule out a witness. R14 then needs a first entry of the void in a closing epoch, the checkpoints of the credits that were live then, and a second entry: 4 to 6 s at best.
The account's debits in the open epoch also keep the void out of most closing epochs. One run had 10 of 12 refusals over 5 s, and up to 15.7 s.

**Attempt, not kept.** The gateway always sent the void to the sequencer too, which sealed its voids before its first payments of each epoch.
In three runs, 3 to 5 of 12 refusals took over 5 s, up to 10.7 s. But the account's payments then took up to 1.8 s instead of 0.5 s. Meeting 5 s needs a change of R14.

**Fix.** From wire version 10 on, a void can name a [margin](../../docs/safety.md#a-funded-payment-is-never-voided-without-a-proof) instead of a witness. The validators need not hold the same credits if the payer lacks several times the sum that each holds.
The void then gets its votes in the open epoch, and the case above passes on real processes. It costs one sum for each payee of an epoch in which an account with a void has a credit.

**Still open.** A smaller shortfall can be covered by credits that each reached only some validators. Above 128 validators, the signers of a certificate are too few for the argument, as for a witness.

**Tests.** `TestUnfundedPaymentOfABusyShopIsRefusedInTime`, which was the expected failure, and `finality/margin_test.go`. `TestNearlyFundedPaymentOfABusyShopIsRefusedInTime` is expected to fail.
