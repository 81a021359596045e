# KB46: the page says what it cannot know

**Found by** a model tester in Chromium, against a devnet.

| It showed as | Cause | Fix |
|---|---|---|
| "Received no payment" or "Waiting for the customer" in an outage, with the advice to take another form of payment | The status came from the stored sales alone | "Cannot check" while the balance cannot be read, or has an unverified part that could be the sale. "Withdrawn" and "Request expired" need a later read, and say that a payment can still arrive |
| A reload or a second tab showed an invented sale | The start made a new sale unless the newest was open | It shows the newest sale |
| Enter or typing hid a paid sale | Each submit made a sale, and a draft showed no other | Enter without an edit does nothing. A notice names a paid sale that the form has left |
| A refund was an ordinary green row, or not listed | No such state | A red notice and row stay, also after a reload, until the cashier presses Settled |
| A broken QR code and an old error after an outage; a false help text | Neither was renewed | Both recover, and the text is corrected |

**Cost.** During an outage, open sales show "Cannot check".

**Tests.** Three tests of `page.test.js`, with `voltra payment send` as the customer, fail without the fix: "a sale that the page cannot check is unknown ...",
"a withdrawn request is said to stay payable ..." and "neither Enter, a reload, another tab nor typing covers a paid sale". The new fields of a stored sale are optional, so stored sales need no migration.
