# KB26: small balances starve under a surge of richer payers (partly fixed)

**Found by** a model, in a review of the design. [Late refusals](kb26-cancellation-waits.md) have their own entry.

**Cause.** Gateways admitted, and batchers packed, in strict order of priority.

**Fix** (`gateway/small_balances.go`). A sixteenth of a gateway's limit is a reserve for low priorities. A sixteenth of a full batch goes to the oldest payments that it would omit.
Both take only a payer's next payment, after at most one other since the applied checkpoint, so frequent payers cannot use them.

Five validator processes on 2 cores had lanes for 400 payments/s, which 50 rich payers kept full. 30 small payers repeated their payment after 1 s. One run each:

| Version | Median | Not final after 8 s | Final per second of the rich |
|---|---|---|---|
| Before | 3.1 s | 4 | 345 |
| With the reserve | 0.2 s, and at most 0.7 s | 0 | 356 |
| The same, and 100 accounts of 0.02 pay each second | 1.9 s | 2 | 331 |

**Open.** Many small accounts fill the reserve, as the last row shows. Ordering it by balance would only raise their balances. Payments are free, so an attacker can hold
any number of accounts that look like the victim's, and no rule on balances or history tells them apart. If k such accounts offer a payment and the lanes carry c in 2 s, any rule therefore
serves one of them with a probability of at most c/k, and that one can be the victim. A fix needs a fee or an identity. [KB186](kb186-reserve-of-small-batches.md) was a defect of the reserve itself.

**Cost.** Splitting a balance now gains up to a sixteenth of the lanes. At a gateway whose limit is below 16, the reserve is one payment.

**Tests.** `TestSmallBalanceIsAdmittedDuringASurgeOfRicherPayers`, and `small_balances_test.go`, in which `TestManySmallAccountsCannotFillTheReserve` is expected to fail.
