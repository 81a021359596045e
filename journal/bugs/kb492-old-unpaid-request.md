# KB492: an old unpaid purchase has no refusal

**Narrowed. Found by** a model, in a review of [settled requests](../settled-requests.md).

**Cause.** 32 epochs after its last one, only a complete history shows that a request is unpaid. An archive knew it, but had no proof for the attestors.

**Fix.** It sends them the [spend proofs](kb12-late-rival.md) of the coins that the payer has spent while the request was payable, and of one coin on each side. Checkpoints apply coins in order, so nothing else can have paid it.
A payer without any payment needs no proof. No message changes, and clients of every release verify the attestations.

**Cost.** Up to 16 proofs for one request, within the existing budgets. With 2,000 validators, each takes 3 s of the archive's budget by calculation.

**Open.**

| Trigger | Why it stays |
|---|---|
| No gateway has those payments | The accounts are the same whether the payer has paid this request, or another with its payee and amount. Only the lost checkpoints differ, so no fix is possible |
| The payer has made over 14 payments in those epochs | The proofs would exceed the attestors' budgets. In a model reviewer's unit test with the proofs of 2,000 validators, an attestor admitted only the first 5 of a burst, which cover 3 payments. A proof with one certificate for many payments needs a new message, and is not built |
| The archive lacks the payer's previous payment, or its signers [have left](kb710-spend-proof-after-a-change.md) | A proof of the account before the first payable epoch would replace it. That needs a new message too |

**Tests.** On five validator processes, `TestArchiveProvesThatAnOldPurchaseIsUnpaid`, which ended with exit code 4 before. `TestOnlyAllSpendsOfThePayableEpochsProveARequestUnpaid` and `TestOldPurchaseOfAPayerWithoutPaymentsIsRefusedWithAnIncompleteHistory`.
`TestOldUnpaidPurchaseIsRefusedWithAnIncompleteHistory` is expected to fail, and its payer now has a payment.
