# KB283: an archive beyond the 16th gateway is not asked

**Found** by a model tester. With the only archive 17th in the list, an old payment stayed unknown in Go, and at the first submission in TypeScript. At rank 13, `payment submit` failed with its default timeout; rank 11 passed. **Open.**

**Cause.** A submission and a Go query ask at most 16 gateways, and a submission's later requests are a second apart. In Go, the answer `forgotten` demotes no gateway, so a repetition asks the same ones.

**No fix was attempted.** Those limits bound the load of one payment, and a demotion would let one old payment reorder the gateways of all others. List an archive among the first ten.

**Test.** `TestLookupReachesAnArchiveBeyondTheSixteenthGateway` is expected to fail.
