# KB256: a state sync discarded the operator's vouch

**Found by** a model tester, on six validator processes. **Fixed.**

**Symptom.** A bare quorum needed an intact disk that was far behind. After `vouch --disk-is-current`, that validator downloaded an image, was unconfirmed again, and asked for a vouch. No payment was final in 75 s.

**Cause.** The store reports a vouch to one `Open`, and the process opens it again after a state sync.

**Fix** (`node/vouch.go`). The process keeps the vouch until the validator is ready, or an `Open` finds damage. It is not stored for a later start, because that start cannot know whether the disk was rolled back meanwhile.

**Cost.** The validator's replies are uncertain for the epochs after the image too, as after a second vouch.

**Tests.** `TestVouchOutlastsAStateSync` on real processes, `TestVouchLastsUntilTheValidatorIsReadyOrItsDiskIsStale`, and two mutations of R13.
