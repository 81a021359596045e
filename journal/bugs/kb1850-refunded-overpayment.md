# KB1850: the page says that the only payment for the goods is owed

**Found by** a model tester in Chromium. A customer paid 200.00 for 20.00, got all of it back, and paid the code that the page still showed. The page said that the shop owed those 20.00.

**Cause.** Since KB1535, a refund of the only payment that covers the price counted as a return of goods, so that payment stayed the purchase.

**Fix.** A payment of another amount is not the purchase once its refunds cover all of it. Pending and refused refunds count, or the page would ask for both payments back.
It stays the purchase if one refund was exactly its excess over the price, since the cashier had then accepted it. The corrected sale is green, and says to hand over the goods.

**Cost.** If goods are returned against a whole overpayment and someone then pays the code again, that payment counts as a new purchase, and not as a debt.

**Tests.** "an overpayment that is refunded in full is not the purchase" and "a payment that replaces a refunded other amount is final" in `page_status.test.js`.
