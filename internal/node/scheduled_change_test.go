package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/transport"
)

func newTestConfiguration(peerIDs ...membership.PeerID) *membership.Configuration {
	members := &membership.Configuration{}
	members.Parameters, _ = params.GetTabulated(len(peerIDs))
	for _, peerID := range peerIDs {
		members.Validators = append(members.Validators, membership.Validator{PeerID: peerID, SeatID: membership.SeatID(peerID)})
	}
	return members
}

// KB1401.
func TestStopCheckCountsAScheduledChange(t *testing.T) {
	view := &memberView{members: newTestConfiguration(0, 1, 2, 3, 4), selfIndex: 4}
	result := linksurvey.Result{ConnectedCount: 4}
	check := buildStopCheck(&result, view.members, view.members.Parameters)
	require.True(t, limitStopCheck(check, result, view, view.members).IsSafe, "a change of the wire version")
	require.True(t, limitStopCheck(check, result, view, newTestConfiguration(0, 1, 2, 3, 5)).IsSafe, "the replacement of this key")
	require.False(t, limitStopCheck(check, result, view, newTestConfiguration(5, 1, 2, 3, 4)).IsSafe, "the replacement of another key")
	require.False(t, limitStopCheck(check, result, view, newTestConfiguration(0, 1, 2, 3, 4, 5)).IsSafe, "an admission")
}

// KB2324. Seats 0 and 1 have not declared the wire version of the next configuration, and this validator has seat 9.
func TestStopCheckAndFaultMarginCountAScheduledActivation(t *testing.T) {
	for outdatedCount, isSafe := range []bool{true, true, false} {
		view := &memberView{members: newTestConfiguration(0, 1, 2, 3, 4, 5, 6, 7, 8, 9), selfIndex: 9}
		state := &governance.State{Current: view.members, Pending: new(*view.members)}
		view.members.ProtocolVersion, state.Pending.ProtocolVersion, state.Pending.Number = 9, 10, 1
		for index, validator := range view.members.Validators {
			if state.Seats = append(state.Seats, governance.Seat{Validator: validator}); index >= outdatedCount {
				state.Seats[index].MaxVersion = 10
			}
		}
		var h health
		h.governance.Store(state)
		next, result, connectivity := h.findScheduledChange(view), linksurvey.Result{ConnectedCount: 9}, api.Connectivity{FaultMargin: 3}
		require.Equal(t, isSafe, limitStopCheck(buildStopCheck(&result, view.members, view.members.Parameters), result, view, next).IsSafe, outdatedCount)
		discountScheduledChange(&connectivity, view.members, next, 9, slices.Repeat([]transport.PathReport{{IsAnswering: true}}, 10))
		require.Equal(t, 3-outdatedCount, connectivity.FaultMargin)
	}
}

func TestFaultMarginCountsAScheduledChange(t *testing.T) {
	current, next := newTestConfiguration(0, 1, 2, 3, 4), newTestConfiguration(0, 1, 2, 3, 5)
	for isSuccessorAnswering, expectedMargin := range map[bool]int{true: 1, false: 0} {
		paths, connectivity := slices.Repeat([]transport.PathReport{{IsAnswering: true}}, 6), api.Connectivity{FaultMargin: 1}
		paths[0].IsAnswering, paths[5].IsAnswering = false, isSuccessorAnswering
		discountScheduledChange(&connectivity, current, next, 0, paths)
		require.Equal(t, expectedMargin, connectivity.FaultMargin)
	}
}
