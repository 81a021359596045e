# Proven balances

**Problem.** The SDKs compared the unsigned answers of several gateways, so the only listed gateway, or two liars of three, chose the balance ([KB13](bugs/kb13-false-balance.md)).

**Invariant.** A balance that is marked as verified is the balance of the certified checkpoint that the result names.

## Options

| Option | Verdict |
|---|---|
| Attested reads | Current, but up to 96 requests and replies between validators for each anonymous query, and honest attestors disagree about a busy account. Not built |
| The archive's proof, from a manifest | It hashes a chunk of accounts and one of keys, 2 MiB for each proof |
| Copy the path of the applied snapshot, and hold the request until that is certified | No memory and no work in a checkpoint, but every read waits up to an epoch, and a stalled network proves nothing. Not built |
| The stored trees with an undo log | Chosen |

A validator holds snapshot a, has a certificate only for a-1, and `Prepare` already writes the inner pages of a+1. So `Prepare` records the hashes that it replaces, for two checkpoints.
They come out sorted, so restoring a path is one binary search for each level.

The opening keys had no stored tree, only one hash for each chunk. The first proof in a chunk now stores its levels from 2 up: 19 kB a chunk, or 23 MB for 40 million accounts. No file format changes.

## Freshness

A certified checkpoint is 4 to 6 s old, and programs read a balance right after a payment.

| Option | Verdict |
|---|---|
| Always return the newest checkpoint | Those programs would get the old balance without an error |
| Always wait for a cutoff after the call | Every read takes about 5 s, and depends on the device's clock |
| The gateway says whether the account has changed since | Chosen. An idle account answers at once. A false "changed" costs at most four epochs. A false "unchanged" gives a true balance of a named checkpoint |

The first version let any gateway end that wait, so a hedge to a liar overruled an honest first gateway. Only the gateway that has made the claim can withdraw it now.

It also took any time in the future as recent. Checkpoint times follow wrong clocks and can decrease again, so a liar could have replayed one such checkpoint for a day. The limit applies in both directions now.

An old checkpoint and an absent account are marked results, not errors. An error would fail every read of a device whose clock is ahead, and every new shop before its first sale.
Absence has no short proof, because keys are in the order of their creation.

## Cost

All figures are from three cores of a heavily loaded machine with SHA extensions. Old and new ran alternately.

| Measurement | Without | With |
|---|---|---|
| `Prepare` of 30,000 payments at 40 million accounts, without and with the undo log (`BenchmarkCheckpoint`) | 30.5, 33.2, 34.6 ms | 40.9, 31.3, 36.9 ms |
| One proof of a random account behind two such checkpoints, with 1 and 40 million accounts (`BenchmarkProveAccount`, one run) | | 10 µs, 19 µs |
| Processor time of a validator for each HTTP/1.1 read, without and with a proof. Five real validators without payments, 2,000 reads/s of one account | 150, 193, 222 µs | 205, 266, 241 µs |
| Body of that response | 54 bytes | 8,097 bytes |

On that network, `voltra account balance` took 40 ms for an idle account, and about 3 s from a payment of the account (one run each).

## Replaced tests

The tests of medians and confirmations in `client/account_test.go` and `client.test.js` asserted how many gateways outvote a liar. Their replacements require the true balance beside any number of liars, and an error with liars alone.
The TypeScript tests of transport faults call `getUnverifiedAccount`, which sends the request that they tested. The ledger's test-only prover became `State.ProveAccount`, and is still compared with `Manifest.ProveAccount`.
