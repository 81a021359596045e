# KB2307: an unmatched payment could not be refunded by its ID

**Found by** a model tester, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| `payment refund URI --payment ID` exited with 5 for a payment of another amount | It required the request's amount | The ID selects any payment with that payee and reference |
| `payment lookup` rejected the IDs of a statement | Only `receipt fetch` removed their `0x` | All commands share one parser |
| By reading, a TypeScript follower took a first snapshot root of zeros for a replaced history | Only Go treated zeros as none | So does TypeScript |

**Tests.** `TestRefundSelectsAnUnmatchedPaymentByTheIDOfAStatement`, and "a resumed follower reports a replaced history" in `clients/typescript/test/history.test.js`.
