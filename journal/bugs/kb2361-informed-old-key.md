# KB2361: an informed old key counted at a lag of 4

**Found by** a model that compared the fix of [KB2220](kb2220-informed-reply-beside-an-old-key.md) with its argument. **Fixed.** It was shown only with scripted replies.

**Cause.** The fix omitted only those repliers at a lag of 4 that are not stale. So an old key with a stale disk still counted at checkpoint B-6, which the argument excludes.

**Fix** (`recovery/staleness.go`). The limit applies to informed replies too. Their numbers still raise the highest one. A stale validator needs no reservation to catch up.

The review doubts that any run reaches this or KB2220: a commit vote for B follows a prepare quorum that has stored B-1, so an informed signer's own replies would give it B-1. Nobody has checked that, so the limit stays.

**Test.** `TestInformedReplyOfAPossibleOldKeyDoesNotCount`, and its mutation.
