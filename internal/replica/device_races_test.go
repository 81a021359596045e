package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func TestExactPaymentKeepsItsCoinAgainstARangedOneOfTheSameRound(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1435", "final payments") {
		return
	}
	n := startTestNetwork(t, 5, 3)
	ranged, exact := n.signPurchase(10), n.signTransfer(1, 0, 0, 1)
	n.submitPayment(0, ranged)
	n.submitPayment(1, exact)
	require.Equal(t, 2, n.countStatuses(time.Minute, ranged, exact)[payment.StatusFinal], "final payments")
}

func TestPaymentOfAReplacedKeyGetsARefusal(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1101", "outcome of the old key's payment") {
		return
	}
	n := startTestNetwork(t, 5, 3)
	oldKey, recovery := getWalletKey(1), getWalletKey(2)
	account := oldKey.GetAddress()
	n.expectFinal(n.signPayment(oldKey, payment.ComputeKeyRecord(payment.RecordFirstRecovery, account, 1, recovery.GetAddress()), 1))
	n.waitForEpochs(3)
	n.expectFinal(n.signPayment(recovery, payment.ComputeKeyRecord(payment.RecordSigner, account, 1, payment.NewKey([32]byte{77}).GetAddress()), 1))
	n.waitForEpochs(3)
	reply := n.waitForReply(n.submitSigned(0, n.signPayment(oldKey, getWalletKey(0).GetAddress(), 5)))
	require.Equal(t, payment.StatusRefused, reply.Outcome.Status, "outcome of the old key's payment")
}

func TestTwoCapturesOfOneVoucherDelayNoOtherCapture(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(1), getWalletKey(0)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	deadline := uint64(n.now.Add(time.Hour).Unix())
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), 1000))
	n.expectFinal(owner.SignLock(network, reserve, 1000, deadline, 200))
	signCapture := func(number uint16, lastEpoch uint64) payment.Signed {
		voucher := &payment.Voucher{Reserve: reserve, Number: number, Amount: 20, ExpiresAt: deadline, Reference: payment.Reference{byte(number)}}
		owner.SignVoucher(network, voucher)
		return operator.SignCapture(network, voucher, 10, lastEpoch)
	}
	n.fixRounds() // Both captures then get into one batch.
	n.waitForEpochs(3)
	number := n.replicas[0].header.Number
	n.submitSigned(0, signCapture(0, 200))
	n.submitSigned(1, signCapture(0, 201))
	n.runFor(200 * time.Millisecond)
	n.expectOutcome(n.submitSigned(2, signCapture(1, 200)), payment.StatusFinal, time.Minute)
	require.Equal(t, number, n.replicas[0].header.Number, "checkpoints until the next capture")
}
