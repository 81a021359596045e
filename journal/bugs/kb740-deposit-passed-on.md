# KB740: one deposit creates accounts without a bound

**Fixed from wire version 10 on. Found by** a model in a [review](../state-growth.md#open), and shown by another on real processes.

**Cause.** An account is permanent, and its first deposit can be spent again. A bound therefore needs money that the creator never gets back.

**Fix** (R27). After 2^26 created accounts, a batch can create an account or a register only if an earlier payment has created its *creation record*: an account that nobody can spend from, like a key record.
The fee is thus an ordinary payment. The execution is unchanged, balances and reserves stay spendable in full, and released verifiers accept every statement. A payment without its record is unpayable, so the SDKs get its refusal as for too small a deposit.

**Cost.** Accounts stay free up to that count, because no released program pays a record by itself. So one user can still make every validator store 4 GiB, and end the free accounts for everybody: in 75 minutes at 15,000 payments/s, by calculation.
From then on, each new account costs one deposit, two accounts of memory and a second payment. An operator pays one deposit for each 32 voucher numbers of a reserve's first term, and loses the fares if it does not before their deadline.
`free_account_count` in the genesis sets the count. No motion changes it.

**First attempt, not kept.** Each created account had to keep `min_first_deposit`, and a reserve that amount for each register up to the voucher's ([KB1423](kb1423-captures-create-accounts.md)). Accounts of the genesis were exempt, and so were payments to a key record or to the payer itself.
The rule does not depend on the order of payments, and took 15 lines in the execution and the tracker. Both expected failures passed, and on five validator processes one deposit created 1 account.

Then the commands of dce93572 ran against those validators, with a minimum of 0.01:

| Step | Result |
|---|---|
| A rider opens a reserve of 20.00, and a bus accepts a fare of 20.00 | Both succeed |
| The depot captures it | Refused again and again as `insufficient_funds`, and `unknown` after 50 s. The fare cannot be collected without a top-up |
| A new account gets 5.00, and pays 5.00 | Refused as `insufficient_funds` |

Released wallets, endorsements and releases all count on the whole proven balance, so the rule costs operators their fares. It cannot exempt reserves, because they would then serve as the free accounts.

| Rejected by argument | Why |
|---|---|
| A fee that the ledger takes from the payer or the deposit | Released verifiers reject a statement whose payments do not add up to its balances |
| A limit on the count or the rate of new accounts | One user could exhaust it for everybody |
| Deleting empty accounts | Proofs and key records rely on permanent indexes, and exact payments could be replayed |

**Tests.** `TestOneDepositCreatesOneAccount` was the expected failure, and now has a genesis with one free account. The others are in `replica/account_growth_test.go` and the files `creation_test.go`,
`TestAccountNeedsACreationRecordFromTheBoundaryOfWireVersion10On`, and on five validator processes `TestCommandsNameTheCreationRecordsOfANetworkWithoutFreeAccounts`.
