# A repeated capture holds its reserve

**Open. Found by** a model, as a tester. After two depots had captured one voucher at once, the next capture of that reserve took about 3 s.

**Cause.** The batcher sees only final captures, so both get entries. The second cannot apply, and holds its coin until its checkpoint.

**Left to try.** No fix was built. The batcher could treat the voucher of a live entry as used, as it does a request.

**Test.** `TestTwoCapturesOfOneVoucherDelayNoOtherCapture` is expected to fail.
