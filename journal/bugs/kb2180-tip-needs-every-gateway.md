# KB2180: a tip needs every listed gateway

**Fixed before a release.** **Found** by a model, as tester.

**Symptom.** With one of two gateways down, an account's only wallet declined a request with `min_amount`, and never submitted a signed one. With two of ten gateways silent, the TypeScript SDK declined too.

**Cause.** A fix of [KB9](kb9-second-wallet-file.md#another-tip-on-a-second-device) made every search for another amount strict: it needed the lists of f+1 gateways. The TypeScript SDK asked only f+2.

**Fix. Invariant: only a new payment of a file that sees signs of another one needs more than one list.** Its strict search follows the ordinary one, because the account read runs beside that.
A resubmission uses the ordinary search. The TypeScript SDK asks 2f+1 gateways in a strict one.

**Cost.** KB9 (c) is wider again: one empty list deceives a file without those signs, and a resubmission. A file with them searches twice, and still asks the user while too few gateways answer.

**Test.** `TestOnlyFilePaysAChosenAmountWhileAGatewayIsDown`.
