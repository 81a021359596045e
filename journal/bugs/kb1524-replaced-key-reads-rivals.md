# KB1524: a replaced key reads later payments as rivals

**Found by** a model tester, on real processes. The old key signed payments with spent sequence numbers and guessed payees, and `rival` showed the new key's payments.

**Cause.** A gateway admits every former key, so that it gets the outcomes of its payments. The archive named a rival to whoever was admitted.

**Fix.** It names one only if the signer, and the payee of a payee's cancellation, have the present keys. Others get attestations by a spend proof, as for a rival to a third party.

**Test.** `TestReplacedKeyReadsNoLaterPayment`.
