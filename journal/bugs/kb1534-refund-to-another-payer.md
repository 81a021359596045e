# KB1534: the page sends a second partial refund to another customer

**Found by** a model tester in Chromium. Two wallets paid one sale of 20.00. The cashier chose the second and refunded 10.00 twice, and each wallet got 10.00.

**Cause.** Each refund changes the text of an option, so the form rebuilt its options, and the browser selected the first.

**Fix.** The form keeps the payment that the cashier has selected or refunded. Once that is refunded in full, nothing is selected, and Refund asks for a choice.
Before any choice, as after a reload, it selects a payment with a [debt](kb1535-debts-of-each-payment.md). The options start with the address, and the box has a row of its own.

**Cost.** None.

**Test.** "partial refunds go to the chosen payer, whose debt stays visible until it is paid" in `page.test.js`, which checks both wallets' balances.
