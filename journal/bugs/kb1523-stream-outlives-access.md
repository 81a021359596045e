# KB1523: a stream outlives its key or grant

**Found by** a model tester, on real processes. An open follower received payments for up to 5 minutes after the key was replaced or the grant expired.

**Cause.** The archive authorized a stream once.

**Fix.** It checks the key and the grant again after each read, before every event, page and balance. The expiry of the request's own signature ends no stream.

**Cost.** One more signature check for each event or response of a grant.

**Test.** `TestStreamEndsWithItsGrant`, `TestReplacedKeyReadsNoLaterPayment`.
