# KB2343: one malformed fare stopped all captures of a TypeScript depot

**Found by** a model tester, by reading, and reproduced by a test. `captureFares` threw an error that named no fare, and captured none. The command captures all other fares, and the Go SDK takes only parsed ones.

**Cause.** An error of the parser ended the whole call.

**Fix.** Such a fare is `lost` with the loss `invalid`, and its `detail` has its index and the cause.

**Test.** KB2343 in `depot_holds.test.js`.
