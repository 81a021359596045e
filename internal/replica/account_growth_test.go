package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

const testFirstDeposit = 100

func startNetworkWithFirstDeposit(t *testing.T) *testNetwork {
	n := newTestNetwork(t, 5)
	n.genesis.MinFirstDeposit = testFirstDeposit
	n.genesis.Seal()
	n.restartValidators(listRange(0, 5))
	n.waitForCheckpoint(0, 3)
	return n
}

// requireBoundedGrowth waits for the checkpoints of the live entries.
func (n *testNetwork) requireBoundedGrowth(maxCreatedCount uint32) {
	n.waitForEpochs(3)
	require.LessOrEqual(n.t, n.replicas[0].header.AccountCount-testWalletCount, maxCreatedCount, "accounts of one deposit")
}

func TestOneDepositCreatesOneAccount(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB740", "accounts of one deposit") {
		return
	}
	n, payer := startNetworkWithFirstDeposit(t), getWalletKey(1)
	for index := range byte(5) {
		payee := payment.NewKey([32]byte{50, index})
		n.waitForReply(n.submitSigned(0, n.signPayment(payer, payee.GetAddress(), testFirstDeposit)))
		n.waitForEpochs(3)
		payer = payee
	}
	n.requireBoundedGrowth(1)
}

func TestCapturesCreateNoAccountWithoutADeposit(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1423", "accounts of one deposit") {
		return
	}
	n := startNetworkWithFirstDeposit(t)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(1), getWalletKey(0)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	deadline := uint64(n.now.Add(time.Hour).Unix())
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), testFirstDeposit))
	n.expectFinal(owner.SignLock(network, reserve, testFirstDeposit, deadline, 200))
	for index := range uint16(20) {
		voucher := &payment.Voucher{Reserve: reserve, Number: 32 * index, Amount: 1, ExpiresAt: deadline, Reference: payment.Reference{byte(index)}}
		owner.SignVoucher(network, voucher)
		n.waitForReply(n.submitSigned(0, operator.SignCapture(network, voucher, 1, 200)))
	}
	n.requireBoundedGrowth(3) // the reserve, its lock register and one voucher register
}
