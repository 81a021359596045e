# KB29: an honest quorum forms no checkpoint

**Found** by three model testers, at 10, 20 and 130 validators. After overlapping outages, or after the documented vouch, a quorum voted and no checkpoint formed. Nothing logged why.

**Cause.** An entry that was in flight had too few locks to be eligible and too many to be excluded, such as 4 locks in 13 reports at n = 20. The validators that returned lacked its batch,
and a report is signed once. So R8 rejected every proposal until the absent validators came back with their disks.

**Fix.** After a quarter of a view timeout, the leader lists such entries as provisional. A prepare vote then also states that its signer has no lock on a rival and takes none (R15).
[The argument](../docs/safety.md#provisional-entries) needs no new event of the bound. The diagnosis `checkpoint_blocked`, which is also logged, names the cause of a remaining block.

| Option | Result |
|---|---|
| Pull batches from a smaller share of the sample, or freeze later | Not built. It makes the case rarer, and does nothing for a signed report |
| A second report that adds votes | Not built. A validator that has voted for a rival, such as a cancellation, cannot add the vote, and a bare quorum needs nearly all |
| A second signed statement, "no lock on a rival" | Not built. It needs a further message, signature and round, and the prepare votes can say the same |
| Accept a void without a proof only with no lock on any credit | Built, and it passed the deterministic tests. On real processes, 10 validators after a vouch stayed blocked in 3 of 3 runs: the rounds of the open epoch go on, and a busy account soon has a locked credit |
| Compare the locked credits with the target's shortfall | Chosen. Its first version counted a payment to the payer itself as a debit, with which a model reviewer's faulty leader got a funded payment refused. It also overlooked a payee that an earlier payment creates (`TestEarlierPaymentDoesNotJustifyVoid`) |

**Cost.** Two flags in the version of a proposal, and one record kind. A faulty leader can make validators fetch and verify up to 32 MiB of batches that a batcher has signed, and can close the rivals of their entries in
the open epoch. While the rounds stall, it can also exclude an epoch's payments, which gateways then retry. A voter executes a proposal with provisional entries once more, on its event loop.

**Still open: a void without a proof whose target has a large credit.** At n = 10, let 7 validators run. Two report a lock on the void V, and two others have locked a credit C that funds its target.

- In one run, the two and the three absent validators have locked V with two faulty ones that now deny it. V is decided, and C came later. The checkpoint must hold V.
- In another, the two are faulty. C was final before the target was submitted, and a faulty batcher made V. The checkpoint must not hold V.

Both runs give the same reports. So no rule that reads only the reports can settle V, and the network waits for more validators.
The rule also waits for credits from 1/w of the shortfall, where a rule with knowledge of all locked credits could go on.

**Tests.** `TestBareQuorumSettlesUndeterminedEntry` (10, 20 and 130 validators, also with votes for a rival), `TestBareQuorumSettlesUndeterminedVoid`, `TestFalseLockOfLeaderGetsNoQuorum`,
`TestRivalOfProvisionalEntryIsNeverLocked` and the mutations of R15. `TestBareQuorumSettlesUndeterminedVoidWithLockedCredit` is expected to fail.
