# KB1517: a command stored an older network state

**Found** by two model testers, on real processes. A `payment wait` or a refund service that ended after another command had stored a change of the validators put its own earlier configuration back. The till then trusted a removed key again.

**Cause.** A command compared its state only with the one that it had loaded, and stored it only at its exit.

**Invariant: the stored state only advances.** A command now restores the stored state under the file's lock before it stores its own, and `RestoreState` of both SDKs keeps the later configuration, or the later confirmation of the same one. A running command stores a change within a second, so a killed service keeps it too.

**Cost.** A lock file beside the state.

**Test:** `TestStoredNetworkStateOnlyAdvances`.
