# KB1402: one false answer of a join URL halted the network

**Found** by a model tester on real processes. One `GET /v1/peers` named checkpoint 2^50 and two wrong addresses. The validator stayed `following`, and served the list to the next one. A false peer ID isolated a newcomer for good.

**Cause.** The unverified list replaced certified addresses until the ledger reached its checkpoint, and was stored and served as the validator's own. The peer ID was chosen once.

**Fix.** The list is only a hint. The transport always has the certified address, tries a hint beside it while it is silent, and returns to it at its first answer. A validator serves certified addresses, and those at which a peer has acknowledged its probes.
A key without a seat that at most f members answer takes another peer ID from a join URL, and restarts within its process. A list that an earlier release has stored is a hint too.

**Cost.** A peer that is reachable only at a hint connects about a second later, after two silent probes.

**Tests.** `TestFalseAddressesOfAJoinURLOverrideNothing`, `TestNewcomerReplacesAFalsePeerID`, `TestHintYieldsToAConfiguredAddressThatAnswers`, `TestPeerIDFollowsTheCertifiedChangesBeforeAnyList`.
