# KB1853: the page states one reading of an ambiguous debt as a fact

**Found by** a model tester, who read `page/debts.ts`. Tests of the status text confirmed both forms:

- After a double payment, a partial refund for returned goods made the other payment the purchase, and hid its payer's claim.
- After another amount was returned in cash and marked as settled, the right payment was said to be owed.

**Cause.** The store has neither the purpose of a refund nor the method of a settlement. The same records result from refunding a double payment in parts, and from completing an underpayment in cash, where the stated debts are right.
So no rule on these records is right in both cases.

**Fix.** `findAmbiguousPayment` detects both forms, and the status and the notice name the other case with its payer and its action. The notice stays until a refund or Settled.

**Cost.** The notice is a sentence longer, and the cashier must know which case holds.

**Test.** "a debt that depends on the purpose of a partial refund or of Settled names the alternative" in `page_status.test.js`.
