# KB1528: a sale is refunded twice after the shop's key is replaced

**Found** by a model as a tester. The new key started a new wallet file, which refunded 10.00 of a fully refunded sale after `--confirm-unpaid`.

**Cause.** The file asked whether the request was unpaid, which is true of every new refund ID. It also stopped asking after 31 days, although a sale stays refundable.

**Fix. Invariant: a file that can lack refunds of a sale signs none until it is told their sum.** A refund has its own question, `ConfirmRefunded` or `--refunded-elsewhere`, and the answer counts toward the sale.
After 31 days, only a receipt that dates the sale after the skipped coins ends the question. A replacement key without its own file also continues its account's file in the key's directory, so the usual replacement needs no answer.

**Cost.** `payment refund` has no `--confirm-unpaid`, and `ConfirmUnpaid` does not answer for a refund. Over 31 days after a skipped coin, a refund without a receipt fetches one, which can take 8 s.

**Limit.** The service cannot ask about each sale. Its `--confirm-unpaid` states that no other file has ever made a refund.

**Tests.** `TestSecondFileRefundsOnlyWhatIsLeftOfASale`, `TestRefundOfASaleLongAfterASkippedCoinNeedsNoConfirmation`, `TestRetailCommands/refund_after_a_key_replacement`.
