# KB1427: the proof routes serve an old checkpoint

**Found by** a model tester, which delayed a validator's inbound packets more each second. For 2 to 3 s, `latest/proof` and account proofs were three checkpoints behind, while `latest` answered 503. The SDKs use the proof routes.

**Cause.** Only `latest` asked whether the checkpoint is current (R13). The other two checked readiness alone.

**Fix.** Each answer that presents a checkpoint as the latest follows `checkCheckpointCurrent`. An account proof thus waits twice, so a second wait of a request no longer releases its memory again.

**Cost.** One more query to the event loop for each such request, and a read poll if no recent certificate confirms the checkpoint. These routes answer 503 in more outages. The tester's script passes.

**Tests.** `TestLaggingGatewayServesNoCheckpointAsTheLatest`, `TestSecondWaitOfARequestReleasesNoFurtherMemory`.
