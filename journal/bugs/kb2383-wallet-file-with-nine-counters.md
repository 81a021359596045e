# KB2383: a wallet file of 1cff97f4 was rejected as corrupt

**Found** by a model tester, on real processes. The error advised a new file, which can pay a request again.

**Cause.** The unreleased version 5 got a tenth counter under the same magic.

**Fix.** The last counter of a write is optional, and the CRC shows whether it is there. Version 4 is read in the same way.

**Test.** `TestOpenReadsWritesWithoutTheLastCounter`, which gets that error without the fix.
