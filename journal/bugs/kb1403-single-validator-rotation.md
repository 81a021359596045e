# KB1403: `rotate-key` halted a network of one validator

**Found** by two model testers on real processes, without a fault. The new key stayed one checkpoint before the boundary, also after restarts. The old one said "no seat", which is the manual's condition for erasing it.

**Cause.** Only the old key had the boundary. As an observer it served nothing, and the new key asked only the members of the new configuration.

**Fix.** Whoever holds a certified checkpoint serves it. A validator whose members supply nothing asks the candidates and the retired validators, for certificates, bundles and images. The members of the previous configuration stay peers of the transport.
A retired validator says "no seat", and that it can stop, only once its successors have formed a checkpoint.
An erased member knows neither a candidate nor a validator that left two changes ago, so its transport refused them. After 20 s without a checkpoint, it now asks each join URL for a certified header and its governance state. It takes that validator's keys from the state or from a configuration, and asks it too.

**Cost.** A stalled validator sends up to 24 more progress requests a second, and one request to each join URL in 10 s. The ledger keeps the governance state of one more checkpoint.

**Second fix.** A candidate that had not caught up beyond its admission held no certified state with its keys. It now stores one from a join URL, and serves that until its own ledger is later.
A disk that ended at an image whose checkpoint had changed the governance state lacked the previous state. It now proves the image's own state, by the image's second certificate.

**Open.** If all other disks are lost before the candidate has stored that proof, nothing certifies its keys. A join URL has it one checkpoint after the admission, unless it runs an earlier release.
Keys without a proof were rejected: a join URL could then download every payment, or take the peer ID of a later member.
A prototype took such keys only for the answers of a catch-up, and dropped every request of that peer. On processes, the erased member still had no checkpoint after 90 s, as without it. The cause was not traced, and it was not kept.

**Tests.** `TestSingleValidatorReplacesItsKey`, `TestMembersCatchUpFromARetiredValidator`, `TestImageComesFromARetiredValidator`, `TestMembersCatchUpFromTheOnlyDiskOfACandidate`, `TestSourceNeedsACertifiedState`, `TestCandidateProvesItsKeysByTheStoredProofOfItsAdmission`, `TestDiskThatEndsAtAnImageWithANewGovernanceStateIsASource`, and `cmd/voltra/checkpoint_source_test.go`. `TestCandidateWhoseDiskEndsBeforeItsAdmissionIsASource` is expected to fail.
