# KB1535: the page hides what the shop owes

**Found by** a model tester in Chromium, in three forms:

- A refund that expired in an outage turned back into a green "Final".
- A refunded sale showed no notice when a second wallet paid its code. A partial refund also removed the notice of a double payment or an underpayment.
- A pending refund counted as paid after 30 s, so the page warned of money without a sale. It stayed pending for minutes after its expiry.

**Cause.** The page compared a sale's total payments with its total refunds. A ranged payment that has expired is refused only after its last epoch, unless someone sends a void.

**Fix.** `page/debts.ts` computes a debt for each payment from the stored sale, and only a final refund of that payment, or Settled, reduces it.

- One payment is the purchase, and every other one is owed in full. The cashier can refund either of two payments. A refund stores whether another payment was known then, which tells a return of goods from the refund of a double payment.
- A refused refund is a debt. A later refund stores how much of that debt it repeats, so a second refusal does not double it, and a concurrent refund does not clear it.
- A pending refund has a notice, and counts as unconfirmed. It gives the refunded total a lower and an upper bound. The warning of unmatched money uses the lower one, and "no payment so far" the upper one.
- The page cancels a ranged refund or pasted payment once that has expired.

**Cost.** The new fields are optional, and the database keeps its version. An earlier record does not say what was known at a refund. If it has two payments and a refund of the first, its notice returns once, until Settled.

**Tests.** "each payment has its own debt until it is refunded or settled" and the three after it in `page_status.test.js`. In `page.test.js`: "an earlier refund hides no later payment of the sale",
"a pending refund is not paid, and one that expires is refused at once and stays owed", and "a pasted payment that expires unsent is refused without a wait for its last epoch".
