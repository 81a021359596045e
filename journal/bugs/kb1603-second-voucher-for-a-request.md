# KB1603: a repeated request got a second voucher after a top-up

**Found** by a model tester, on five validator processes: 10.20 was charged for fares of 3.20.

**Cause.** The lookup also compared the expiry, which a top-up changes. A top-up also forgot each captured voucher, which gave a second voucher even with the same deadline.

**Invariant: a request has one voucher until that has expired.** The file keeps captured vouchers with a mark, and the endorsements of their expiries.

**Tried and removed.** A reader that rejects a second voucher for one reference. It broke callers that reuse a reference, and the wallet's rule suffices.

**Cost.** About 120 bytes of the file for each fare of the term, which each tap rewrites.

**Test:** `TestRepeatedRequestGetsItsVoucherAfterATopUpAndACapture`.
