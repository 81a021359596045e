# KB2423: rides with one request were charged once, without a loss

**Narrowed. Found by** a model tester, on real processes. Three buses showed the operator's reusable request. Each accepted the rider's voucher, and `capture` reported one fare, no loss and exit code 0.

**Cause.** A wallet returns the same voucher for the same amount and reference, so that a failed tap costs nothing. Neither it nor a reader looked at `reusable`. The lines of the three logs were equal, so the depot took them for one log that was uploaded three times.

**Fix.** The wallets of both SDKs, `reserve verify` and the TypeScript reader reject a reusable request. A zero reference was rejected before.
A fixed reference in any other request looks like a repeated tap to the wallet, and an offline reader cannot know what another has shown. Go's `AcceptVoucher` gets only the reference. So a reader now gives every fare a random `tap_id`, as it did for a completion, and a depot reports a further fare of the same type and voucher as the loss `second_exit`. That denies no rider.

**Limits.** Such a fare is reported, and not recovered. As for two exits, the depot needs both fares in one call, or the first in its journal. Single fares and holds of earlier readers have no `tap_id`. A second hold without an exit of its own is not reported once the first has its completion.

**KB2570.** A model tester found two more rides that go unreported, with exit code 0, in the command and the TypeScript SDK. `isPaidBy` compares a `tap_id` only with that of the chosen fare, and only within one type.

- A single fare of an earlier reader precedes two of current readers. The first of equal fares is chosen, and without a `tap_id` it pays for all others. If it comes last, `second_exit` is reported.
- One ride is a single fare, and the other a hold. A single fare pays for any hold.

No fix was built for these, for lack of time. The tester proposed to choose a fare with a `tap_id` among equal ones, and to treat a hold beside a single fare as unpaid.

**Cost.** A line of a log, and each of its journal lines, grows by 44 bytes. A reader that verifies one tap again in a new log causes a `second_exit`.

**Tests.** `TestReserveFileSignsNoReusableRequest`, `TestReaderCommandRejectsAReusableRequest`, `TestDepotReportsASecondRideWithOneReference`, `testdata/depot_vectors.json`, and KB2423 in `fare_requests.test.js`. `TestSecondRideWithOneReferenceIsCharged` and `TestDepotReportsASecondRideBesideAnotherKindOfFare` are expected to fail.
