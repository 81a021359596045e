package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/transport"
)

func newTestConfiguration(peerIDs ...membership.PeerID) *membership.Configuration {
	members := &membership.Configuration{}
	members.Parameters, _ = params.GetTabulated(len(peerIDs))
	for _, peerID := range peerIDs {
		members.Validators = append(members.Validators, membership.Validator{PeerID: peerID})
	}
	return members
}

// KB1401.
func TestStopCheckCountsAScheduledChange(t *testing.T) {
	view := &memberView{members: newTestConfiguration(0, 1, 2, 3, 4), selfIndex: 4}
	result := linksurvey.Result{ConnectedCount: 4}
	check := buildStopCheck(&result, view.members.Parameters)
	require.True(t, limitStopCheck(check, result, view, view.members).IsSafe, "a change of the wire version")
	require.True(t, limitStopCheck(check, result, view, newTestConfiguration(0, 1, 2, 3, 5)).IsSafe, "the replacement of this key")
	require.False(t, limitStopCheck(check, result, view, newTestConfiguration(5, 1, 2, 3, 4)).IsSafe, "the replacement of another key")
	require.False(t, limitStopCheck(check, result, view, newTestConfiguration(0, 1, 2, 3, 4, 5)).IsSafe, "an admission")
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
