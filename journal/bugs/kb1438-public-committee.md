# A public committee is smaller than a fifth

**Open. Found by** a model, in an audit.

**Cause.** A batch certificate needs at most 122 signers of a committee that is public for an hour. From 605 validators on, that is under a fifth, so the bound needs an adversary that cannot choose its keys in that time.

**Left to try.** No fix was built. A shorter lifetime of the seed narrows it. Attestations above an amount would limit the loss.

**Test.** `TestForgingABatchCertificateTakesOverAFifthOfTheKeys` is expected to fail.
