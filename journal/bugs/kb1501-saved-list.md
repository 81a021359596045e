# KB1501: a list is paid again after a spreadsheet has saved it

**Found** by three models as testers. Gnumeric turned `'INV-7` into `INV-7`, `5$` into `5`, and `15. Oktober 2027` into `15-Okt-2027`. Each such row was paid again without a warning.

**Cause.** A row is known only by its payee, amount and reference, and the reader rejected the references that a list of patterns predicted to change. Each earlier fix had added patterns.

**Fix. Invariant: the command pays no new reference without a confirmation if the wallet has paid that payee and amount under a reference that the list lacks.** It predicts no change, compares single rows, and reads only the wallet's records, so it covers edited lists and the files of earlier releases.
The confirmation is a digest of the list's rows. A flag without a value would stay in a repeated command after the list was saved, and would then pay it again.

A row with a UUID or 32 hex digits needs no confirmation, so scheduled jobs keep working. No spreadsheet computes such a value. One can remove an apostrophe before it, so the command looks that form up.

**Cost.** A later list with text or integer references that repeats a payee and an amount takes two commands.

**Limit.** A spreadsheet that changes an amount, as by rounding it, makes another row. `--expected-total` detects that.

**Tests.** `TestRetailCommands/saved_list`, `TestSimilarPaymentsAreFoundInTheLogAndInTheIndex`.
