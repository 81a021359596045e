# KB15: a crash above 128 validators, with a short downtime

**Found by** a model's reasoning about [long reservations](../disk-identity.md#above-128-validators). **Partly fixed:** up to 512 validators.

**Symptom.** A validator that crashed, and returned after two checkpoints but before the end of its reservation, was marked stale.

**Cause.** Its disk has the same bytes as an image of a validator that went on voting, and the peers hold the same reservation in both cases.

**Fix.** Since [KB30](kb30-unsigned-claims.md) the disk is not marked, and the diagnosis says what it waits for. It still cannot complete a quorum: it votes after three checkpoints of the others, or after `vouch --disk-is-current`.

| Attempt | Why it failed |
|---|---|
| Pass if no later checkpoint has the validator's signature | A leader takes the first quorum, so a distant voter is in none. Images of up to 9 minutes would pass |
| A reservation for each checkpoint at every size | Built. It is the rule under which such a disk passes up to 128 validators, but it breaks the latency promise of a large network without any fault; see below |
| The proposal lists absent validators, which must reserve again | Sound. It needs a new proposal field and a bound on a leader that lists everybody. Not built |
| [Cosigning](kb30-unsigned-claims.md) | Built. With one such disk among 130, checkpoints resumed in 17 s of virtual time. But an image cannot make a long reservation that is later than all that it has lost, so the cosigner had none. After a rollback it could then pass without that vote, and the bound of [read polls](../../docs/safety.md#reads) needs every honest signer. It also covers only one validator, and a power loss stops many |

One simulator run each, at 100 payments/s. The 2,000 validators ran 8 to a machine, for 6 s; the 500 ran for 10 s.

| Validators | Reservations | Datagrams/s of a validator | p50 | p99 |
|---|---|---|---|---|
| 500 | Long | 2,665 | 554 ms | 610 ms |
| 500 | For each checkpoint | 3,128 | 553 ms | 612 ms |
| 2,000 | Long | 2,739 | 744 ms | 849 ms |
| 2,000 | For each checkpoint | 6,645 | 1,462 ms | 2,078 ms |

So up to about 500 validators the rule would be affordable.

**Second fix** (`membership/configuration.go`, `recovery/reservation.go`). From wire version 10 on, networks of up to 512 validators reserve each checkpoint. The version changes at a drain, which begins new reservations, so nothing is migrated.
Handovers needed three additions: the lag limit for these reservations too, new acks for one beyond what a new key claims, and a reservations file after a new key's recovery.
A burst of requests after each checkpoint delayed the rounds, so they are 2 ms apart, and end with the quorum. Repeating them every 260 ms sustained a congestion of 130 validators (`TestStatusesDoNotSustainACongestion`), and repeating them after 2 s stalled a bare quorum (`TestLargeNetworkKeepsTheLatencyWith38PercentCutOff`). So a voter waits for up to 2 s, in proportion to the missing acks.
The figures below precede that change. Over the eight seeds of the second test, the p99 is 1.50 to 1.78 s, and with long reservations 1.32 to 1.77 s.

One simulator run each of 512 validators, 8 to a machine, at 100 payments/s for 8 s:

| Reservations | Datagrams/s that a validator receives | p50 | p99 |
|---|---|---|---|
| Long | 2,730 | 667 ms | 804 ms |
| For each checkpoint, in one burst | 3,131 | 702 ms | 849 ms |
| For each checkpoint, spread (chosen) | 3,039 | 689 ms | 813 ms |

The cost was not measured on real processes or at the peak rate. In one run of 130 processes, 39 were killed, and 45 others stopped four checkpoints later. A payment was final 2.5 s after the last of the 39 had started again.
Between 129 and 512 validators, an image now passes by the rule of the smaller networks, which loses no more votes than a pass by lag.

With long reservations no fix is possible for two or more such disks. Let A and B crash, and complete a bare quorum later. In another run they go on voting, too far away to be in any certificate,
finalize a payment with the absent validators and f liars, and return to images. Their messages to the other validators are lost, so all honest ones that run have the same disks and messages in both.

The same holds for one such disk where n+f is odd, because it is then a quorum with the absent validators and the liars. Where n+f is even, one disk could cosign, which failed as above.
The proof assumes that a validator can vote for minutes without a trace at the others. The list of absent validators in the table removes that assumption, so KB15 has a possible fix, which is not built.

**Tests.** `TestCrashedDisksCompleteAQuorumInSampledNetwork`, `TestImageWithoutSignaturesIsStaleInSampledNetwork` and `TestOpenTestOutlastsACleanStopUntilTheOperatorVouches`. `TestCrashedDiskCompletesAQuorumBeforeItsLongReservationEnds` is expected to fail.
