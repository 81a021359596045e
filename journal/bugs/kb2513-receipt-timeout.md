# KB2513: TypeScript allowed 1 s for the receipt of an old payment

**Found by** a model tester, by reading. With a receipt that takes 1.1 s, the outcome stayed unknown: "the claim of status final failed verification".

**Cause.** The fallback from attestations to the receipt had the timeout of a lookup.

**Fix.** It has the timeout of its submission's request, as in Go.

**Cost.** A gateway that withholds the receipt holds its request as long as a silent one.

**Test.** "KB2513" in `receipt.test.js`.
