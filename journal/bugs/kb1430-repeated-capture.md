# A repeated capture holds its reserve

**Found by** a model, as a tester. After two depots had captured one voucher at once, the next capture of that reserve took about 3 s.

**Cause.** The batcher and R18 saw only final captures, so both got entries and votes. The second cannot apply, and held its coin until its checkpoint.

**Fix.** Both treat the voucher of a live entry as they do its request: the batcher packs no second capture, and validators suspend one that a faulty batcher has packed. It costs one hash for each check of a capture.

**Tests.** `TestTwoCapturesOfOneVoucherDelayNoOtherCapture`, which was the expected failure, and `TestReplayGuardSuspendsASecondCaptureOfAVoucher`.
