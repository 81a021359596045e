# KB1443: by default the online key controls its seat

**Found** by a model reviewer. **Fixed for the seats of new networks.** In the genesis a seat's operator key is its voting key, so one leak took the seat unless `set-operator-key` had run. A thief can likewise name an account's first recovery key.

**Fix.** `node init` also creates `seat.key`, and writes its address into the configuration. The validator hands its seat to that key once it votes, by the rules of wire version 9. It never reads that file, and under systemd it cannot.
While the file is beside the voting key, the commands sign with it in place of that key, and warn. So the earlier procedures still work, but a copy of the voting key controls nothing.

**Rejected by argument.** Operator keys in the genesis would also cover the time before the first checkpoints. But the network ID would have to cover them, which no released Go SDK could verify.

**Cost.** An operator who loses `seat.key` must be expelled and admitted again. A new network's first checkpoints have one operation for each seat.

**Accounts are open.** Before its first recovery record, an account has one secret, and the thief has all that the owner has. Any rule by which the owner can name a recovery key, with or without a delay, lets the thief do so first.
A veto by that secret lets the thief block the owner for ever instead, and meanwhile spend each credit. Only a second secret that is recorded before the leak differs, and that is `set-recovery-key`. It needs a funded account, so `key create` cannot run it.

**Left to try for accounts,** from a review. A wallet can name a recovery key at its first funded use, for one minimum deposit. Or the address commits to that key, as A = P + H(P, R)G, which needs a new key file and a ledger rule. Neither was built.

**Found in review** of the first version: an operation before the validator's first vote cancelled the change, which needed a counter of 0, and the manual's rule for backups omitted `seat.key`. Both are fixed.

**Tests.** `TestVotingKeyDoesNotControlItsSeatByDefault`, on a real process. `TestVotingKeyDoesNotControlItsSeatInTheGenesis` is expected to fail.
