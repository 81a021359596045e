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

## Later runs

The whole list has not run again. These are all later results.

| Commit | Machine | Scenarios | Result |
|---|---|---|---|
| 71288239, and a commit before it | 10 cores | `random`, `liars-and-disks`, `membership` | Passed |
| About 28f7c1a7 | 10 cores | `membership-large` | Starved: the p99 was 4 to 28 s from the first window, and it reached no boundary. No safety promise failed |
| 28f7c1a7 | 10 cores, load average 190 | `pause-leaders`, `sales` | Passed |
| | | `retail`, `rolling-upgrade` | Failed `latency` in the same 45 s, in which the validators logged syncs of 200 to 627 ms on the shared disk |
| | | `saturation-5`, `sustained-processors` | Failed: the first with 550 MiB, and the second on goodput, with a sender that missed its own rate |
| 00a40ee3 | 10 cores, load average 40 to 90 | 24 scenarios with kills, pauses, erased disks, cuts, liars and archives, among them `retail`, `rolling-upgrade` and `membership` | Passed |
| e52ce991 | 32 quiet cores | `membership-large`, `handover-large`, `large-liars`, `large-outages` | Passed |
| | | `saturation-5`, `sustained-processors` | Failed only on memory |
| 55a13bf0 | 10 cores | `kill-leaders`, `pause-leaders`, `liars` | Passed |

### Memory in a surge

At e52ce991, saturated validators answer every request, and keep their goodput. But they reach 605 and 585 MiB, against the scenarios' limit of 512 MiB (KB960). At d20519fb they reached 320 to 393 MiB.
The HTTP/2 server was replaced between the two. No profile was taken, so that is only the suspected cause.

It is no leak: with `--spam-time 3m` the peak was 559 MiB, and the memory fell again. That run also failed `progress`.
Four of its first 13 windows had 79 to 88% of the capacity, at a load average of 17 to 60. The last five had 28 to 70%, while the load average rose to 120.

### A second recorder

A recorder that shares no checker with the lab ran random kills, power losses, pauses, cuts and erased or damaged disks. It found no violation.

| Commit | Validators | Exchanges |
|---|---|---|
| 32888cc4 | 5, with restores and vouches | 327,208 |
| 84769eac | 10, with liars | 381,475 |
| db38de6f | 10, with liars | 602,201, of 56,475 payments and voids |
| 55a13bf0 | 10, with liars | 410,276, of 35,675 payments and voids |

### Data of the last release

Five validators of the released program were stopped at 500 payments/s, once by SIGKILL and once by SIGTERM, and db38de6f started on their directories. All voted after 1 s, and both records passed.
Old receipts verified, old wallet files paid, a repeated request stayed paid, a refusal stayed, and the released client still paid.
