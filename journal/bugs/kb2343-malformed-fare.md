# KB2343: one malformed fare stopped all captures of a TypeScript depot

**Found by** a model tester, by reading, and reproduced by a test. `captureFares` threw an error that named no fare, and captured none. The command captures all other fares, and the Go SDK takes only parsed ones.

**Cause.** An error of the parser ended the whole call.

**Fix.** Such a fare is `lost` with the loss `invalid`, and its `detail` has its index and the cause.

**Test.** KB2343 in `depot_holds.test.js`.

**A malformed `tap_id`.** A model tester found on real processes that the TypeScript SDK did not check that field and wrote it to the journal, which the command then rejected. A fare whose `tap_id` is not 32 hex digits is now malformed too. A journal that already has such a line is not repaired. The test is "a malformed tap_id is not written to the journal".
