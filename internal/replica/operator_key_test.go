package replica

import (
	"testing"

	"voltra.dev/voltra/internal/governance"
)

// KB1443
func TestSeatGetsItsFirstOperatorKeyAfterAnEarlierOperation(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	getState := n.hosts[0].config.Ledger.GetGovernance
	n.hosts[0].AddOperation(testOperators.SignOperation(getState(), 2, governance.KindSetAddress, []byte("moved.example.com:7401")))
	n.runUntil("the new address", func() bool { return getState().Seats[2].Counter == 1 })
	seatKey := getWalletKey(1).GetPublicKey()
	n.hosts[2].config.FirstOperatorKey = seatKey
	n.runUntil("the new operator key", func() bool { return getState().Seats[2].OperatorKey == seatKey })
}
