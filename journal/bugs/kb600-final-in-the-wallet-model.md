# KB600: the wallet's model gets `final` for a pending payment

**Found** by a model, with `go test ./internal/walletstate -run TestModel/two_devices -model-seeds 12000` at 6d91b40a. **Open.**

Seed 2547 of the case without faults fails with "the reply has status final, expected pending". The other seeds pass.
The cause is not traced, so the fault can be in the wallet or in the model. It was not tried on validator processes.

**Test.** `TestWalletOfTwoDevicesReportsNoPendingPaymentAsFinal` is expected to fail.
