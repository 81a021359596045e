# KB2424: a list's row overtook the row that creates its account

**Found by** a model tester, on real processes without a fault. Each of 20 new accounts had a row of 5.00 and then one of 0.50. About a third of the latter were refused with `deposit_too_small`.

**Cause.** The rows are sent concurrently, and get their sequence numbers in any order.

**Fix.** A row waits for the outcome of the highest earlier row of its payee, if that exceeds its own amount. That row waits for none, so the command needs no knowledge of the minimum. The tester's list took 0.2 s in two runs, without a refusal.

**Limit.** If that highest row is itself refused, the others are concurrent, as the manual says. A second model tester got 7 refusals of 20 that way, each with its cause, and a repeat of the command pays such rows.
A wait for each earlier row would pay a sorted list to one payee in sequence, so it was not built.

**Cost.** One more round trip for such rows.

**Test.** `TestRowWaitsForTheRowThatCanCreateItsAccount`.
