# KB1615: the capture of another voucher was a `duplicate`

**Found** by a model's review, and repeated by a model tester on five validator processes. Two vouchers with one reference were captured for one amount with one last epoch. The second got `duplicate`, which the API defines as paid, and moved no money.

**Cause.** A request omits the nonce, which in a capture is the voucher's number.

**Invariant: only `final` means that a capture has paid.** A submission gets the decline `capture_collision` instead, and both SDKs return a refusal for that outcome. The depot then signs with a later last epoch. `POST /v1/outcomes` and a lookup still return the attested `duplicate`, because that is the evidence.

**Rejected by argument.** The number in the request ID. That ID is computed without a configuration in wallets, batches and archives, so each would need the version of its epoch.

**Tests:** `TestCaptureOfAnotherVoucherIsNoDuplicate`, `TestDuplicateOfACaptureIsNotPaid`, `TestDepotCapturesTwoVouchersWithOneReference`.
