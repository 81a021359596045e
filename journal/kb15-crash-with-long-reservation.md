# KB15: a crash above 128 validators, with a short downtime

**Found by** a model's reasoning about [long reservations](disk-identity.md#above-128-validators). **Partly fixed.**

**Symptom.** A validator that crashed, and returned after two checkpoints but before the end of its reservation, was marked stale.

**Cause.** Its disk has the same bytes as an image of a validator that went on voting, and the peers hold the same reservation in both cases.

**Fix.** Since [KB30](kb30-unsigned-claims.md) the disk is not marked, and the diagnosis says what it waits for. It still cannot complete a quorum: it votes after three checkpoints of the others, or after `vouch --disk-is-current`.

| Attempt | Why it failed |
|---|---|
| Pass if no later checkpoint has the validator's signature | A leader takes the first quorum, so a distant voter is in none. Images of up to 9 minutes would pass |
| A reservation for each checkpoint at every size | Sound, but it adds 2,000 datagrams a second to 3,250 at 2,000 validators, in bursts, and that size could not be measured |
| The proposal lists absent validators, which must reserve again | Sound. It needs a new proposal field and a bound on a leader that lists everybody. Not built |

**Tests.** `TestOpenTestOutlastsACleanStopUntilTheOperatorVouches`. `TestCrashedDiskCompletesAQuorumBeforeItsLongReservationEnds` is expected to fail.
