# KB1403: `rotate-key` halted a network of one validator

**Found** by two model testers on real processes, without a fault. The new key stayed one checkpoint before the boundary, also after restarts. The old one said "no seat", which is the manual's condition for erasing it.

**Cause.** Only the old key had the boundary. As an observer it served nothing, and the new key asked only the members of the new configuration.

**Fix.** Whoever holds a certified checkpoint serves it. A validator whose members supply nothing asks the candidates and the retired validators, for certificates, bundles and images. The members of the previous configuration stay peers of the transport.
A retired validator says "no seat", and that it can stop, only once its successors have formed a checkpoint.

**Cost.** A stalled validator sends up to 24 more progress requests a second. A validator that was removed two changes ago, and a candidate that the requester's ledger does not have yet, are not asked.

**Tests.** `TestSingleValidatorReplacesItsKey`, `TestMembersCatchUpFromARetiredValidator`, `TestImageComesFromARetiredValidator`. `TestMembersCatchUpFromTheOnlyDiskOfACandidate` is expected to fail.
