# Check of the retail features

A model that wrote none of the code made this check from the manual, so its verdicts are model-labelled. It used the commands and both SDKs of ad0dcafd on `voltra devnet --archive`:
5 validator processes on loopback, 1,000 test wallets, no faulty validator, and 22 shared cores. The bulk results were compared with the proven balances. No money was lost or paid twice.
[Benchmarks](../docs/reference/benchmarks.md#clients) has the repeated timings, and the times below are single runs.

## What was tried

| Area | Attempt | Result |
|---|---|---|
| Reserves | 100 riders and 6,000 fares on 20 buses. The Go SDK captured half in random order, the command was killed in the rest, and then got all logs | The operator had exactly 60.00 more |
| | 100 fares and 100 holds with completions, signed and verified in TypeScript, captured by the command | 14.00, as expected. A tap had a p99 of 5 ms |
| | A rider with a copied reserve file, on three buses | Two `number_used` and one `unfunded`, after 18 s, and the reserve was denied |
| | The rider and the operator both replace their keys between a tap and its capture | The fares were captured. The old key could not extend the lock, and the new one released the rest |
| Slow link | `payment submit` through TLS at 64 kbit/s and 600 ms, alternately with 583932b | 2.75, 2.74 and 2.76 s with 3 connections. 583932b had 23 connections and no outcome in three runs |
| | Four TypeScript sales on that link | 2.30, 0.78, 0.83 and 0.78 s |
| | `payment send`, `cancel` and `account balance` on it | 3.4, 2.8 and 8.8 s. `payment request` gave up its `last_epoch` after 2 s, and said so |
| | Dropped NAT mappings during `payment wait`; a captive portal | The payment after 3.5 to 3.6 s in three runs; an error that names the portal |
| Refunds | 20 tills each ask for a tenth of one sale | 10 final and 10 declined, in 0.16 s |
| | A sale with a tip, by its request; one sale by its request, payment and receipt; a repeated ID; a daily limit | One sum for each sale. A repeat paid nothing |
| | A printed code with an earlier payment | The new sale reported it as unmatched, and took the next one |
| Back office | `payment send --csv` with 20,000 rows, killed twice, while `statement follow` ran | Exactly 200.00, and 20,000 distinct payments in the stream |
| | Lists and statements of accounts with captures, a release or a replaced key; grants across both SDKs | All verified. A replacement ended the old grant |
| Wallets | The TypeScript wallet with a replaced key behind a `Signer` that fails once; Go's `ExternalKey` for 100 deposits | `signer_failed`, and then one payment. A failed open left no lock |
| Key replacement | The old wallet file with the new key, with pending payments of the old key | It cancelled them, and kept its paid rows and refund sums |
| Terminal page | The existing browser tests | All passed |

The rules for slow links apply only above 64 validators, so this check did not reach them. The target with the proofs of 2,000 validators rests on the [tests in virtual time](slow-links.md#measurements).
Neither did it see a capture after the deadline, or run the scenario `retail`.

## Fixed

| Finding | Fix |
|---|---|
| A fare log with CR line ends, or with two fares in its only line, read as an empty log with exit code 0. A reader would have erased it as a cut line | A line is cut only if it holds no complete value |
| A reserve file or a log as `--journal` got captures appended, which made the reserve file unreadable. A journal as a log gave a lost fare of 0.00 | Each line must have the field of its kind of file |
| `payment refund` panicked on a receipt that was fetched by its ID alone | A usage error |
| A list with an ended grant blamed a gateway that is no archive | Go prefers the archive's failure, and TypeScript names all |
| The manual said to use the new key with every command, which starts a new wallet file. After `--confirm-unpaid`, that would repeat lists and refunds | It says to keep the file |

Later changes fixed [the false losses of a new journal](bugs/kb1100-false-losses.md), and let `payment refund` take the rows of a statement (KB1102).

## Files as people save them

Of 57 variants of a list of payments, none paid a row again: 23 were recognized as paid, and the others got an error with the cause, except one whose path broke the test's own shell command.
Batches, grants and deny lists gave the same result or an error. Fare logs gave the first finding above. `statement verify` rejects a CSV file that was saved again, and says so.

## Programs of 583932b

One script of that release's manual ran with both binaries, and one TypeScript program with both SDKs. The flags and the exported names of both SDKs were compared too. No flag is gone, and a wallet file of that release opened.
The changelog lacked three breaks: an earlier client's lookup by ID fails with the new receipts, a cancelled ranged payment has the reason `cancelled` in the commands too, and `CancelWithKey` has another parameter type.

## Reviews by reading

| Commit | Verdict |
|---|---|
| 32b27722, second exits | No defect. The journal fixes a voucher's amount, and every other completion is reported |
| 1aacf820, references of 32 digits | No defect. A value that a spreadsheet reads as a number no longer takes the hex path |
| 0f48262b, archived payments in a wait | No wrong answer, because the client verifies each candidate. Every wait for an unpaid sale costs an archive one query for each of its ranges |

## Open

- [KB1101](key-replacement.md#a-payment-of-the-old-key): a payment of a replaced key has no prompt refusal.
- A list has whole checkpoints, and TypeScript verifies a payment in 0.3 to 0.9 ms. So its list of the newest 20 took up to 4.9 s after a burst.
