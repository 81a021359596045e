# KB1530: a sale of a printed code gets no receipt, and later no refund

**Found by** a model tester, on real processes. `receipt fetch ID --request` failed for every reusable request. After 16 later sales, `payment refund URI --payment ID` failed too.

**Cause.** Both commands searched for the payment with a wait. That needs a begun sale for a reusable request, and lists only the newest payments of a reference.

**Fix.** The route of a sale takes a `payment_id`, and reads that payment from the checkpoint log. `Client.FindSalePayment` uses it, verifies the result like a wait, and serves both commands. A gateway of an earlier release ignores the parameter, and still lists the newest payments.

**Cost.** Each such request reads a whole checkpoint, so it shares the 20 reads a second of the spend proofs. Beyond the retention, the sale still needs its receipt or a statement.

**Test.** `TestSaleOfAPrintedCodeHasAReceiptAndARefund`.
