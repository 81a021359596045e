package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func TestFareIsCapturedAfterAnOutageAcrossItsDeadline(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1614", "the capture is declined: expired") {
		return
	}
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
}
