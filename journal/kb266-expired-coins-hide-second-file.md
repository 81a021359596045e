# KB266: expired payments hid a second wallet file

**Found** by a model reviewer, by reading, and shown in a test. **Fixed.**

**Symptom.** A file had signed coins whose payments expired. Another file spent those coins. Over 10 minutes later, a new process on the first file paid that file's request again.

**Cause.** An open takes a coin for another file's ([KB9](kb9-second-wallet-file.md)) only if the log has no payment with it, whatever that payment's outcome.

**Fix.** A coin also counts as skipped if its latest record is a refusal without a conflict, and the file has then signed or stored a later one.

**Cost.** A false reason `expired` for a spent coin can make a sole file ask for another file's payments, as in [KB262](kb262-false-second-file.md).

**Test.** `TestExpiredCoinsHideNoSecondFile`.
