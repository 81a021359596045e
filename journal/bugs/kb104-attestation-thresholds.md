# KB104: a genesis with weak attestation thresholds loads

**Found by** a model tester. With `required_count` edited to 1 and a recomputed `network_id`, all validators were healthy, and one liar of five
made `payment submit` exit 0 for a payment that nobody had seen.

**Cause.** `Genesis.Validate` evaluated the bound of the voting parameters, and only the ranges of `attestation_thresholds`.

**Fix.** It also evaluates their union bound, and rejects one above 2^-64. Every released `genesis create` computed thresholds within that bound, so those files still load.
The TypeScript `Client` makes the same check.

**Test.** The case `attestation_thresholds` of `TestDecodeNamesTheInvalidField` fails without the fix.
