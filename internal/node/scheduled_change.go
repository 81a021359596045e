package node

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/transport"
)

// A scheduled change is irrevocable, and begins within a minute. So the fault margin and the stop check must hold for both configurations.

// findScheduledChange returns the successor of the configuration of view, or nil. Its Validators lack those that its wire version stops,
// and its Parameters still count them.
func (h *health) findScheduledChange(view *memberView) *membership.Configuration {
	state := h.governance.Load()
	if state == nil || state.Pending == nil || state.Pending.Number != view.members.Number+1 {
		return nil
	}
	next := *state.Pending
	if next.ProtocolVersion > view.members.ProtocolVersion {
		next.Validators = slices.DeleteFunc(slices.Clone(next.Validators), func(validator membership.Validator) bool {
			seat := state.FindSeat(validator.SeatID)
			return seat != nil && int(seat.MaxVersion) < next.ProtocolVersion
		})
	}
	return &next
}

// discountScheduledChange lowers the fault margin if next has fewer reachable members beyond its quorum than current. paths is indexed by peer ID.
func discountScheduledChange(connectivity *api.Connectivity, current, next *membership.Configuration, self membership.PeerID, paths []transport.PathReport) {
	computeMargin := func(members *membership.Configuration) (margin int) {
		for _, validator := range members.Validators {
			if validator.PeerID == self || int(validator.PeerID) < len(paths) && paths[validator.PeerID].IsAnswering {
				margin++
			}
		}
		return margin - members.Parameters.Quorum
	}
	connectivity.FaultMargin -= max(0, computeMargin(current)-computeMargin(next))
}

// limitStopCheck repeats a check that has passed for next. It counts only the validators that keep their seats, because a newcomer has not voted yet.
func limitStopCheck(check api.StopCheck, result linksurvey.Result, view *memberView, next *membership.Configuration) api.StopCheck {
	absent := slices.Concat(result.Silent, result.NotVoting, result.Disconnected, []int{view.selfIndex})
	for index, validator := range view.members.Validators {
		if next.FindIndex(validator.PeerID) < 0 && !slices.Contains(absent, index) {
			result.ConnectedCount--
		}
	}
	nextCheck := buildStopCheck(&result, view.members, next.Parameters)
	if !check.IsSafe || nextCheck.IsSafe {
		return check
	}
	nextCheck.Message = fmt.Sprintf("the validators change in epoch %d, so ask again after that; of those that stay, %s", next.FirstEpoch, nextCheck.Message)
	return nextCheck
}
