package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
)

// currentVersion is that of newChain.
const currentVersion = wire.Version9

func (c *chain) signDeclaration(seatIndex int, signer membership.PeerID, maxVersion uint8) []byte {
	operation := governance.NewVersionDeclaration(&c.Seats[seatIndex], maxVersion, c.number+1)
	return operation.SignAndEncode(c.Current.NetworkID, governancetest.NewSigner(getSeed(signer)))
}

// declareVersion applies the declarations of the seats from firstIndex up to endIndex.
func (c *chain) declareVersion(firstIndex, endIndex int, maxVersion uint8) {
	var operations [][]byte
	for index := firstIndex; index < endIndex; index++ {
		operations = append(operations, c.signDeclaration(index, c.Seats[index].PeerID, maxVersion))
	}
	c.applyOperations(operations...)
}

func TestNinetyFivePercentActivateOneVersionAtATime(t *testing.T) {
	c := newChain(t, 40)
	c.declareVersion(0, 37, currentVersion+2)
	require.Nil(t, c.Pending)
	c.declareVersion(37, 38, currentVersion+1)
	require.Equal(t, currentVersion+1, c.Pending.ProtocolVersion)
	c.completeChanges()
	require.Equal(t, currentVersion+1, c.Current.ProtocolVersion)
	require.Len(t, c.Seats, 40)
	require.Equal(t, c.number, c.UpgradableSince, "the wait for the next version starts at the boundary")
	c.declareVersion(37, 38, currentVersion+2)
	require.Equal(t, currentVersion+2, c.Pending.ProtocolVersion)
}

func TestAnHonestQuorumActivatesAVersionAfterTheWait(t *testing.T) {
	c := newChain(t, 40)
	minCount := c.Current.Parameters.Quorum + 8
	c.declareVersion(0, minCount-1, currentVersion+1)
	c.number += governance.UpgradeWaitEpochs
	c.declareVersion(minCount-1, minCount, currentVersion+1)
	c.number += governance.UpgradeWaitEpochs - 2
	c.applyOperations()
	require.Nil(t, c.Pending, "one checkpoint before the end of the wait")
	c.applyOperations()
	require.Equal(t, currentVersion+1, c.Pending.ProtocolVersion)
}

func TestADowngradeRestartsTheWait(t *testing.T) {
	c := newChain(t, 40)
	minCount, _ := governance.GetUpgradeThresholds(c.Current)
	upgrade := c.signDeclaration(0, 0, currentVersion+1)
	c.declareVersion(0, minCount, currentVersion+1)
	c.declareVersion(0, 1, currentVersion)
	require.Zero(t, c.UpgradableSince)
	_, err := c.ApplyOperation(1, 0, upgrade)
	require.ErrorContains(t, err, "counter is 0, expected 2")
	_, err = c.ApplyOperation(c.number+1, 0, c.signDeclaration(0, 1, currentVersion+1))
	require.ErrorContains(t, err, "is not signed by the key")
}

func TestNewKeysHaveNoDeclaration(t *testing.T) {
	c := newChain(t, 5)
	c.declareVersion(0, 4, currentVersion+1)
	peerID := c.NextPeerID
	descriptor := governancetest.NewReplacement(c.Current.NetworkID, getSeed(peerID), "host:2", 0)
	c.applyOperations(operators.SignOperation(c.State, 0, governance.KindReplaceKeys, descriptor.AppendTo(nil)))
	ready := governance.Operation{Kind: governance.KindReady, Counter: c.number, LastEpoch: c.number + 1}
	c.applyOperations(ready.SignAndEncode(c.Current.NetworkID, governancetest.NewSigner(getSeed(peerID))))
	c.completeChanges()
	require.Equal(t, peerID, c.Seats[0].PeerID)
	require.Equal(t, 3, c.CountUpgradedSeats())
}
