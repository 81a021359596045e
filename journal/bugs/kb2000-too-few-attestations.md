# KB2000: the TypeScript SDK did not fall back to the receipt

**Found** by a model that compared the documents of both SDKs.

**Symptom.** If a gateway claimed `final` with some attestations, but too few, the outcome stayed unknown in TypeScript although the gateway had the receipt. Go verified it.

**Cause.** TypeScript asked for the receipt only if the claim had no attestations at all.

**Fix.** Both SDKs ask for it after any claim that they cannot verify.

**Cost.** A gateway that forges attestations gets one more request for each claim.

**Test.** "a submission asks for the receipt if a claim has too few attestations" in `clients/typescript/test/receipt.test.js`.
