package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// submitSigned hands signed to one gateway, and returns the payment whose reply follows.
func (n *testNetwork) submitSigned(index int, signed payment.Signed) *lane.Payment {
	spend := new(lane.NewPayment(n.genesis.NetworkID, &signed))
	n.submitPayment(index%len(n.replicas), spend)
	return spend
}

// signPayment returns a ranged payment of key. Its expiry tells it from those that were signed at other times.
func (n *testNetwork) signPayment(key *payment.Key, payee payment.Address, amount uint64) payment.Signed {
	signed, _ := key.Sign(n.genesis.NetworkID, payment.Payment{
		Kind: payment.KindTransfer, Payee: payee, Amount: amount, LastEpoch: 200, ExpiresAt: uint64(n.now.Add(time.Hour).Unix()),
	})
	return signed
}

func (n *testNetwork) expectFinal(signed payment.Signed) {
	n.t.Helper()
	n.expectOutcome(n.submitSigned(0, signed), payment.StatusFinal, rangedTimeout)
}

func (n *testNetwork) expectDecline(signed payment.Signed, expected gateway.Decline) {
	n.t.Helper()
	require.Equal(n.t, expected, n.waitForReply(n.submitSigned(1, signed)).Decline)
}

func (n *testNetwork) waitForEpochs(count uint64) {
	n.waitForCheckpoint(0, n.replicas[0].header.Number+count)
}

func (n *testNetwork) getBalance(address payment.Address) uint64 {
	account, _ := n.replicas[0].tracker.GetAccount(&address)
	return account.Balance
}

func TestReserveTakesCapturesInAnyOrderUntilItsRelease(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(1), getWalletKey(0)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	deadline := uint64(n.now.Add(30 * time.Second).Unix())
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), 1000))
	n.expectDecline(owner.SignLock(network, reserve, 1001, deadline, 200), gateway.DeclineInsufficientFunds)
	n.expectFinal(owner.SignLock(network, reserve, 1000, deadline, 200))

	signCapture := func(number int, lastEpoch uint64) payment.Signed {
		voucher := &payment.Voucher{Reserve: reserve, Number: uint16(number), Amount: 20, ExpiresAt: deadline, Reference: payment.Reference{byte(number)}}
		owner.SignVoucher(network, voucher)
		return operator.SignCapture(network, voucher, 10, lastEpoch)
	}
	// Between the captures, the owner makes purchases and floods the reserve with locks.
	var pending []*lane.Payment
	for position, number := range rand.New(rand.NewPCG(1, 0)).Perm(40) {
		pending = append(pending, n.submitSigned(position, signCapture(number, 200)), n.submitSigned(position, n.signPayment(owner, getWalletKey(2).GetAddress(), uint64(1+number))))
		for flood := range 5 {
			n.submitSigned(flood, owner.SignLock(network, reserve, uint64(1+5*position+flood), deadline, 200))
		}
	}
	require.Equal(t, map[payment.Status]int{payment.StatusFinal: 80}, n.countStatuses(5*time.Second, pending...))
	n.expectDecline(signCapture(3, 201), gateway.DeclineVoucherUsed)
	for _, releaseTime := range []uint64{deadline, 1} {
		n.expectDecline(owner.SignRelease(network, reserve, 600, releaseTime, deadline+60, 200), gateway.DeclineReserveLocked)
	}

	// Two depots capture one voucher at once.
	n.submitSigned(0, signCapture(50, 200))
	n.submitSigned(3, signCapture(50, 201))
	n.waitUntil("the time floor", func() bool { return n.replicas[1].header.TimeFloorMillis >= 1000*deadline })
	require.EqualValues(t, 590, n.getBalance(reserve.ComputeAddress()))
	n.expectDecline(signCapture(51, 200), gateway.DeclineExpired)
	n.expectFinal(owner.SignRelease(network, reserve, 590, deadline, deadline+60, 200))
	require.EqualValues(t, testBalance+410, n.getBalance(operator.GetAddress()))
}

func TestLocksOfTheWholeBalanceDoNotDelayACapture(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(1), getWalletKey(0)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	deadline := uint64(n.now.Add(time.Hour).Unix())
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), 1000))
	voucher := &payment.Voucher{Reserve: reserve, Amount: 20, ExpiresAt: deadline}
	owner.SignVoucher(network, voucher)
	var capture *lane.Payment
	for tick := range uint64(25) {
		for flood := range uint64(5) {
			n.submitSigned(int(flood), owner.SignLock(network, reserve, 1000, deadline+5*tick+flood, 200))
		}
		if n.runTick(); tick == 15 {
			capture = n.submitSigned(0, operator.SignCapture(network, voucher, 20, 200))
		}
	}
	n.expectOutcome(capture, payment.StatusFinal, 0)
}

func TestOldKeyNeitherBlocksItsReplacementNorGetsABatcherBanned(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	oldKey, recovery, shop := getWalletKey(1), getWalletKey(2), getWalletKey(0).GetAddress()
	account := oldKey.GetAddress()
	newKey := payment.NewKey([32]byte{77}).WithAccount(account)
	signRecord := func(payer *payment.Key, recordType payment.KeyRecordType, key payment.Address) payment.Signed {
		return n.signPayment(payer, payment.ComputeKeyRecord(recordType, account, 1, key), 1)
	}
	n.expectDecline(signRecord(recovery, payment.RecordSigner, newKey.GetPublicKey()), gateway.DeclineKeyRecordDenied)
	early := signRecord(oldKey, payment.RecordFirstRecovery, recovery.GetAddress())
	n.expectFinal(early)
	n.waitForEpochs(3)
	n.expectDecline(signRecord(oldKey, payment.RecordFirstRecovery, shop), gateway.DeclineKeyRecordDenied)
	n.expectDecline(n.signPayment(newKey, shop, 1), gateway.DeclineWrongSigner)

	// The old key pays through every gateway in each tick, before and after the replacement.
	replacement := n.submitSigned(0, signRecord(recovery, payment.RecordSigner, newKey.GetPublicKey()))
	for amount, endNumber := uint64(1), n.replicas[0].header.Number+4; n.replicas[0].header.Number < endNumber; amount++ {
		n.submitSigned(int(amount), n.signPayment(oldKey, shop, amount))
		n.runTick()
	}
	n.expectOutcome(replacement, payment.StatusFinal, 0)
	balance := n.getBalance(account)
	require.Less(t, balance, uint64(testBalance-10))
	n.expectDecline(n.signPayment(oldKey, shop, 5000), gateway.DeclineWrongSigner)
	n.expectFinal(early)
	n.expectFinal(n.signPayment(newKey, shop, 7))
	void, err := oldKey.SignVoid(n.genesis.NetworkID, new(n.signPayment(newKey, shop, 8)))
	require.NoError(t, err)
	n.submitVoid(2, void)
	require.Equal(t, gateway.DeclineWrongSigner, n.waitForReply(new(lane.NewPayment(n.genesis.NetworkID, &void.Target))).Decline)
	n.waitForEpochs(3)
	require.Equal(t, balance-7, n.getBalance(account))
	require.Empty(t, n.replicas[0].header.Schedule.Banned)

	// A faulty batcher that packs a payment of the old key is banned.
	machine := n.replicas[0]
	batcher := machine.fastPath.FindEpoch(machine.header.Number + 2).GetBatchers()[0]
	n.packAtCoin(0, new(lane.NewPayment(n.genesis.NetworkID, new(n.signPayment(oldKey, shop, 9000)))), machine.tracker.GetPayer(&lane.Payment{Signed: early, PayerIndex: 1}).NextSequence, fiveValidators...)
	n.waitForEpochs(4)
	require.Equal(t, balance-7, n.getBalance(account))
	require.Equal(t, []protocol.ValidatorIndex{batcher}, n.replicas[0].header.Schedule.Banned)
}
