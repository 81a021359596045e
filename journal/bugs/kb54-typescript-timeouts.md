# KB54: TypeScript calls ignore their timeout

**Found by** a model tester. One gateway's invalid gzip body, or a body that stalls, left `getAccount` unsettled for over 400 s in Node.js 20.
A timeout of `Infinity` or 2^31 ended a wait at once.

**Causes.** The SDK relied on the signal of `fetch` to end the body. Node.js 20 does not do that after a decoding error, or with `redirect: "error"` after a garbage collection.
`setTimeout` fires at once for a delay beyond 2^31 - 1.

**Fix.** The body is piped with the signal, and redirects are `manual`. Every timeout goes through `runWithTimeout`, which renews its timer, or through the deadline of an attempt.
Both reject a timeout that is not a number.

**Cost.** A timeout that is a string is now an error.

**Tests.** `faulty_gateway.test.js` and `wait.test.js` have cases for the gzip body and the timeouts, which fail without the fix.
The stalled body needs a garbage collection at the right moment, and was checked with the tester's case only.
