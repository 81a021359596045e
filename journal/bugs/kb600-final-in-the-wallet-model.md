# KB600: the wallet's model gets `final` for a pending payment

**Found** by a model, with `go test ./internal/walletstate -run TestModel/two_devices -model-seeds 12000` at 6d91b40a. **It was a defect of the test, and is fixed.**

Seed 2547 failed with "the reply has status final, expected pending". Its log shows the event that caused the reply: a `PaymentTaskEnded` with the status `final` and without `IsVerified`, in a wallet that verifies.

The model lets a gateway forge one `final` while the wallet trusts its gateways. In this seed the wallet declined both purchases of that period, so the forgery stayed armed, and reached the next, verifying wallet.
The real host cannot produce that event: without `TrustGateways`, `Client.Submit` returns no unverified status (`TestSubmitThroughFaultyGateways`), and `Wallet.describeRecord` reports no unverified record as paid (`TestVerifyingWalletReportsNoUnprovenRecordAsPaid`).

The model now disarms the forgery together with the trust, and asserts that contract for each of its own events. No check, seed or random draw changed, and the wallet is unchanged.
