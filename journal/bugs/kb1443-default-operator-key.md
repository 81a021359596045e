# KB1443: by default the online key controls its seat

**Found** by a model reviewer. **Fixed for the seats of new networks.** In the genesis a seat's operator key is its voting key, so one leak took the seat unless `set-operator-key` had run. A thief can likewise name an account's first recovery key.

**Fix.** `node init` also creates `seat.key`, and writes its address into the configuration. The validator hands its seat to that key once it votes, by the rules of wire version 9. It never reads that file, and under systemd it cannot.
While the file is beside the voting key, the commands sign with it in place of that key, and warn. So the earlier procedures still work, but a copy of the voting key controls nothing.

**Prototype, not kept.** An optional operator key in the genesis would also cover the time before the first checkpoints. With it, the governance state rejected an operation of the voting key.
But a genesis without that field had the same network ID and accepted the operation, so validators with the two copies would disagree about checkpoints. An ID that covers the keys could be verified by no released Go SDK.

**Cost.** An operator who loses `seat.key` must be expelled and admitted again. A new network's first checkpoints have one operation for each seat.

**Accounts are open.** Before its first recovery record, an account has one secret, and the thief has all that the owner has. Any rule by which the owner can name a recovery key, with or without a delay, lets the thief do so first.
A veto by that secret lets the thief block the owner for ever instead, and meanwhile spend each credit. Only a second secret that is recorded before the leak differs, and that is `set-recovery-key`. It needs a funded account, so `key create` cannot run it.

**Attempt for accounts, not kept.** The address committed to a recovery account R: the signing seed was the hash of R and a secret salt, and R could name itself the recovery account by a payment with that salt as its reference. That needs no new key file, signature scheme or message.
Among five replicas, the owner then took the account back from a thief who had named the first recovery key, with its balance. But the salt makes the signing key public, several epochs before the replacement takes effect. In a second run, an observer of that payment spent the whole balance.
So each recovery of a key that was only lost would offer the account to the gateway and to every validator, which is a worse loss.

| Rejected by argument | Why |
|---|---|
| The address is P + H(P, R)G | It reveals no signing key, and would work for new keys. But its secret is a scalar without a seed, which WebCrypto cannot import, so the TypeScript SDK could not sign. No payment has room for P. A prototype of the keys alone gave valid Ed25519 signatures, and only R opened the commitment. Its scalar, used as a seed, gave another address |
| The wallet names a recovery key at its first funded use | It spends two deposits unasked, so a released program that pays its whole first deposit fails. The new key would lie beside the signing key, and leak with it. Before that use, the thief still comes first |

No default helps an existing account, or a genesis seat before its first checkpoints.

**Found in review** of the first version: an operation before the validator's first vote cancelled the change, which needed a counter of 0, and the manual's rule for backups omitted `seat.key`. Both are fixed.

**Tests.** `TestVotingKeyDoesNotControlItsSeatByDefault`, on a real process. `TestVotingKeyDoesNotControlItsSeatInTheGenesis` is expected to fail.
