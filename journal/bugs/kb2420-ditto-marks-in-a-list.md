# KB2420: two ditto marks dropped a row of a payment list

**Found by** a model tester, with the command. Two consecutive rows had `"` as their reference. `payment send --csv` exited with 0, and never paid the second one.

**Cause.** The two quotes enclose one value, which holds the second row. Without its leading line break, it is a valid reference. In every other column, the value is invalid or makes the file ambiguous.
The check of [KB270](kb270-stray-quotes.md) ran only for traces.

**Fix.** A list is rejected if two lines of one record each have a payee.

**Cost.** A note of several lines is rejected if a later line has a word of 32 characters at the payee's index.

**Test.** `TestDittoMarksHideNoRowOfAList`.
