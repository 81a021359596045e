# KB1852: a double click on Settled also settles another sale

**Found by** a model tester in Chromium. The first click removed its notice, the next notice moved under the pointer, and the second click settled that debt for good.

**Cause.** The buttons of the notices ignored the click count.

**Fix.** Settled and Dismiss ignore a click whose `detail` is above 1, as New sale does.

**Cost.** A cashier who settles several notices in one spot must pause between the clicks.

**Test.** "the second click of a double click settles no debt" in `page.test.js`.
