package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/transport"
)

// serveUntilAdmitted completes identity as WaitUntilAdmitted does. A motion can take 30 days, so a node without
// a transport and a store serves the status, the probes and the metrics meanwhile. options.Logger must be set.
func serveUntilAdmitted(ctx context.Context, options Options, identity *Identity) error {
	unseated := *identity
	unseated.Self = membership.PeerIDCount - 1
	n, err := newNode(options, &unseated)
	if err != nil {
		return err
	}
	n.health.getReport = func() transport.Report { return transport.Report{} }
	n.health.setUnavailable("waiting for the admission")
	n.health.recordAdmissionWait(errors.New("no join URL has answered yet"))
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	stopServers, err := n.startServers(fail)
	if err != nil {
		return err
	}
	defer stopServers()
	go n.health.watchJoinURLs(ctx, options.Config.Transport.JoinURLs)
	return identity.pollAdmission(ctx, options.Config, options.Logger, n.health.recordAdmissionWait)
}

func (h *health) recordAdmissionWait(cause error) {
	diagnosis := api.Diagnosis{Fault: api.FaultNone, Code: "observing", Message: "this validator's key is not admitted yet; it catches up once a motion has passed"}
	if !errors.Is(cause, errNotAdmitted) {
		diagnosis = api.Diagnosis{Fault: api.FaultValidator, Code: "joining", Message: fmt.Sprintf("this validator asks transport.join_urls for its admission: %v", cause)}
	}
	h.admissionWait.Store(&diagnosis)
}

// watchJoinURLs keeps h.hasOnlyStalledJoinURLs current until ctx ends.
func (h *health) watchJoinURLs(ctx context.Context, urls []string) {
	for {
		h.hasOnlyStalledJoinURLs.Store(areJoinURLsStalled(ctx, urls))
		select {
		case <-ctx.Done():
			return
		case <-time.After(joinInterval):
		}
	}
}

// areJoinURLsStalled reports whether some of urls have a status, and none of those has a recent checkpoint.
func areJoinURLsStalled(ctx context.Context, urls []string) (isStalled bool) {
	for _, url := range urls {
		status, err := api.FetchStatus(ctx, &http.Client{Timeout: joinTimeout}, url)
		if err == nil && status.CheckpointAgeMillis <= maxCheckpointAge.Milliseconds() {
			return false
		}
		isStalled = isStalled || err == nil
	}
	return isStalled
}

// diagnoseAdmissionWait replaces "observing" if the join URLs need not know of an admission, as validators that have left before it.
func (h *health) diagnoseAdmissionWait(diagnosis api.Diagnosis) api.Diagnosis {
	if diagnosis.Fault != api.FaultNone || !h.hasOnlyStalledJoinURLs.Load() {
		return diagnosis
	}
	return api.Diagnosis{Fault: api.FaultValidator, Code: "joining", Message: fmt.Sprintf(
		"none of transport.join_urls has applied a checkpoint for %s, so this validator can have a seat that they do not know; add the URL of a member that votes", maxCheckpointAge)}
}
