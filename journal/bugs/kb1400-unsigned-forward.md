# One user stops all payments

**Found by** a model, as a tester that read the gateway's handling of voids.

**Symptom.** A shop cancelled a payment that waited behind a sequence gap, at each gateway, and then replaced its key. Anyone posted an `unpayable` void of that payment, and the gap closed.
About 20 s later no payment became final, until the validators restarted.

**Causes.**

1. A cancellation conceals the payer's signature. The gateway kept that unsigned payment when the `unpayable` void replaced the cancellation, and forwarded it once it was funded.
2. A batcher ignored a gateway for ever after one invalid signature. The attestation collector, the certifier and the replica had the same permanent mark, and the checkpoint coordinator one that lasted until the checkpoint that it could block.

**Fix.** It changes no message, so it protects each validator as soon as that is upgraded.

- A tracked payment has a cancellation or a verified signature (`adoptAuthority`). Each submission drops a void whose key is replaced, and supplies its signature if the tracked one is missing or of a replaced key.
- A batcher excludes no gateway. It verifies the forwards of a suspect one by one, in a job of low priority and within a budget, before they enter its queues. So the valid forwards of a gateway that is not upgraded yet are still packed.
- The other marks are `peerbudget.Penalties`: 20 s, doubled by each repetition up to an hour.

**Rejected.** A timed exclusion at the batchers too. Each new batcher starts with no marks, so 400 forgers would get several spoiled batches each in a term of about 640, instead of one.

**A mistake on the way.** The certifier first advanced its penalties when a message arrived. A gateway that had excluded all aggregators asked none, and so got no message. Its test showed that.

**Cost.** A suspect's payments wait for one more job. A forger can cause about 8 failed group verifications at a collector or certifier in its first hour, instead of one.

**Tests.** `TestCancellationOfAReplacedKeyLeavesNoUnsignedPayment`, `TestGatewayForwardsOnlyVerifiedSignaturesInAnyOrderOfEvents` (10 of its 200 seeds forwarded an invalid signature without the fix),
`TestInvalidForwardExcludesNoLaterValidOne`, `TestInvalidVoidExcludesNoLaterValidOne`, `TestAttestorCountsAgainAfterAnInvalidSignature`, `TestAggregatorsServeAgainAfterOneInvalidAnswer`,
`TestOneInvalidMessageDoesNotExcludeAMemberOfABareQuorum` and `TestMarkOfAFaultyPeerEnds`.
