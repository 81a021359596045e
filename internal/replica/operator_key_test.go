package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/wire"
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

// KB2103
func TestLaterVotingKeyIgnoresTheFirstOperatorKey(t *testing.T) {
	n := startHandoverNetwork(t, wire.Version10, false, func(*supervisedNetwork) {})
	n.hosts[newKeyID].config.FirstOperatorKey = getWalletKey(1).GetPublicKey()
	n.runUntilVoting(newKeyID)
	n.runUntilCheckpoint(n.hosts[0].config.Ledger.GetHeader().Number + 6)
	require.True(t, n.hosts[0].config.Ledger.GetGovernance().FindSeat(oldKeyID).IsControlledByVotingKey())
}

// KB2244. The seat's first operator key can be the stolen one for which it was expelled.
func TestGenesisKeyThatIsAdmittedAgainIgnoresTheFirstOperatorKey(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	n.runUntilCheckpoint(1)
	host := &n.hosts[2]
	host.config.FirstOperatorKey = getWalletKey(1).GetPublicKey()
	state := host.config.Ledger.GetGovernance()
	state.Seats[2].SeatID, state.NextSeatID = state.NextSeatID, state.NextSeatID+1 // Each admission has a new seat ID.
	host.setFirstOperatorKey()
	require.Empty(t, host.operations.selectForProposal())
}
