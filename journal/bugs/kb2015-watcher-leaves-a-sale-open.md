# KB2015: a watcher left a paid sale open

**Found** by a model tester, as a regression of the fix of KB1779. Beside `payment wait --follow`, 3 of 12 tills accepted one payment for the next sale too.

**Cause.** The watcher renamed the stored start while the submission ran, which then removed only the former name.

**Fix.** It removes both, the former one first.

**Test.** `TestSaleEndsAlthoughAWatcherHasRenamedItsFile`.
