# KB200: a lost connection ended the wait for a receipt

**Found** by a model tester. After a loss of 0.7 s, `receipt fetch` exited 4 and `payment lookup` 5. Neither named a gateway of another network.

**Cause.** The Go SDK polled only after HTTP errors, and these queries did not check the network.

**Fix.** It polls after any failure but an invalid receipt, and checks the network after a 404. The TypeScript SDK already did both.

**Cost.** Without a reachable gateway, `receipt fetch` takes its whole timeout.

**Tests.** `client/receipt_test.go`.
