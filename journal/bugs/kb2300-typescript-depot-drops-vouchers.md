# KB2300: a TypeScript depot dropped vouchers that the ledger accepts

**Found by** a model tester, on real processes. A rider's modified wallet signed vouchers whose R had a torsion component. Go readers accepted them.
The TypeScript depot reported them as invalid, and denied nobody, so the rider rode free for the whole term.

**Cause.** The TypeScript SDK verified vouchers and endorsements only with WebCrypto, which is stricter than the ZIP-215 of the validators and the Go SDK.

**Fix.** It retries a rejected signature by ZIP-215, as for certificates. Its only other use of WebCrypto alone is for attestations, which [gateways check strictly](../strict-attestations.md).

**Test.** "KB2300: a reader accepts the signatures that validators accept, and WebCrypto does not" in `clients/typescript/test/voucher.test.js`.
