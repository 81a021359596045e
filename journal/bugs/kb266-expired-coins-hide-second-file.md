# KB266: expired payments hid a second wallet file

**Found** by a model reviewer, by reading, and shown in a test. **Fixed.**

**Symptom.** A file had signed coins whose payments expired. Another file spent those coins. Over 10 minutes later, a new process on the first file paid that file's request again.

**Cause.** An open takes a coin for another file's ([KB9](kb9-second-wallet-file.md)) only if the log has no payment with it, whatever that payment's outcome.

**Fix.** A coin also counts as skipped if its latest record is a refusal without a conflict, and the file has then signed or stored a later one.

**Independent test.** On real processes, a model reviewer's five variants paid once after 10 minutes; all paid twice before the fix. If the other file spends the coin before the first has recorded the expiry, the record is a conflict, which is an open row of KB9.
The first version made an open quadratic: 2.0 s instead of 0.16 s with 15,196 expired payments. The coins are now sorted.

**Cost.** A false reason `expired`, or an unconfirmed conflict, can make a sole file ask for another file's payments ([KB262](kb262-false-second-file.md)). The double charge was worse.

**Tests.** `TestExpiredCoinsHideNoSecondFile`, `TestExpiredCoinsDoNotSlowAnOpen`.
