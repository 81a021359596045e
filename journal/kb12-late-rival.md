# KB12: a late rival has no outcome (open)

A model tester showed this documented limit: beyond the retention, a rival of a payment to another shop stays `pending`, also at an archive.
If one validator still remembers the winner, its refusal has no proof, and the commands exit with 5.

The only lasting proof of a refusal is the winner's fields and receipt, and those would show the payer's purchase to another shop.
A snapshot proves that the coin is spent, but not that this payment did not spend it.

No fix was built. A private proof could consist of the payer's sequence numbers in two adjacent snapshots and all leaf hashes of that checkpoint,
which is about 1 MB at the peak rate. It needs a new response, and its verification in both SDKs.

`TestLateRivalOfPaymentToAnotherPayeeIsRefused` in `cmd/voltra` is expected to fail.
