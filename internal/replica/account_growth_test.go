package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const testFirstDeposit = 100

func startNetworkWithFreeAccounts(t *testing.T, freeAccountCount int) *testNetwork {
	n := newTestNetwork(t, 5)
	n.genesis.MinFirstDeposit, n.genesis.FreeAccountCount = testFirstDeposit, freeAccountCount
	n.genesis.Seal()
	n.restartValidators(listRange(0, 5))
	n.waitForCheckpoint(0, 3)
	return n
}

// startNetworkWithoutFreeAccounts returns the key of the one free account, which holds testFirstDeposit.
func startNetworkWithoutFreeAccounts(t *testing.T) (*testNetwork, *payment.Key) {
	n, key := startNetworkWithFreeAccounts(t, 1), payment.NewKey([32]byte{49})
	n.expectFinal(n.signPayment(getWalletKey(3), key.GetAddress(), testFirstDeposit))
	n.waitForEpochs(3)
	return n, key
}

// requireBoundedGrowth waits for the checkpoints of the live entries.
func (n *testNetwork) requireBoundedGrowth(maxCreatedCount uint32) {
	n.waitForEpochs(3)
	require.LessOrEqual(n.t, n.replicas[0].header.AccountCount-testWalletCount, maxCreatedCount, "accounts of one deposit")
}

func TestOneDepositCreatesOneAccount(t *testing.T) {
	n, payer := startNetworkWithFreeAccounts(t, 1), getWalletKey(1)
	for index := range byte(5) {
		payee := payment.NewKey([32]byte{50, index})
		n.waitForReply(n.submitSigned(0, n.signPayment(payer, payee.GetAddress(), testFirstDeposit)))
		n.waitForEpochs(3)
		payer = payee
	}
	n.requireBoundedGrowth(1)
}

func TestCapturesCreateNoAccountWithoutADeposit(t *testing.T) {
	const freeAccountCount = 3 // the reserve, its lock register and the register of the grace
	n := startNetworkWithFreeAccounts(t, freeAccountCount)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(1), getWalletKey(0)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	deadline := uint64(n.now.Add(time.Hour).Unix())
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), testFirstDeposit))
	n.expectFinal(owner.SignLock(network, reserve, testFirstDeposit, deadline, 200))
	n.waitForEpochs(3)
	signCapture := func(number uint16, amount uint64) payment.Signed {
		voucher := &payment.Voucher{Reserve: reserve, Number: number, Amount: amount, ExpiresAt: deadline, Reference: payment.Reference{byte(number / 32)}}
		owner.SignVoucher(network, voucher)
		return operator.SignCapture(network, voucher, amount, 200)
	}
	for index := range uint16(20) {
		n.waitForReply(n.submitSigned(0, signCapture(32*index, 1)))
	}
	n.requireBoundedGrowth(freeAccountCount)

	// One record serves all vouchers of its register, which can take the whole reserve.
	first := signCapture(0, 2)
	record := n.waitForReply(n.submitSigned(0, first)).MissingRecord
	require.Equal(t, new(payment.ComputeCreationRecord(first.GetRegister())), record)
	n.expectFinal(n.signPayment(operator, *record, testFirstDeposit))
	n.expectOutcome(n.submitSigned(0, first), payment.StatusFinal, 10*time.Second)
	n.expectFinal(signCapture(31, testFirstDeposit-2))
	n.requireBoundedGrowth(freeAccountCount + 2)
}

func TestWholeBalancesStaySpendableWithoutFreeAccounts(t *testing.T) {
	n, existing := startNetworkWithoutFreeAccounts(t)
	created := payment.NewKey([32]byte{50})
	deposit := n.signPayment(existing, created.GetAddress(), testFirstDeposit)
	n.expectDecline(deposit, gateway.DeclineDepositTooSmall)
	record := payment.ComputeCreationRecord(created.GetAddress())
	n.expectDecline(n.signPayment(getWalletKey(1), record, testFirstDeposit-1), gateway.DeclineDepositTooSmall)
	n.expectFinal(n.signPayment(getWalletKey(1), record, testFirstDeposit))
	n.expectOutcome(n.submitSigned(0, deposit), payment.StatusFinal, 10*time.Second)
	n.expectFinal(n.signPayment(created, existing.GetAddress(), testFirstDeposit))
	n.requireBoundedGrowth(3)
}

func TestFaultyBatcherCreatesNoAccountWithoutACreationRecord(t *testing.T) {
	n, payer := startNetworkWithoutFreeAccounts(t)
	signed := n.signPayment(payer, payment.Address{50}, testFirstDeposit)
	require.Positive(t, n.packInLiveEpochs(new(lane.NewPayment(n.genesis.NetworkID, &signed))))
	n.requireBoundedGrowth(1)
}

func TestPaymentWithoutACreationRecordIsRefused(t *testing.T) {
	n, _ := startNetworkWithoutFreeAccounts(t)
	deposit := n.signTransfer(1, 0, testWalletCount+1, testFirstDeposit)
	n.submitVoid(0, payment.NewUnpayableVoid(&deposit.Signed))
	n.expectOutcome(deposit, payment.StatusRefused, 5*time.Second)
}
