# An independent check of wire version 9

All tests and judgements here are model-labelled, by a model that wrote none of the product. They are single runs of real processes on a shared machine with 32 cores.

## All scenarios at d20519fb

`voltra-lab promises --long --parallel 7` ran once, beside builds, at a load average of 30 to 90. 53 of 57 scenarios passed, and no safety promise failed.

| Scenario | Failure | Cause |
|---|---|---|
| `pause-leaders` | `overload`: the p99 of status 429 was 2.8 s | The product. 25 ms after SIGCONT, two validators answered the 58 requests of their pauses with 429. 90a4f631 had removed the rule that a pause is no overload |
| `saturation-5` | `overload`: 39,517 of 519,771 payments had no answer | Not only the machine. On 10 otherwise unused cores, 29,416 had none. The recorder had only 8 of those |
| `sustained-processors` | 75% of the capacity in the first window, against 90% | Mostly the machine. On those cores it had 89.7%, and so failed too |
| `archive-small-cap` | `progress`: one repeat had no outcome | The recorder. Its 26 random draws missed both archives, and only those can answer (KB12). A repeat now prefers the gateways that it has not tried. No limit changed |

## Missing receipts after a soak

A run of 30 minutes at 15,000 payments/s with an archive reported 23 final payments that no snapshot held. **The audit was wrong, and the product kept its documented retention.**
A validator keeps headers for longer than its index keeps payments, and the audit took a header as proof that the payment must be known. It also asked only 4 of the 5 validators for a receipt, and so missed the archive for every fifth.

The data of that run was gone. The reproduction has an index of 1/1024 of the size, 5 validators, an archive and 25 s at 1,000 payments/s:

| Audit | Violations | Receipts verified |
|---|---|---|
| Before | 73 | 421 of 494 |
| It sums the payment counts of the headers, and asks the archive beyond the documented retention | 0 | 494 |
| The same, without an archive | 0 | 126 |

Within the retention the audit is unchanged. Beyond it, a payment or receipt that the archive lacks is now always a violation.
