# KB283: an archive beyond the 16th gateway is not asked

**Found** by a model tester. With the only archive 17th in the list, an old payment stayed unknown in Go, and at the first submission in TypeScript. At rank 13, `payment submit` failed with its default timeout; rank 11 passed.

**Cause.** A submission asks at most 16 gateways, and its later requests are a second apart. In Go, the answer `forgotten` demotes no gateway, so a repetition asks the same ones.

**Fix.** A Go query had that limit too, and asks every gateway, as in TypeScript. In both SDKs, each answer `forgotten` sends a submission to an untried gateway at once, outside the limit and the budget.
A demotion was rejected, because one old payment would reorder the gateways of all others.

**Cost.** An old payment without an archive asks every listed gateway once. A liar gains one further request for each of its answers.

**Tests.** `TestLookupReachesAnArchiveBeyondTheSixteenthGateway`, `TestSubmissionReachesAnArchiveBeyondTheSixteenthGateway`, and "a submission reaches an archive beyond the sixteenth gateway" in `clients/typescript/test/faulty_gateway.test.js`.
