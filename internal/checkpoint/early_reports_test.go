package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func TestLeaderKeepsTheReportsThatPrecedeItsExecution(t *testing.T) {
	f := newFixture(t, 5, 2)
	node := startAlone(t, f, int(NewLeaderOrder(f.members, f.previous).GetLeader(0)), nil)
	previous := node.restoreCoordinator(&protocol.Actions{})
	epoch, reporter, oversized := previous.epoch, (node.self+1)%5, (node.self+2)%5
	previous.epoch--
	message := ReportMessage{Epoch: epoch, Report: SignReport(f.members, getKeyring(int(reporter)), reporter, epoch, Report{})}
	previous.HandleMessage(node.network.now, reporter, message.Encode())
	previous.HandleMessage(node.network.now, oversized, append(wire.NewMessage(KindReport, epoch, 0), make([]byte, getMaxProposalSize(f.members)/5)...))
	require.Len(t, previous.earlyReports, 1)

	node.coordinator.HandleEarlyReports(node.network.now, previous)
	require.True(t, node.coordinator.pool.hasReported[reporter])
}
