# KB1414: an intact copy of an image failed `checkpoint verify` after a change

**Found** by a model tester on real processes. An image that was copied as the manual said gave exit code 5, "not certified".

**Cause.** The proof of the new validators is in `membership`, which the manual did not name, and which the command sought only one directory above the image. It reported a missing proof as a failed check.

**Fix.** The manual's copy includes `membership`, and the command finds it beside the image. Without a change it exits with 1, and names the file that it needs.

**Rejected.** An image that embeds all changes would verify alone, but needs a new format, and grows with every change. So a copy without `membership` still does not verify.

**Test.** `TestCopyOfAnImageVerifiesAfterAChange`.
