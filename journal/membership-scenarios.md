# Checking the promises while the validators change

**Problem.** Changes had run in the simulator and in one test of five processes. The recorder verified only against the genesis, and the lab's liars and partitions named validator indexes, which a change reassigns.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How the recorder follows | The SDK's `trust.Chain`. Its own check of each change | Its own, so that one defect cannot hide another. It shares only the decoders. One further terminal uses the SDK |
| An answer that the previous configuration attests | Count it as attested, which flatters the latency. Ignore it, which hides what a liar can show to an outdated terminal | It is evidence for the safety promises, and the terminal asks again |
| Rivals across a boundary | Start them when a change is scheduled, which an outage can hide. Send them all the time | All the time. Half of the pairs hold their second payment until the next configuration, for at most 8 s, and a boundary without such a pair fails `evidence` |
| The audit after every validator is replaced | Newcomers start from an image, and know no earlier payment | Every fourth newcomer is an archive, which the promise `archive` then checks too |
| Liars | Admitting a liar before one leaves exceeds f | They replace their keys |

The first driver slept through the exemption after a fault. The next boundary then passed unseen, and it waited for a validator that had already left again.
Candidates that become ready in different checkpoints get one change each, so the seven steps have 9 to 12 boundaries.

## Results

These are real processes on a shared machine, with continental delays, 1,472-byte datagrams, a fifth lying and 300 payments/s. The network has 10 to 12 validators.

| Seed | Boundaries | Double spends across each | Worst p99 of a window without a fault | Longest time to a new final payment | Failed promises |
|---|---|---|---|---|---|
| 1 | 9 | 86 to 114 | 1.46 s | 3.3 s | None |
| 2 | 10 | 81 to 108 | 1.70 s | 3.9 s | None |
| 3 | 12 | 78 to 109 | 1.52 s | 7.4 s | None |
| 1, with the change below | 10 | 88 to 112 | 1.62 s | 4.3 s | None |

`membership-large` ran twice on 22 cores at a load average of up to 210, and passed its five boundaries without a safety failure. Both runs failed `latency`, and one `overload`, while validators reported slow disks.
On 32 quiet cores, at e52ce991, which has the change below, it kept every promise. The worst p99 of a window without a fault was 1.91 s, and new payments were final at most 7.0 s after a fault.
The same changes in the simulator, with liars and no other fault, had a worst window of 1.38 s.

## A restart that the quorum needs

One failure of those runs did not come from the machine. After a blocking set was down for 6 s, the first new payment was final 11.8 and 13.3 s after its restart, and `latency` applies again after 10 s.
Restarted validators resume at once if they hear enough followers, but the liars among them deny that they follow. The rest is the wait for 10 s without a certificate, which counted from the validator's own start.

It now also counts from the time at which f+1 repliers had the highest certificate. The checkpoint's own time would need no new field, but one clock that is ahead would then see a stall in a healthy network.
The figures are the p99 of 25 s in the simulator, at 30 payments/s, with a fifth lying and 40% killed for 6 s, for seeds 1 to 3.

| Validators | Before | After |
|---|---|---|
| 20 | 17.1, 16.4, 7.0 s | 9.3, 8.8, 7.0 s |
| 130 | 17.3, 17.0, 16.7 s | 11.5, 10.7, 7.7 s |

**KB1020.** The network still stands for 10 s in all. So if such an outage lasts less than a few seconds, payments are still slow 10 s after the restart. With 10 validators, two liars and two others killed for 0.1 s, the first new payment was final 14.5 s after the restart. [Cosigning beside another follower](bugs/kb213-paced-checkpoints.md) has fixed that run, but not one whose quorum needs two restarted validators.
With three honest validators and one liar killed for 6 s, it took 11.2 s, so a longer outage can have that effect too.
