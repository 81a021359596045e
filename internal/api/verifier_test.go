package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func TestInvalidSignatureDoesNotAffectItsGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var verifier signatureVerifier
		verifyPayment := func(sequence uint64, isValid bool) {
			signed, _ := payment.NewKey([32]byte{1}).Sign(testNetwork, payment.Payment{Sequence: sequence, Amount: 1})
			if !isValid {
				signed.Amount++
			}
			submitted := lane.NewPayment(testNetwork, &signed)
			if verifier.verifySignatures([]edverify.Item{submitted.GetSignatureItem()})[0] != isValid {
				t.Errorf("payment %d: expected validity %t", sequence, isValid)
			}
		}
		start := time.Now()
		if verifyPayment(0, false); time.Since(start) != 0 {
			t.Errorf("a single signature waited for %s", time.Since(start))
		}
		var requests sync.WaitGroup
		for sequence := range uint64(40) {
			requests.Go(func() { verifyPayment(sequence, sequence%7 != 3) })
		}
		if requests.Wait(); time.Since(start) != verifyInterval {
			t.Errorf("40 signatures took %s, expected one group after %s", time.Since(start), verifyInterval)
		}
	})
}
