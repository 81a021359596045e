package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func TestVoidOfAnUnfundedRivalRefusesNoFundedPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB11", "Status:refused Reason:conflict") {
		return
	}
	n := startTestNetwork(t, 5, 2)
	n.runFor(300 * time.Millisecond)
	unfunded, funded := n.signTransfer(1, 0, 2, testBalance+1), n.signTransfer(1, 0, 3, 5)
	n.submitPayment(0, funded)
	n.deliverVoids(n.replicas[0].getClosingEpoch(), 0, payment.NewUnpayableVoid(&unfunded.Signed))
	n.expectOutcome(funded, payment.StatusFinal, 5*time.Second)
}

func TestUsedSecretCancelsNoLaterPayment(t *testing.T) { checkUsedSecret(t, testSecret) }

func TestUsedSecretWithoutThePrefixCancelsNoLaterPayment(t *testing.T) {
	checkUsedSecret(t, payment.Secret{1})
}

func checkUsedSecret(t *testing.T, secret payment.Secret) {
	n := startTestNetwork(t, 5, 2)
	cancelled, later := n.signTransfer(1, 0, 2, 5), n.signTransfer(1, 1, 2, 5)
	for _, spend := range []*lane.Payment{cancelled, later} {
		spend.Reference = payment.DeriveReference(secret)
		signed, _ := payment.NewKey(genesis.DeriveTestWalletSeed(1)).Sign(n.genesis.NetworkID, spend.Payment)
		*spend = lane.NewPayment(n.genesis.NetworkID, &signed)
	}
	void, err := secret.SignVoid(n.genesis.NetworkID, &cancelled.Signed)
	require.NoError(t, err)
	n.submitVoid(0, void)
	n.expectOutcome(cancelled, payment.StatusRefused, time.Second)
	n.submitPayment(0, later)
	// A faulty batcher copies the proof from the first void's batch, and has the signature of the later payment.
	void, err = payment.Void{Target: later.Signed, Authority: void.Authority, Proof: void.Proof}.ConcealCredentials(n.genesis.NetworkID)
	require.NoError(t, err)
	n.deliverVoids(n.replicas[0].getOpenEpoch(), 0, void)
	n.expectOutcome(later, payment.StatusFinal, 5*time.Second)
}

func TestCancellationDoesNotWaitForTheExpiry(t *testing.T) {
	for name, test := range map[string]struct{ payer, sequence uint64 }{"behind a gap": {1, 1}, "without an account": {testWalletCount, 0}} {
		t.Run(name, func(t *testing.T) {
			if knownbug.ExpectFailure(t, "KB26", "IsBehindGap:true|Decline:unknown_payer") {
				return
			}
			n := startTestNetwork(t, 5, 2)
			spend := n.signTransfer(test.payer, test.sequence, 2, 5)
			void, err := testSecret.SignVoid(n.genesis.NetworkID, &spend.Signed)
			require.NoError(t, err)
			n.submitVoid(0, void)
			n.expectOutcome(spend, payment.StatusRefused, 5*time.Second)
		})
	}
}

func TestVoidOfAnUnfundedRangedRivalRefusesNoFundedPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB11", "Status:refused Reason:conflict") {
		return
	}
	n := startTestNetwork(t, 5, 3)
	unfunded, funded := n.signPurchase(testBalance+1), n.signTransfer(1, 0, 3, 5)
	n.submitVoid(0, payment.NewUnpayableVoid(&unfunded.Signed))
	n.runFor(time.Second)
	n.submitPayment(1, funded)
	n.expectOutcome(funded, payment.StatusFinal, 10*time.Second)
}
