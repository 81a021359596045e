# KB2021: the key commands and `reserve open` cannot be repeated after a restore

**Found** by a model as a tester. A restore lost the record of `account rotate-key`. Each repeat sent nothing and waited for that record, while the old key kept paying. A first `reserve open` waited for its lost account in the same way.

**Cause.** The wallet file had the payment as final, and the reserve file had the account and its lock as proven. Neither was compared with the ledger.

**Fix. Invariant: only a certificate withdraws what a file has verified.** A claimed absence would let a gateway cause a second payment.

- The key commands use the comparison of [KB2022](kb2022-repeat-after-a-restore.md), and then treat a lost payment as pending.
- `open` reads the reserve anew if a certified header of the file's checkpoint has another cutoff, if a recent one has a lower number and a later cutoff, or if the register proves an earlier deadline. It keeps its vouchers and their numbers.

**Failed attempt.** Recognizing an own lock by the expiries of the vouchers locked out a rider who had topped up before the first fare.

**Cost.** Up to three more reads in each repeated `open`.

**Limit.** The file owns a surviving earlier lock only if that is among its last 32, which it now stores, because another file can have locked the reserve since. Otherwise it waits for the deadline.
If the whole reserve is lost and no gateway has the header of the file's checkpoint any more, `open` needs a new file.

**Tests.** `TestKeyIsReplacedAgainAfterARestore`, `TestReserveOpensAgainAfterARestore` and `restore.test.js`.
