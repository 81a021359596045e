# The wallet: retries, declines and abandoned sales

[The state machine](wallet-state-machine.md) has replaced the implementation that this entry describes.

## Problems

| Symptom | Cause |
|---|---|
| `Send` paid the same payee, amount and reference again after 131 s | References lived in memory and in the log, for one minute after the expiry |
| A payment was declined, the payer topped up, and the next purchase charged it | A decline has no proof and is revocable, yet two of them were an outcome. The wallet submitted every earlier payment |
| One signed payment that no shop submitted blocked the later ones until it expired | Nothing could spend its coin without paying |
| Two lying gateways made a terminal give up a valid payment | The same two declines |

## References for 31 days

| Option | Result |
|---|---|
| Raise the retention only | Not built. Every open reads the whole log, and the map was capped at 2^21 sales: 17 minutes at 2,000 payments/s |
| Pebble | Not built. It would add a directory, background goroutines and many dependencies to every program that uses the SDK |
| bbolt, written in batches when the log is compacted | Chosen. A payment still costs one shared fsync, and a wallet with under about 2,000 payments has no index |

`go test ./internal/walletlog -bench Rewrite -benchtime 250x` grew an index to 512,000 sales on a shared, busy 32-core machine (one run):
612 bytes of disk per sale, 16 MiB of heap at the end, and 82 ms for each batch of 2,048. The batch holds the wallet's mutex, so a payer with 2,000
payments/s stalls for about that long once a second. Moving it off the mutex is not done.

Three other ways to pay twice turned up:

- `Discard` recorded the payment as refused, which forgot its reference although it could be final. It has its own state now.
- A retry resubmitted the final payment, which validators forget long before 31 days. The wallet answers from its record.
- A lost index would look like an empty one, and a clock that jumps ahead would prune it. The log names the index's generation, and pruning needs the gateways' clocks to agree.

## After a decline

The client sends the void only to a gateway that has declined, inside the same failover request. Switching all requests to the void after the
first decline would save the other gateways' hold of 1 s, but a liar could then put a void in front of honest gateways that have not yet seen a top-up.

The wallet has the key and could send a `payer` void, which no top-up can block. It does not: a gateway that forges a decline would get the means to
cancel a funded payment. `TestForgedDeclinesDoNotCancelAFundedPayment` has liars that pass on every void. The rule of two declines, its demotion
rule and `MarkSentBefore` are deleted.

## An abandoned sale and a series look the same

After `Sign(A)` and `Sign(B)`, either A's shop has given up and B must not wait, or both shops will submit. The wallet sees the same calls.

| Option | Why not |
|---|---|
| Submit A, as before | Charges for a sale that failed |
| Always cancel A, or sign B as its rival | No series |
| Always keep A | B is blocked until A expires |
| Let the holder of B void the earlier coin | A faulty validator could then cancel any pipelined payment |
| Attach the payer's void of A to B, for B's shop to send if B is stuck | Serves both cases, but changes the document that shops parse and shows A to B's shop. Not built: a shop that posts the file unchanged hands the void to a validator, and released shops reject the extra field |
| Let B apply before A | Without an order, two validators could each finalize one of two payments that together overdraw the account |
| The wallet watches B, and cancels A once B is stuck | A command or an offline phone is gone by then, and it breaks a series whose shops submit out of order |
| Cancel A unless the previous `Sign` was under 5 s ago | Chosen at first, and [replaced](bugs/kb10-abandoned-sale.md) by `KeepSigned` |

The 5 s run from the latest `Sign`, so a long series survives. A customer who retries after a till's timeout of 5 s is past them.
The costs: a purchase signed within 5 s of an abandoned one is unknown until the next purchase, and a slow series needs `KeepSigned`.

No choice serves both. After `Sign(A)`, `Sign(B)` and the submission of B, an abandoned sale needs an outcome of B within 5 s, and a series needs both to be final
if A is submitted after that. The gateway now reports the gap after 500 ms, so that B's till knows the cause. `payment submit` used to read the account after its timeout for that.

A payment that the wallet itself sent with an unknown outcome is still resubmitted. Cancelling it would silently drop the payments of programs that follow the manual.

A wrong first version reset the wallet's count of coins lost to conflicts at any other failure. An expiry that was verified after a cancellation then
made the next purchase sign the cancelled coin. Only the failure of a payment that was signed on that count resets it now.

## Contested payments

A submission is held until its outcome, so the client polls the lookup every 100 ms, at most 20 times a second, and only if the callback is set.
An early answer to the submission would need no polling, but changes what `wait_ms` means for released clients.

## Measured

`voltra-lab promises --scenario sales`, one run of real processes on a shared 32-core machine: 10 validators on the continental geography, 300 payments/s of other load,
and 10 payers, through phases with no fault, 2 `mixed` liars and 2 validators down. The slowest of 120 requested refusals took 4.5 s, for a payer that lists the liars first; the other payers' slowest took 2.1 to 2.9 s.
The slowest of 150 next purchases took 2.4 s, including 1 s that `Send` leaves to the shop.
