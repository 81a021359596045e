# KB158: full watches hid the outcomes that an attestor knew

**Found by** a model, in a review, and reproduced in a test. One faulty gateway can take an attestor's 131,072 shared watches. While an honest gateway's own 1,024 were then in use, it got no attestation at all.

**Cause.** The attestor checked the budget before it looked for an outcome.

**Fix.** Beyond the budget, requests for spent coins and expired payments use a second reserve of 1,024, which they hold for one lookup at most.

**Limit.** Such a gateway gets its attestations with its first retry, up to 600 ms after the outcome.

**Cost.** Up to 1,024 more watches for each gateway.

**Test.** `TestAttestorWithoutCapacityForWatchesAnswersKnownOutcomes`.
