package node

import (
	"context"
	"time"

	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/transport"
)

// memberView is the latest configuration as the diagnosis sees it. It converts between peer IDs and validator indexes, and is immutable.
type memberView struct {
	members *membership.Configuration
	// selfIndex is -1 for an observer, whose surveyor is nil.
	selfIndex    int
	surveyor     *linksurvey.Surveyor
	stopSurveyor context.CancelFunc
	// ended is closed by stopSurveyor.
	ended <-chan struct{}
}

// startView replaces the view of the health, and its surveyor.
func (n *node) startView(ctx context.Context, members *membership.Configuration) {
	view := &memberView{members: members, selfIndex: members.FindIndex(n.Self)}
	if view.selfIndex >= 0 {
		ctx, view.stopSurveyor = context.WithCancel(ctx)
		view.surveyor, view.ended = n.newSurveyor(view), ctx.Done()
		go view.surveyor.Run(ctx)
	}
	if previous := n.health.view.Swap(view); previous.surveyor != nil {
		previous.stopSurveyor()
	}
}

func (v *memberView) getPeerID(index int) membership.PeerID {
	return v.members.Validators[index].PeerID
}

// listOtherPeerIDs returns the members except this validator.
func (v *memberView) listOtherPeerIDs() (peerIDs []membership.PeerID) {
	for index := range v.members.Validators {
		if index != v.selfIndex {
			peerIDs = append(peerIDs, v.getPeerID(index))
		}
	}
	return peerIDs
}

// addressByPeerID returns messages with peer IDs instead of validator indexes.
func (v *memberView) addressByPeerID(messages []protocol.Message) (addressed []protocol.Message) {
	for _, message := range messages {
		peerIDs := make([]membership.PeerID, len(message.To))
		for position, index := range message.To {
			peerIDs[position] = v.getPeerID(int(index))
		}
		addressed = append(addressed, protocol.Message{To: peerIDs, Payload: message.Payload})
	}
	return addressed
}

// orderPaths returns report with the paths to the members, by validator index.
func (v *memberView) orderPaths(report transport.Report) transport.Report {
	paths := make([]transport.PathReport, len(v.members.Validators))
	for index := range paths {
		if peerID := int(v.getPeerID(index)); peerID < len(report.Paths) {
			paths[index] = report.Paths[peerID]
		}
	}
	report.Paths = paths
	return report
}

func (v *memberView) handleSurveyMessage(now time.Time, received transport.Received) {
	if index := v.members.FindIndex(received.From); index >= 0 && v.surveyor != nil {
		v.surveyor.HandleMessage(now, protocol.ValidatorIndex(index), received.Payload)
	}
}
