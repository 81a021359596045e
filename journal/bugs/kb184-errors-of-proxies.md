# KB184: the SDKs read a proxy's 429 differently

**Found** by a model, in a review.

**Cause.** The Go SDK took any text in `code`, such as "Too Many Requests", for a validator's code, and so counted the answer as an overload of the network.
The TypeScript SDK dropped the status and `Retry-After` of an error page that was not JSON.

**Fix.** In both, a code has 1 to 64 letters, digits or underscores, only a 429 with one is an overload, and `Retry-After` applies with any body.

**Cost.** None. A proxy whose errors have such a code counts as its validator.

**Tests.** `TestOnlyA429WithAValidatorsCodeIsAnOverload`, and "the Retry-After of a proxy's error page applies" in `faulty_gateway.test.js`.
