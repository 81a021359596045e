# KB283: an archive beyond the 16th gateway is not asked

**Found** by a model tester. With the only archive 17th in the list, an old payment stayed unknown in Go, and at the first submission in TypeScript. At rank 13, `payment submit` failed with its default timeout; rank 11 passed. **Open** for submissions.

**Cause.** A submission asks at most 16 gateways, and its later requests are a second apart. In Go, the answer `forgotten` demotes no gateway, so a repetition asks the same ones.

**Partial fix.** A Go query had that limit too, and now asks every gateway, as in TypeScript. The limits of a submission bound the load of one payment, and a demotion would let one old payment reorder the gateways of all others. List an archive among the first ten.

**Tests.** `TestLookupReachesAnArchiveBeyondTheSixteenthGateway`. `TestSubmissionReachesAnArchiveBeyondTheSixteenthGateway` is expected to fail.
