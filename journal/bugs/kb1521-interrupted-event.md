# KB1521: two interrupted streams end a follower

**Found by** a model tester, on real processes. The connection ended within an event twice, and `statement follow` exited with 5.

**Cause.** The Go client decrypted the incomplete line, and counted the failure as false evidence.

**Fix.** An incomplete line is discarded, and a body that is no JSON is an ordinary failure, as in TypeScript.

**Test.** `TestFollowerOutlastsStreamsThatEndWithinAnEvent`.
