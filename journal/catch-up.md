# Catch-up from the log

Code: `providers.go`, `download.go` and `serve.go` in `internal/replica`. The rules are in [storage.md](../docs/reference/storage.md#catch-up-from-the-log).
Each figure is one deterministic run, of a unit test in virtual time or of the simulator. None is from real processes at 2,000 validators.

## Large bundles never arrived

**Problem.** After the overload at full size, a few validators stayed at the two largest checkpoints for one to two minutes.
The guess was that a requester drops an answer once it has asked 16 other peers.

**That was half of it.** The requester also asked another peer every 0.7 s for each of up to eight bundles, and every peer sent a whole copy.
On a slow link the copies share the rate, so each request delays all earlier ones. With answers that never expire, the progress of the
first copy would still grow only with the logarithm of the time.

The simulator cannot show this: its streams do not use the uplink, and it has no downlink. `TestLargeBundlesArriveOverACongestedLink`
divides 1 MiB/s among the open transfers, with two bundles of 6 MiB that need 12 s. That it is the cause of the real incident is an
inference, since that run kept no record of the transfers.

| Option | Result |
|---|---|
| Before | Not done after 60 s |
| Only accept late answers | Not run; see above |
| Double the timeout after each request | Not run. It cannot tell a slow link from a silent peer, so three silent peers cost 4.9 s, and a 20 s transfer still takes about 120 s (arithmetic) |
| Send bundles in chunks, and time out on progress | Not built. A liar can send slowly, so it needs the same overall timeout as a notice, and also reassembly for each source |
| **A notice before the bundle; repeat only the lowest bundle; accept late answers** | 15.5 s, with 3 copies of the two bundles |

A second loss: an answer that arrived during the verification of another was dropped, also if the other was corrupt. Each is verified now.

## What liars can download

**Problem.** In the real `mixed` run each honest validator uploaded 0.32 MB/s of bundles and up to 0.10 MB/s of certificates. Liars that
knew their five providers per checkpoint could draw five copies of the log each.

A liar can act exactly like a validator that is behind. One that may download the log as fast as it grows costs each honest validator
400/2,000 of 1.5 MB/s, which is 0.3 MB/s. A lower quota would leave an honest validator that has used its burst behind for ever.

| Option | Verdict |
|---|---|
| One total limit on the old providers | Not run. Liars use it up on every validator, and a provider sees a peer once in 400 checkpoints, too rarely to tell them apart |
| Refuse the newest checkpoint to all but providers | Rejected. It stops the lab's flooder, which asks for that one, and no liar that asks for another |
| Erasure-coded parts from many peers | Not built. No certified hash covers a part, so a corrupt one cannot be attributed |
| Fixed providers only | Rejected. 12 liars could keep one validator behind for ever |
| **12 fixed providers with a quota for each peer, and 8 backups that change with each certificate** | Chosen |

| Upload of one validator of 2,000 | Before | After |
|---|---|---|
| Unit test: 400 liars ask it for a 3 MiB bundle every 2 s; minutes 2 to 6. Three of its 12 quotas are theirs, where the mean is 2.4 | 1.70 MB/s | 0.44 MB/s |
| Simulator, `mixed`: bundles | 297 KB/s | 4.8 KB/s |
| The same: certificates | 113 KB/s | 53 KB/s |
| The same: all traffic, and p99 | 2.70 MB/s, 510 ms | 2.35 MB/s, 511 ms |

The simulation is `voltra-lab simulate --validators 2000 --wallets 100000 --rate 1000 --seconds 8 --warm-up 3s --timeout 10s --datagram-bytes 4400
--defer-statuses --seed 4 --faulty mixed`. Its bundles have about 0.2 MB, so expect over ten times the 4.8 KB/s at peak load. The lab's flooder asks
random peers. The first row is the figure for liars that know the rules.

The quota also replaced the mark of the highest checkpoint served, which had sent a peer that was erased twice to the slow queue. Providers are probed
before they are asked: with 8 of 12 down, a validator of 40 applies ten checkpoints within 1.5 s. Before, 8 of the 40 down took 2.1 s.

**A failure on the way.** Requests from peers whose backup a validator is not were at first dropped without a charge. Once checkpoints stalled, every flooder
looked like a first requester, and `TestFloodOfBundleRequestsLeavesCapacityForAValidatorThatCatchesUp` failed. They are charged now.

With all 12 providers withholding, four checkpoints took 34.5 s, because each bundle tried all of them first. Asking a backup half of the time once all
providers have had a timeout made it 17.6 s.

## The notice made catch-up slower under liars

The lab's liars send the notice and then withhold the bundle. The first timeout assumed 1 MiB/s, so one validator stayed at one checkpoint
for 11.5 s, which fits two such providers in a row. The timeout now uses half the rate of the last download, if that is more.

| 300 simulated validators, a fifth flooding, 10% cut off for 12 s, 1% erased | Convergence after the faults | Bundle upload |
|---|---|---|
| Five providers per checkpoint | 10.5 s | 1.25 MB/s |
| Fixed providers, timeout at 1 MiB/s | 14.9 s | 0.44 MB/s |
| Also the measured rate | 5.0 s | 0.44 MB/s |

The flags were `--validators 300 --faulty flood --wallets 1000 --rate 1 --seconds 14 --warm-up 2s --timeout 10s --datagram-bytes 4400 --defer-statuses --seed 1
--fault partition,at=1s,for=12s,targets=10% --fault erase,at=12s,for=1s,targets=1%`. Later changes elsewhere make this seed's bundles far smaller. Seeds 2 and 3 did not finish in 200 s of wall time.

## Open

- The quota starts full: a liar can draw 48 MiB once from each of its providers.
- Liars that hold leases can still draw 134 KB/s of certificates.
- Images (8 MiB/s) and the parts of the open checkpoint (4 MiB/s) are served to any peer at rates that do not shrink with the validator count.
  The lab's `flood` mode requests neither.
- A simulation of 2,000 validators with a flood, a partition and erased disks did not finish in its 6 minutes.
