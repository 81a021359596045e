package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// KB1614
func TestFareIsCapturedAfterAnOutageAcrossItsDeadline(t *testing.T) {
	n := startSettledNetwork(t, 5)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(5), getWalletKey(6)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	voucher := &payment.Voucher{Reserve: reserve, Amount: 20, ExpiresAt: uint64(n.now.Add(30 * time.Minute).Unix())}
	owner.SignVoucher(network, voucher)
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), 1000))
	n.expectFinal(owner.SignLock(network, reserve, 1, voucher.ExpiresAt, 200))
	n.restartWithOffsets(time.Hour, 5, 0, 0)
	n.waitForEpochs(3)
	reply := n.waitForReply(n.submitSigned(0, operator.SignCapture(network, voucher, 20, 200)))
	require.Empty(t, reply.Decline, "the capture is declined: %s", reply.Decline)
	require.Equal(t, payment.StatusFinal, reply.Outcome.Status)
}

// The validators are cut off instead of restarted, so the time floor passes the deadline too.
func TestGraceDelaysAReleaseAndEndsAfterTheDurationOfTheOutage(t *testing.T) {
	const outageDuration = 40 * time.Second
	n := startSettledNetwork(t, 5)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(5), getWalletKey(6)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	deadline := uint64(n.now.Add(outageDuration / 2).Unix())
	captureVoucher := func(number uint16) gateway.Reply {
		voucher := &payment.Voucher{Reserve: reserve, Number: number, Amount: 20, ExpiresAt: deadline, Reference: payment.Reference{byte(number)}}
		owner.SignVoucher(network, voucher)
		return n.waitForReply(n.submitSigned(0, operator.SignCapture(network, voucher, 20, 200)))
	}
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), 1000))
	n.expectFinal(owner.SignLock(network, reserve, 1, deadline, 200))
	n.isLost = func(delivery) bool { return true }
	n.runFor(outageDuration)
	n.isLost = nil
	n.waitForEpochs(4)
	require.Equal(t, gateway.DeclineReserveLocked, n.waitForReply(n.submitSigned(0, owner.SignRelease(network, reserve, 1000, deadline, deadline+900, 200))).Decline)
	require.Equal(t, payment.StatusFinal, captureVoucher(0).Outcome.Status)
	n.runFor(outageDuration + 10*time.Second)
	require.Equal(t, gateway.DeclineExpired, captureVoucher(1).Decline)
	n.expectFinal(owner.SignRelease(network, reserve, 980, deadline, deadline+900, 200))
}

func TestCaptureInAGraceBansNoBatcher(t *testing.T) {
	n := startSettledNetwork(t, 5)
	network, owner, operator := n.genesis.NetworkID, getWalletKey(5), getWalletKey(6)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	n.expectFinal(n.signPayment(owner, reserve.ComputeAddress(), 1000))
	startTime := n.now
	n.restartWithOffsets(time.Hour, 5, 0, 0)
	n.waitForEpochs(3)
	isBannedFor := func(expiryTime time.Time) bool {
		voucher := &payment.Voucher{Reserve: reserve, Amount: 20, ExpiresAt: uint64(expiryTime.Unix())}
		owner.SignVoucher(network, voucher)
		n.waitForEpochs(1)
		epoch := n.replicas[0].header.Number + 1
		batch := n.sealBatch(n.replicas[0], epoch+1, 0, lane.NewPayment(network, new(operator.SignCapture(network, voucher, 20, 200))))
		for index, machine := range n.replicas {
			machine.HandleMessage(n.now, n.replicas[(index+1)%5].config.Self, append(wire.NewMessage(checkpoint.KindInvalidBatch, epoch, 0), batch.Encoded...))
			n.drainOutput(index)
		}
		n.waitForEpochs(2)
		return len(n.replicas[0].header.Schedule.Banned) > 0
	}
	require.False(t, isBannedFor(startTime.Add(time.Minute)), "the voucher has expired in the outage")
	require.True(t, isBannedFor(startTime.Add(-time.Minute)), "the voucher has expired before the outage")
}
