# KB740: one deposit creates accounts without a bound

**Open. Found by** a model in a [review](../state-growth.md#open), and shown by another on real processes.

**Cause.** An account is permanent, and its first deposit can be spent again. A bound therefore needs money that the creator never gets back.

**First attempt, not kept.** Each created account had to keep `min_first_deposit`, and a reserve that amount for each register up to the voucher's ([KB1423](kb1423-captures-create-accounts.md)). Accounts of the genesis were exempt, and so were payments to a key record or to the payer itself.
The rule does not depend on the order of payments, and took 15 lines in the execution and the tracker. Both expected failures passed, and on five validator processes one deposit created 1 account.

Then the commands of dce93572 ran against those validators, with a minimum of 0.01:

| Step | Result |
|---|---|
| A rider opens a reserve of 20.00, and a bus accepts a fare of 20.00 | Both succeed |
| The depot captures it | Refused again and again as `insufficient_funds`, and `unknown` after 50 s. The fare cannot be collected without a top-up |
| A new account gets 5.00, and pays 5.00 | Refused as `insufficient_funds` |

Released wallets, endorsements and releases all count on the whole proven balance, so the rule costs operators their fares. It cannot exempt reserves, because they would then serve as the free accounts.

**Second attempt, undone.** After 2^26 created accounts, a batch could create an account or a register only if an earlier payment had created its *creation record*: an account that nobody can spend from, like a key record.
The fee was thus an ordinary payment, so the execution was unchanged, and released verifiers accepted every statement. Both expected failures passed, with a genesis that had few free accounts.

But one user could end the free accounts for everybody, in 75 minutes at 15,000 payments/s by calculation. A model reviewer then lost fares on real processes, in 2 of 2 runs each:

| After the last free account | Result |
|---|---|
| A rider numbers its vouchers 0, 32, 64, ... | It rides free, or the operator pays 40.00 in records for 20.00 of fares. It is never denied |
| 128 fares lack a record | They hold every slot of `reserve capture`, so no other fare is sent |

An honest rider's registers also cost its operator a record each. Those losses are worse than the growth. The rider would have to pay first, and readers would have to know which numbers it has paid for, which no released endorsement says.
Exempting the registers would leave [KB1423](kb1423-captures-create-accounts.md), and so no bound.

| Rejected by argument | Why |
|---|---|
| A fee that the ledger takes from the payer or the deposit | Released verifiers reject a statement whose payments do not add up to its balances |
| A limit on the count or the rate of new accounts | One user could exhaust it for everybody |
| Deleting empty accounts | Proofs and key records rely on permanent indexes, and exact payments could be replayed |

**Test.** `TestOneDepositCreatesOneAccount` is expected to fail.
