# KB1100: a depot with another journal reported captured fares as lost

**Found** by a model's [check of the retail features](../check-of-retail.md).

**Cause.** A register shows that a number is used, but not by which voucher. The depot concluded "by another one" from the absence of a capture in its journal, so a new or second journal put honest riders on the deny list.

**Invariant: a loss needs proof that the voucher is not captured, and the deny list needs proof that no honest wallet has signed those vouchers.** The two are separate fields of a result, because either can hold without the other.

| What the depot has | Result | Deny list |
|---|---|---|
| A final capture of this voucher, from its journal or proven by a gateway | `captured_earlier` | No |
| A final capture of another voucher with that number | `number_used` | Yes |
| A used number, and no capture | `unattributed` | Only with two signed vouchers for it, or a later expiry in the register before this one has passed |
| An unused number, and a balance below the fare | `unfunded` | Only before the deadline |

Reading the code for the same assumption gave three more false reports, all with a second journal:

- The register was read before the balance. Another depot's capture between the two made an honest fare `unfunded`. The order is now the reverse, and both are at least of the refusal's epoch, which the journal keeps.
- A captured fare whose register the next term had reused was `expired`. It is now `unattributed`.
- An absent register has no proof, so one gateway could hide a capture. Absence now needs all gateways, or more than the faulty validators.

| Rejected by argument | Reason |
|---|---|
| No loss without a proven register | A dishonest rider would take a new register for each unfunded fare, and never be denied |
| The operator's statement, which is proven complete | It needs an archive, and a scan of all the operator's payments in the term |
| The voucher's hash in the ledger | 16 bytes or more for each fare, against one bit |

**Cost.** A rider who gives one number to two depots with separate journals is denied only once one command gets both logs. A number that the journal knows needs no refusal any more, which saves its 18 s.

**Tests.** `TestDepotReportsLossesAndDishonestyOnlyWithProof`, `TestCaptureWithAnotherJournalReportsNoLoss`. The scenario `retail` had accepted `number_used` for honest riders, and now fails on it.
