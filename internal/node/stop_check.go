package node

import (
	"fmt"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
)

// Periodic surveys ask at most 5 peers a second, which is the rate of the transport's probes.
const (
	surveyPeriodPerPeer = 200 * time.Millisecond
	minSurveyPeriod     = 5 * time.Second
)

// newSurveyor surveys periodically only with a complete sample. In a larger network, the period would be minutes.
func (n *node) newSurveyor(view *memberView) *linksurvey.Surveyor {
	configuration := linksurvey.Config{
		ValidatorCount: len(view.members.Validators), Self: protocol.ValidatorIndex(view.selfIndex),
		Send:      func(messages []protocol.Message) { n.transport.Send(view.addressByPeerID(messages)) },
		ListLinks: func(now time.Time) []bool { return n.health.listLinks(view, now) },
	}
	if view.members.Parameters.IsSampleComplete() {
		configuration.Period = max(time.Duration(configuration.ValidatorCount)*surveyPeriodPerPeer, minSurveyPeriod)
	}
	return linksurvey.New(configuration)
}

// listLinks implements linksurvey.Config.ListLinks. With a complete sample, every voting peer sends statuses,
// so a link also needs a recent one. A peer that only claims to vote then has no links.
func (h *health) listLinks(view *memberView, now time.Time) []bool {
	if current := h.status.Load(); current.State != replica.StateVoting || current.HasLostVotes || !h.isReady(now) {
		return nil
	}
	paths, needsStatus := view.orderPaths(h.getReport()).Paths, view.members.Parameters.IsSampleComplete()
	links := make([]bool, len(paths))
	for index, path := range paths {
		links[index] = path.IsAnswering && (!needsStatus || isRecent(&h.peerStatusOffsets[view.getPeerID(index)], now.Sub(h.startTime), recentWindow))
	}
	return links
}

// StartStopCheck implements api.Backend.
func (n *node) StartStopCheck() (done <-chan struct{}, getResult func() api.StopCheck) {
	view := n.health.view.Load()
	if view.surveyor == nil {
		closed := make(chan struct{})
		close(closed)
		return closed, n.checkObserverStop
	}
	survey, finished := view.surveyor.RequestSurvey(), make(chan struct{})
	go func() {
		defer close(finished)
		select {
		case <-survey.Done:
		case <-view.ended:
		}
	}()
	return finished, func() api.StopCheck {
		select {
		case <-view.ended:
			return api.StopCheck{Message: "the validators have changed during the check; repeat the check"}
		default:
		}
		check := buildStopCheck(&survey.Result, view.members, view.members.Parameters)
		if next := n.health.findScheduledChange(view); next != nil {
			return limitStopCheck(check, survey.Result, view, next)
		}
		return check
	}
}

func (n *node) checkObserverStop() api.StopCheck {
	state, number := n.GetGovernance()
	if state == nil || state.FindCandidate(n.Self) != nil {
		return api.StopCheck{Message: "this validator has no seat yet, but the next configuration can need its votes"}
	}
	if latest := n.Membership.GetLatest(); number < latest.FirstEpoch && n.Membership.GetPrevious().FindIndex(n.Self) >= 0 {
		return api.StopCheck{Message: fmt.Sprintf("this validator's key is retired, but the members of configuration %d can still need its checkpoints", latest.Number)}
	}
	return api.StopCheck{IsSafe: true, Message: "this validator has no seat"}
}

// buildStopCheck permits a stop if at most FaultyCount validators are absent afterwards. A mere quorum would not keep the rounds running.
// The indexes of result are those of surveyed.
func buildStopCheck(result *linksurvey.Result, surveyed *membership.Configuration, parameters params.Parameters) api.StopCheck {
	check := api.StopCheck{
		ConnectedCount: result.ConnectedCount, RequiredCount: parameters.ValidatorCount - parameters.FaultyCount,
		Silent: api.NewPeerSet(result.Silent), NotVoting: api.NewPeerSet(result.NotVoting), Disconnected: api.NewPeerSet(result.Disconnected),
	}
	if !parameters.IsSampleComplete() {
		check.RequiredCount++ // No status confirms a claim to vote, so one claim may be false.
	}
	check.IsSafe = check.ConnectedCount >= check.RequiredCount
	check.Message = fmt.Sprintf("%d other validators vote and reach each other, and a stop needs %d", check.ConnectedCount, check.RequiredCount) +
		describePeers(surveyed, "no reply from peers", check.Silent) + describePeers(surveyed, "peers that do not vote", check.NotVoting) +
		describePeers(surveyed, disconnectedDescription, check.Disconnected)
	if parameters.FaultyCount == 0 {
		check.Message += "; a network of this size tolerates no faulty validator"
	}
	return check
}
