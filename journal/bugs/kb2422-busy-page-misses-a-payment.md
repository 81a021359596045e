# KB2422: a busy terminal page missed the payment of a sale that it did not show

**Found by** a model tester, in Chromium. With a paid sale every 2 s, a payment of an earlier sale stayed "Waiting for the customer", without a warning. After 100 further sales it was never resolved.

**Cause.** The page subtracted all verified payments from a certified balance that is 4 to 6 s old. The newer payments hid the missing one, so no search started.

**Fix.** The page stores the epoch of each payment, and subtracts only those up to the checkpoint of the balance. A payment without a stored epoch counts as before.
The warning needs a completed search for the same balance or, now, for the same unverified amount, because a busy page has another balance after each search.

**Cost.** While money matches no sale, a busy page searches as often as an idle one.

**Test.** "KB2422" in `clients/typescript/test/devnet/page.test.js` sells without a pause until the late payment and the warning appear.
