# KB255: a minority of wrong clocks moved the checkpoint time

The network clock has since replaced the fix below; [clocks.md](../clocks.md) has that design. **Still open:** wrong dates while half of the clocks are wrong (`TestClocksOfStoppedValidatorsSupportNoJump`).

## A client that requires a recent floor

This was built in the Go SDK against a replayed checkpoint, and dropped. The floor lags for over a day after any outage, so no checkpoint was current: `TestReserveIsEndorsedAfterAnOutage` failed.
With a lag of a minute, a wallet also no longer noticed a restore from a backup, and reported a lost payment as paid (`TestRepeatedRequestIsPaidOnlyIfTheRestoredLedgerHasIt`, which passes with that lag otherwise).

## A client that probes the position

This was built in the Go SDK too: if only the time of a checkpoint is recent, the client compares its number with the attested position of a probe, as the start of a sale does. It rejected the replay of a client's only gateway, which passed without it.
On five validator processes with right clocks and a floor that lagged by an hour, `account balance` then sent 5 probes, and took 0.80 to 1.19 s instead of 0.06 to 0.07 s, in three runs each on busy cores.

It was not kept, because of its load. The floor lags for over a day after every outage, and in every new network. No batch certificate can answer a probe, so each proven read would then cost a collection of attestations, and above 128 validators a read poll at each attestor.
[Attestations for each checkout](../batch-certificates.md#problem) took 28% of the datagrams at 2,000 validators, and grew in a congestion. A read must fail without its probe, or the liar would withhold that. So an ordinary outage would risk a day of overload and failed reads, to cover a fault beyond the bound for clients without an honest gateway. That load was not measured.

A model reviewer proposed the probe only up to 128 validators. It was built again, and run on five validator processes after a real outage of 25 s. Eight reads of a balance took 0.79 to 1.21 s each, instead of 0.02 to 0.05 s.
So also a small network would pay a second for every proven read, for a day after each restart of all validators. It was not kept.

## Dates and admission

Let most running clocks jump by D at a restart. The validators then have the inputs of a real outage of D, in which the others have missed it. There the checkpoint must get the new time at once, or expired payments could be charged, and its date is right.
So no rule gives right dates, and declines exactly the expired payments, in both runs. Slow clocks mirror that: they equal a run without the outage.

## The first fix

**Found by** a model tester, on five validator processes. **Partly fixed.**

**Symptom.** Two of five clocks were a day ahead for 15 minutes, one right validator was down and another restarted. The checkpoint time moved a day ahead for good, and new payments were refused as expired.
One wrong clock and a lying leader did the same.

**Cause.** The fix of [KB34](kb34-clocks-ahead.md) let a validator report its own clock after 15 minutes, whatever the others showed. The median is over one proposal's reports, of which a minority of all clocks can be most:
four of ten among seven, as at 78884e1, or two of five among the three that [cosigning](../../docs/restarts.md#cosigning) permits.

**Fix.** A report omits a jump that most known clocks lack, and the 15 minutes then start again.

The first version only raised the threshold to half after the 15 minutes. A model reviewer showed four faults of it, each in 2 of 2 runs of real processes:

| Trigger | Cause |
|---|---|
| The minority drifted 10 s ahead before its step | The right clocks were then behind the checkpoint time, and did not count |
| Two of six wrong clocks stopped, of 11 | Only a contradicting reading expired |
| Two right validators of 11 stopped for 12 s, after five clocks had been ahead for 15 minutes | The 15 minutes had elapsed |
| Four of eight running clocks missed a correction, of 10 | A tie held the time back for good, and an expired payment became final. That was a regression |

The second version let every reading expire, and also held the time at a tie among at most a quorum. It passed all those runs, but a second reviewer found two regressions with two of five clocks slow:
after a pause or a cut link of a right validator, an expired payment became final (4 of 4 runs), and the time stayed early. That is worse, so both parts were undone.

A third reviewer found another regression: clocks that had a jump, but trailed by 7 s, counted as lacking it. With two of five clocks slow, the time then stayed early, and an expired payment became final in 10 of 12 runs.
The votes against expired payments had the same fault already. Both now use the median clock if that has a jump too.
A fourth reviewer confirmed that in 10 of 10 runs. It found the last open row, and that valid payments now also stay pending while most clocks are ahead by unequal times, as they did with equal ones.
It also showed an older part of KB34: one cut link can hide that most clocks are right (`TestRightClocksWithoutALinkAdmitNoExpiredPayment`).

| Option | Why not |
|---|---|
| Take a lower clock than the median of a short proposal | One liar could then hold the time back, and stored checkpoints would get other roots |
| No vote for a short proposal whose clocks disagree | One slow clock would prevent cosigning, and four of ten would still move the time |

**Open.**

| Trigger | Why it stays |
|---|---|
| A drift, and after it a step while half of the running clocks have it | A lead of under 5 s is no jump. Comparing smaller leads was not built: a reading's age is uncertain by the path delay |
| Wrong clocks stop while they are the majority | They look like right clocks behind a cut link |
| Half of the running clocks are ahead for 15 minutes, and a validator cosigns or a leader lies | They look like right clocks beside two slow ones and a cut link. 78884e1 needed a fourth report there, and kept the time |
| Such a tie begins just as the median's 15 minutes end | The validator's own clock inherits that delay. Restarting it passed 2 of 2 runs, but a cut link could then keep the time early for longer, which is worse |

**Cost.** While most running clocks have missed an outage, the checkpoint time stays early until they are corrected; it used to follow after 15 minutes if a proposal had enough right clocks.
By a reviewer's calculation, about 41% of 2,000 suffice, because each new sample can restart the delay. A validator whose clock stays ahead renews its leases at every checkpoint.

**Tests.** `replica/clock_minority_test.go`, with one expected failure for each open row, and six mutations of R11.
