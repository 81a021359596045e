# The cancellation of a paid payment stays unknown after a key replacement

**Found by** models: a tester, and a reviewer of the gateway.

**Symptom.** After the payer had replaced its key, the cancellation of a final payment got `wrong_signer`, although its submission got `final`.
A gateway that tracked the old key's signature also kept it when the new key signed the same payment, and never forwarded that.

**Cause.** The gateway checked a void's authority before it looked for an outcome. A payment ID omits the signer, and the first signature under an ID stayed.

**Fix.** A void of a former key gets the outcome if there is one, and `wrong_signer` otherwise. A submission replaces a signature of a former key, [as it supplies a missing one](kb1400-unsigned-forward.md).
A request that waits while its key is replaced gets `wrong_signer`, as a new one would.

**Tests.** `TestReplacedKeyGetsTheSameAnswerBySubmissionAndCancellation`, and the end of each seed of `TestGatewayForwardsOnlyVerifiedSignaturesInAnyOrderOfEvents`.
