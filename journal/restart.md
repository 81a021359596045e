# Restart (R13)

Code: `internal/replica/restart.go`. All runs are of the simulator, continental, 10 payments/s, with
`voltra-lab simulate --random-faults N --seeds M`. A wait for `voltra node vouch` is by design only if fewer than a quorum of
honest validators have a current disk. A failure to converge prints that count.

## The reply count of the stale test

**Problem.** The design asked for min(quorum, n-f-1) replies from other validators that are not stale. The simulator found
that five current disks of seven deadlocked in that test, in 1% of 500 seeds: the five are a quorum, but each has only four others.

**First change.** After 10 s the test settles for n - quorum + f + 1 replies. The review confirmed the argument. A certificate
has quorum - f - 1 honest signers besides the validator, so at most n - quorum + f others are not such signers. An honest
signer of certificate m has applied m-1.

**It was half a fix.** That count is quorum - 1 only if n+f is even. For n = 6, 8, 11 and 13 it is the quorum, as before. At
n = 6, 5 of 300 seeds with 6 faults did not converge.

| Option | Result |
|---|---|
| quorum - 1 replies at every n | Unsound. At n = 6, the replies of one liar and two lagging non-signers pass an erased disk, and those four are a quorum |
| Count stale replies | Unsound. A disk that is stale by damage may know nothing |
| Let a stale validator that has caught up claim to be current | Not built. Each such validator can be one more certificate behind the one that it learned from, without limit |
| **Count informed replies** | Chosen. All 5 seeds converge |

A stale validator is *informed* once it has had the stale test's replies from validators that are not stale. If it signed
certificate m before its start, then m-1 existed, so its number is at least m-2. Informed replies count only after 10 s, only
beside quorum - 1 current ones, and never inform others. Whenever a quorum of current disks exists, every stale validator that
runs becomes informed. The cost: on this path a disk can be three checkpoints old and pass, instead of two.

At least one stale validator must be running. If all the others are down, a bare quorum at such an n still waits. No rule can
avoid that: its replies are those of the unsound case in the first row.

## The normal path at n = 5

A quorum of other validators is all four, so one liar that says "not voting" kept a stale validator out for ever, while
checkpoints went on. This came from reading; no lying mode does it. A stale disk now needs min(quorum, n-f-1) voting replies,
which the same intersection argument covers. Current disks keep the quorum, since they have the stalled path.

## What the stale test does not promise

The design said that a disk rolled back by *less than two* checkpoints can pass. It is *up to two*: the honest signer can be one
behind, and the test allows one more. Also, an erased validator answers with 0 until its own test ends, so it counts toward f in
the tests of others. docs/safety.md states both.

## Sweeps

| Code | Validators | Faults per run | Modes | Runs | Safety violations | No convergence |
|---|---|---|---|---|---|---|
| Before these changes | 5, 6, 7, 10, 15 | 4 to 6 in 10 s | none; six lying modes with both splits | 2,520 | 0 | 11, not classified |
| After | 5 to 15 | 6 to 8 in 10 s | none, silent; six lying modes with both splits | 7,640 | 0 | 9, all without a quorum of current disks |
| After | 5, 6, 8, 11, 13 | 10 in 20 s, 16 in 30 s | none; five lying modes with both splits | 1,800 | 1 reported, false | 14, all at n = 5 without a quorum of current disks |

Runs have 10 to 30% double spends. No run with liars failed to converge.

The reported violation (n = 8, seed 800056) was a fault of the checker. With slow disks, all eight validators crashed between
storing checkpoint 5 and committing it. The checker learned checkpoints only from outputs, missed that one, and took its payments
for lost. It now reads such a checkpoint from the disk, and the same run has no violation.
`TestCrashBetweenStoringAndCommittingACheckpoint` covers it.

## Freshness needs confirmations

**Problem.** On real processes, `partition-outbound` failed `freshness` with 36 stale reads. The logs show validator 3 ready at checkpoint 4 or below until
the cut ended, while the network reached 11. The suspect was the catch-up change 46904d4, but the hole was in the rule. Contact was any recent
certificate, or any statuses from most of the sample. This validator heard every status, could not pull what it had missed, and
ignored the higher numbers because no certificate backed them. A unit test found a second hole: one peer that sends an old
certificate every 3 s keeps a cut-off validator ready.

| Option | Verdict |
|---|---|
| 503 on any higher claim | One liar takes every validator out of service |
| 503 when more of the sample than liars can fill claims a higher number | Closes the first hole only |
| Keep a recent certificate as an alternative | That is the second hole |
| **Require statuses that are at most one checkpoint ahead, from most of the sample, in the last 3.5 s** | Chosen. A lie then counts as silence |

A signer of certificate m has applied m-1. So if the confirming validators include an honest signer of every certificate, none was more than two
ahead. Where the sample is the whole network, the required count of n - quorum + f + 1 ensures that. The API used to keep a readiness for 4 s without a
tick, on top of the replica's timeout; it now ends at the same time as the confirmations.

**Limits.** In a sampled network the count is over half of the sample, not 60%, which would take half of the validators out of service when 39% are
missing. So liars together with validators that are cut off with this one can keep it ready if they fill half of its sample. At 39% missing, about
0.1% of the validators hear too few and answer 503 (estimate). Statuses carry no time, so the 5 s assume a network delay below 0.5 s.

One invalid lease proof used to make a validator ignore that peer's leases until its own restart. The lab's flooders send such proofs, so they would
never have been ready again after a flood. The mark now ends after eight checkpoints. While they flood, many of them answer 503.

The scripted restart tests had no statuses and relied on a second of readiness after the start of voting. They now send statuses before each check.
`partition-outbound`, `partition-inbound`, `partition-even`, `partition-largest-minority` and `pause-fifth` then passed, in one run each.

## Freshness in a sampled network

**Problem.** The limit above was a wrong answer: 39% cut off and a fifth that lies fill 59% of a sample, which passed for contact.

| Option | Verdict |
|---|---|
| Alpha of the sample | Takes everyone out of service from 23% missing, and 0.1 to 0.3% of the minority still pass |
| Or a recent certificate, by its time | Needs a right clock. With wrong clocks everywhere nobody would become ready. A monotonic estimate of the network's time fails for a validator that restarts inside the minority |
| Or a certificate with the validator's own vote | The leader takes the first 60% of the votes, so distant validators are never in one |
| Always ask everyone | Sound, but 2,700 more datagrams a second at 2,000 validators |
| **Alpha of the sample that are confirmed themselves, and otherwise ask everyone** | Chosen. One bit in a status. The poll runs only when so many are missing that the statuses have shrunk by as much |

The poll also starts the recursion, at the genesis and after a pause of the whole network. `TestLiarsCannotKeepCutOffMinorityReadyInSampledNetwork` fails with the old rule.

`TestConfirmedSampleNeedsNoPoll` failed in its first form, in which a fifth could receive but not send, and now crashes that fifth instead. The expectation was wrong: validators that nobody hears
lose their confirmations and must poll. In that setup with 150 validators, they send 440 requests in 100 ticks and the others none.

## Long downtimes

[disk-identity.md](disk-identity.md) tells them from old disks.
