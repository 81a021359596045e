# KB12: a late rival had no outcome (partly open)

**Found by** a model tester, on validator processes.

**Symptom.** Beyond the retention, a rival of a payment to another shop stayed `pending`, also at an archive. If one validator still remembered the winner, its refusal had no proof, and the commands exited with 5.

**Cause.** The only lasting proof of a refusal is the winner's fields and receipt, and those would show the payer's purchase to another shop.

**Fix.** Validators see all payments anyway. So the gateway sends that proof to the client's attestors, which verify it and attest the refusal. It takes the winner from its archive, or from its checkpoint log
once the attestors have stayed silent for `wait_ms`. Clients of every release verify the result.

| Option | Why not |
|---|---|
| Refuse it after its expiry | A validator that has forgotten the coin cannot tell the rival from the winner, and would refuse a final payment |
| The payer's account in two adjacent snapshots, and all leaf hashes of that checkpoint | About 1 MB, a new verifier in both SDKs, and the two balances show the amount |

**Cost.** A new message, of 78 KB for each attestor with 2,000 validators. An attestor verifies at most 512 KiB of them a second.

**Tests.** `TestLateRivalOfPaymentToAnotherPayeeIsRefused` and `TestLateRivalIsRefusedIfOnlyItsGatewayRemembersTheCoin` in `cmd/voltra`, and `internal/gateway/spend_proof_test.go`.
The scenario `archive-small-cap`, which was expected to fail, passed with three seeds of three.

**Open.** The rival stays `pending` if none of the client's gateways has the winner. Without any archive, no fix is possible: the accounts are the same whether a payer paid 1.00 to a shop by this payment or by one with another reference.
Expected failure: `TestLateRivalIsRefusedWithoutAnArchive`.

**A pruned bundle.** A validator that has pruned the winner's bundle, but not its ID, has no proof to send, so its refusal counted as false evidence, with exit code 5. It now adds `forgotten` to that refusal, and the Go SDK reports an unknown outcome, with exit code 4.
The status stays `refused`, so a wallet still repeats a short wait with a long one, in which the attestors can answer. A released client ignores the mark, and TypeScript has one error for both cases.
Tests, with a mock on each side: `TestUnattestedRefusalOfAPrunedCheckpointIsMarkedAsForgotten` and `TestRefusalWithAForgottenProofIsUnknown`.

**Independent test.** A model tester ordered 220 reads of a checkpoint a second by disconnecting, because the rate limit followed the read. It now precedes it (`TestAbandonedRequestsCannotExceedTheRateOfCheckpointReads`).
A proof that arrived during an attestor's lookup waited for the next request (`TestSpendProofResolvesARequestDuringItsLookup`).
A validator that is no archive sends its proof only after `wait_ms`, so a timeout of up to 3 s still ends without an outcome.

**Floods of proofs.** A model that read the code saw that one liar can empty an attestor's shared budget. The fixed share of an honest archive then admitted 2 of 600 proofs in 10 minutes at 2,000 validators.
That half of the budget is now divided among the peers that use it, and all 600 are admitted (`TestFewLiarsDelayNoLargeSpendProof`). Against 400 liars an equal share is still only 5.
Excluding senders of invalid proofs would not help, because liars can send valid ones. Expected failure: `TestFaultyFifthDelaysALargeSpendProofUnderAMinute`.

For a ranged payment, an archive shows `final` and [`duplicate`](kb521-forgotten-duplicate.md), and now mostly [the refusal](kb492-old-unpaid-request.md) once the settled set has dropped the request. Expected failure without an archive: `TestRepeatOfAPayableRequestIsADuplicateBeyondTheRetention`.
