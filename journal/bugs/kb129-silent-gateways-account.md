# KB129: three silent gateways blocked `getAccount`

**Found** by a model tester. With 3 of 15 validators paused, every read of the TypeScript SDK failed.

**Cause.** It asked a further gateway only after a failure.

**Fix.** It also asks one every 300 ms, as the Go SDK does.

**Cost.** One further request for each 300 ms of a slow read.

**Tests.** "getAccount tolerates a faulty gateway" in `client.test.js`.
