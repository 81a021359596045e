package node

import (
	"cmp"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/replica"
)

const (
	codeHealthy      = "healthy"
	codeIsolated     = "isolated"
	codeOverloaded   = "overloaded"
	codeSlowPayments = "slow_payments"

	// maxClockOffset is well above the time from a checkpoint's reports to its application, which the offset includes.
	maxClockOffset   = 15 * time.Second
	maxCheckpointAge = 20 * time.Second
	maxSyncDuration  = 200 * time.Millisecond
	// maxCheckpointLag is the lag beyond which a validator stops answering terminals (R13).
	maxCheckpointLag = 2
)

// diagnoseStatus returns the most likely cause of a problem. It uses only this validator's
// observations, so it cannot tell a partition that leaves it with a few peers from an outage of all others.
func diagnoseStatus(status *api.Status, parameters params.Parameters, isStarting bool) api.Diagnosis {
	report := func(fault api.Fault, code, format string, arguments ...any) api.Diagnosis {
		return api.Diagnosis{Fault: fault, Code: code, Message: fmt.Sprintf(format, arguments...)}
	}
	checkpointAge := time.Duration(status.CheckpointAgeMillis) * time.Millisecond
	clockOffset := time.Duration(status.ClockOffsetMillis) * time.Millisecond
	isStalled := checkpointAge > maxCheckpointAge
	requiredResponseRate := float64(parameters.Alpha) / float64(parameters.SampleSize)
	partialDiagnosis, isTrafficPartial := diagnoseConnectivity(status, parameters.Quorum)
	switch {
	case isStarting && !status.IsReady:
		return report(api.FaultValidator, "starting", "this validator is starting: %s", status.Detail)
	case isStarting && status.SampleResponseRate < requiredResponseRate:
		return report(api.FaultValidator, "starting", "this validator is starting: %.0f%% of the sample answers, and rounds need %.0f%%",
			100*status.SampleResponseRate, 100*requiredResponseRate)
	case status.ValidatorCount > 1 && status.HeardPeerCount == 0 && status.Connectivity.Blocked == "":
		return report(api.FaultValidator, codeIsolated,
			"no other validator is heard: inbound or outbound UDP is blocked, possibly with TCP, or an address in the genesis is wrong, or the others do not run network %s with %s",
			status.NetworkID, status.GetWireVersions())
	case isTrafficPartial:
		return partialDiagnosis
	case status.HighestCertificate > status.Checkpoint+maxCheckpointLag:
		return report(api.FaultValidator, "catching_up", "this validator is at checkpoint %d, and the network is at %d", status.Checkpoint, status.HighestCertificate)
	case isStalled && status.IsStale && status.HighestCertificate == 0:
		return report(api.FaultNetwork, "stalled_stale",
			"no checkpoint is known, and this validator cannot start a network because its data directory is not formatted for its key; "+
				"if the network has run before, start a validator that has kept its disk; only for a new network, see 'voltra node format --help'")
	case isStalled && status.IsStale:
		return report(api.FaultNetwork, "stalled_stale",
			"no checkpoint for %s, and this validator cannot help because its disk is marked stale; see 'voltra node vouch --help'", checkpointAge.Round(time.Second))
	case isStalled && status.State != replica.StateVoting.String():
		return report(api.FaultNetwork, "stalled", "no checkpoint for %s; %d others with %s are heard, and this validator does not vote: %s",
			checkpointAge.Round(time.Second), status.HeardPeerCount, status.GetWireVersions(), status.Detail)
	case isStalled:
		return report(api.FaultNetwork, "stalled", "no checkpoint for %s; one needs %d of %d validators, and %d others are heard; only those with %s can be heard",
			checkpointAge.Round(time.Second), parameters.Quorum, status.ValidatorCount, status.HeardPeerCount, status.GetWireVersions())
	case !status.IsReady && status.State != replica.StateVoting.String():
		return report(api.FaultValidator, "joining", "this validator does not vote yet: %s", status.Detail)
	case status.FsyncMillis > float64(maxSyncDuration.Milliseconds()):
		return report(api.FaultValidator, "slow_disk", "the last fsync took %.0f ms, expected at most %s; every vote waits for it", status.FsyncMillis, maxSyncDuration)
	case status.Connectivity.FaultMargin < 0 && !isStarting:
		return report(api.FaultNetwork, "no_quorum", "%d of %d validators are reachable, and a checkpoint needs %d",
			parameters.Quorum+status.Connectivity.FaultMargin, status.ValidatorCount, parameters.Quorum)
	case status.SampleResponseRate < requiredResponseRate:
		return report(api.FaultNetwork, "low_response", "%.0f%% of the sample answers, and rounds need %.0f%%; only checkpoints can finalize payments",
			100*status.SampleResponseRate, 100*requiredResponseRate)
	case !status.IsReady:
		return report(api.FaultValidator, "not_ready", "this validator votes, but answers terminals with 503: %s", cmp.Or(status.Detail, "its event loop is late"))
	case clockOffset.Abs() > maxClockOffset:
		return report(api.FaultValidator, "clock_skew", "this machine's clock differs from the network's by %s; synchronize it with NTP", clockOffset.Round(time.Second))
	}
	return report(api.FaultNone, codeHealthy, "this validator votes, and checkpoints advance")
}

// overloadDiagnoses replace that of a healthy validator which has recently declined a payment, by gateway.Overload.
var overloadDiagnoses = [...]api.Diagnosis{
	gateway.OverloadLanes: {
		Fault: api.FaultNetwork, Code: codeOverloaded, Message: "this validator declines payments with status 429, because the lanes do not take those that it has forwarded",
	},
	gateway.OverloadProcessors: {
		Fault: api.FaultValidator, Code: "saturated", Message: "this validator declines payments with status 429, because its processors do not keep up",
	},
}

func diagnoseLateness(lateness gateway.Lateness) api.Diagnosis {
	return api.Diagnosis{Fault: api.FaultNetwork, Code: codeSlowPayments, Message: fmt.Sprintf(
		"%d of this validator's %d payments of the last %s had no outcome within %s, expected at most 1%%; the metric voltra_finality_seconds has their times",
		lateness.LateCount, lateness.PaymentCount, gateway.LatenessWindow, gateway.PromisedLatency)}
}

// CompareWithPeers corrects a validator's own diagnosis with the statuses of other validators,
// which reach the caller by another path than the validator's transport.
func CompareWithPeers(own *api.Status, peers []*api.Status) api.Diagnosis {
	if own.Diagnosis.Fault == api.FaultNone || own.Diagnosis.Code == codeOverloaded || own.Diagnosis.Code == codeSlowPayments || len(peers) == 0 {
		return own.Diagnosis
	}
	healthyCount, stalledCount, otherVersion := 0, 0, 0
	for _, peer := range peers {
		switch _, mismatch := own.GetWireVersions().Negotiate(peer.GetWireVersions()); {
		case peer.NetworkID != own.NetworkID:
			return api.Diagnosis{Fault: api.FaultValidator, Code: "wrong_genesis",
				Message: fmt.Sprintf("this validator runs network %s, and a peer runs %s", own.NetworkID, peer.NetworkID)}
		case mismatch != nil:
			otherVersion = max(otherVersion, peer.WireVersion)
		case peer.Diagnosis.Fault == api.FaultNone:
			healthyCount++
		case peer.CheckpointAgeMillis > maxCheckpointAge.Milliseconds():
			stalledCount++
		}
	}
	if own.Diagnosis.Fault == api.FaultNetwork && 2*healthyCount > len(peers) {
		return api.Diagnosis{Fault: api.FaultValidator, Code: "partitioned",
			Message: fmt.Sprintf("%d of %d peers are healthy, so this validator is cut off from most of the network", healthyCount, len(peers))}
	}
	if otherVersion != 0 && (own.Diagnosis.Fault == api.FaultNetwork || own.Diagnosis.Code == codeIsolated && 2*healthyCount <= len(peers)) {
		return diagnoseVersionMismatch(own.WireVersion, otherVersion)
	}
	if own.Diagnosis.Code == codeIsolated && 2*stalledCount > len(peers) {
		return api.Diagnosis{Fault: api.FaultNetwork, Code: "stalled",
			Message: fmt.Sprintf("no other validator is heard, and checkpoints have also stopped on %d of %d peers", stalledCount, len(peers))}
	}
	return own.Diagnosis
}

// diagnoseVersionMismatch assigns the fault to the side with the lower wire version.
func diagnoseVersionMismatch(ownVersion, peerVersion int) api.Diagnosis {
	fault, outdatedSide := api.FaultValidator, "this validator"
	if peerVersion < ownVersion {
		fault, outdatedSide = api.FaultNetwork, "that peer"
	}
	return api.Diagnosis{Fault: fault, Code: "version_mismatch",
		Message: fmt.Sprintf("this validator has wire version %d and a peer has %d, so they cannot connect; upgrade %s", ownVersion, peerVersion, outdatedSide)}
}
