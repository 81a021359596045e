# KB1900: a slow validator's checkpoint stops all payments

**Found by** a model, in the simulator's timeline of [KB23](kb23-congested-large-network.md#further-bounds). 13 s after a cut had ended, no payment became final for 1.5 s, although no processor stated a delay. In an overload such stops took 4 s.

**Cause.** A validator that the quorum needed took that long to execute a checkpoint, and until then it could vote only in the closing epoch. The batchers left that epoch after at most 750 ms, and the others then froze it with undecided entries.

**Fix.** While a quorum needs members that have not applied the checkpoint, the batchers stay and the grace period does not start, for up to 6 s (`fastpath/late_quorum.go`). No leader could propose in that time anyway.
Up to 128 validators, saturated processors also keep the stall timeout at 2 s. It had fallen to 400 ms, because a silent fifth and one very slow validator count as an outage.

| Attempt | Why it was not kept |
|---|---|
| Stay until the rounds have decided an empty batch of the open epoch | An empty batch needs no round |
| Postpone the grace period from its start, and not only after half of it | Idle validators hear of an application only with the next refresh, so every epoch grew |

**What remains.** Liars that have applied the checkpoint and withhold their votes hide the late quorum.

**Tests.** `TestClosingEpochStaysOpenWhileTheQuorumIsLate`, `TestFifthCannotMakeTheQuorumLateAndTheWaitEnds`.
