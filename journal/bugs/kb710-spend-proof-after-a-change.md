# KB710: a late rival stays unknown after a change of the validators

**Narrowed. Found by** a model, in a review of [terminals that follow changes](../terminals-follow-changes.md).

**Cause.** Attestors verified the receipt of an old coin's spender with their present keys and indexes, so one replaced signer made it invalid.

**Fix.** They look up who has signed in that epoch's configuration, and verify the signatures of those who are still members. f+2 of them suffice, because one is honest. At 2,000 validators, 799 of the 1,201 signers can thus have left.
No earlier key is trusted, and no message changes.

| Rejected | Why |
|---|---|
| Verify the quorum with the earlier keys | A leaked quorum of any past configuration could make the present validators attest false outcomes, which widens KB821. It was built: `TestSpendProofRefusesARivalAfterAllSignersHaveLeft` passed, and `TestReplacedKeysProveNoSpend` failed |
| An accumulator of all snapshot roots in the header | It would close the rest, but only for checkpoints after its activation. Released SDKs cannot read a header with another field. In the governance state it would change the root with each checkpoint, and the archives would have to serve its paths. Not built |

**Open.** With fewer remaining signers, the certificate has nothing that leaked keys and the faulty validators could not sign today. So no rule on that receipt alone can accept it.

**Tests.** `TestSpendProofRefusesARivalAfterAChangeOfTheValidators`, which was the expected failure and now also moves the indexes, and `TestReplacedKeysProveNoSpend`. `TestSpendProofRefusesARivalAfterAllSignersHaveLeft` is expected to fail.
