# KB1536: the page's notices, focus, second window and small screens

**Found by** a model tester in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| A double click on Refund paid once, but showed an error | The second click read the emptied field | The form ignores it until the amount is edited |
| "No refund was sent" stayed after a recovery | Only the test customer's error was cleared | It ends with the next checkpoint |
| The notice of a late payment looked normal, and a keystroke or a reload removed it | It was state of the tab | The store marks a payment until a visible tab has shown its sale, or Dismiss is pressed |
| A second window delayed Final by up to 5.4 s | One lock for all watches | A second lock, with one connection |
| Enter did nothing after a button or a reload | A disabled button loses the focus | The status box takes it, and Enter works there and on the body |
| A reload showed the newest sale's refund form | The selection was not stored | `sessionStorage` has it |
| Rows omitted the tip, Pay added a hidden tip, Enter on the checkbox repeated a sale, and errors named no field | | Each is corrected |
| At 360 x 640 a notice cut off the code, and a tapped row's status was off screen | Only actions scrolled | A load and a selection scroll too |
| The warning of unmatched money could not be dismissed | | Dismiss hides it until the amount changes |

**Unchanged.** After a stray payment, a withdrawn sale shows "Cannot check" until the gateways have denied that it pays the sale. That is true for that time. A third visible window takes turns with the other two.

**Cost.** Two windows hold three of the browser's six connections, instead of two.

**Tests.** The four in `page.test.js` from "a double click on Refund pays once without an error, a reload keeps its sale, and Enter follows any button" on. No test covers the end of "no refund was sent".
