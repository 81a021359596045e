# KB256: a state sync discarded the operator's vouch

**Found by** a model tester, on six validator processes. **Fixed.**

**Symptom.** A bare quorum needed an intact disk that was far behind. After `vouch --disk-is-current`, that validator downloaded an image, was unconfirmed again, and asked for a vouch. No payment was final in 75 s.

**Cause.** The store reports a vouch to one `Open`, and the process opens it again after a state sync.

**Fix** (`node/vouch.go`). The process keeps the vouch until the validator is ready, or an `Open` finds damage. It is not stored for a later start, because that start cannot know whether the disk was rolled back meanwhile.

A model reviewer made over 25 runs with 5 to 130 validators, without a loss. In one, the first version let an old copy vote that was falsely vouched for as current, where the reopening used to find a proof of its rollback. That proof counts again.
A second reviewer confirmed that with up to 130 validators. After a recent image no proof remains, as before the fix.

**Cost.** The validator's replies are uncertain for the epochs after the image too, as after a second vouch. It no longer cosigns after the sync, so a recovery of five validators took 13 s instead of 5 s, in two runs each.

**Limit.** With 130 validators, a kill right after a vouched start left that disk stale again, in 2 of 3 runs and also before this fix. A second vouch resumed the network in 4 to 6 s.
The diagnosis of the restarted survivors meanwhile suggests `--disk-is-current`, which did not help.

**Tests.** `TestVouchOutlastsAStateSync` on real processes, `TestVouchLastsUntilTheValidatorIsReadyOrItsDiskIsStale`, `TestVouchAfterAStateSyncYieldsToAProofOfARollback`, and three mutations of R13.
