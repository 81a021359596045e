package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

const (
	// heardWindow is how long a peer counts as heard after a message.
	heardWindow = 10 * time.Second
	// startDuration is how long a new replica may take to hear from its peers.
	startDuration = 3 * time.Second
	// diagnosisInterval is the least time between two log lines about the diagnosis.
	diagnosisInterval = 5 * time.Second
	// overloadWindow is how long a decline by the admission limit shows in the status.
	overloadWindow = 5 * time.Second
)

// health collects what the validator observes about itself and the network, and logs the changes.
// Only the goroutine of the event loop calls the methods that are not getters.
type health struct {
	identity  *Identity
	logger    *slog.Logger
	startTime time.Time
	versions  wire.VersionRange
	// getReport is set before the first call of getStatus.
	getReport func() transport.Report
	view      atomic.Pointer[memberView]
	// governance is the state after the applied checkpoint, or nil.
	governance atomic.Pointer[governance.State]

	certificates atomic.Pointer[certificateStore] // nil until the API listens

	status  atomic.Pointer[replica.Status]
	archive atomic.Pointer[archive.Archive] // nil unless the validator runs in archive mode
	// restoreFailure is the error of a restore from the archive, which is not repeated until the next start.
	restoreFailure atomic.Pointer[error]
	// admissionWait is the diagnosis of a node that has no peer ID yet, and otherwise nil.
	admissionWait          atomic.Pointer[api.Diagnosis]
	hasOnlyStalledJoinURLs atomic.Bool
	// registerFailure is nil unless the fencing register is unreachable or has another owner.
	registerFailure atomic.Pointer[error]
	// missingVoteEpoch is that of the latest replica.Config.
	missingVoteEpoch atomic.Uint64
	writes           pendingWrites
	lastSync         atomic.Int64 // a time.Duration
	// The following are offsets from startTime, as time.Duration. replicaOffset is 0 while the
	// store is being opened, and a peer that was never heard has 0.
	replicaOffset    atomic.Int64
	checkpointOffset atomic.Int64
	statusOffset     atomic.Int64
	heardOffsets     []atomic.Int64
	// peerStatusOffsets are those of each peer's last status.
	peerStatusOffsets []atomic.Int64
	// overloadOffsets are those of the last decline, by gateway.Overload.
	overloadOffsets [len(overloadDiagnoses)]atomic.Int64

	nextDiagnosis time.Time
	loggedCode    string
}

func newHealth(now time.Time, identity *Identity, logger *slog.Logger) *health {
	h := &health{
		identity: identity, logger: logger, startTime: now,
		heardOffsets:      make([]atomic.Int64, membership.PeerIDCount),
		peerStatusOffsets: make([]atomic.Int64, membership.PeerIDCount),
		nextDiagnosis:     now.Add(diagnosisInterval), loggedCode: codeHealthy,
	}
	members := identity.Membership.GetLatest()
	h.view.Store(&memberView{members: members, selfIndex: members.FindIndex(identity.Self)})
	h.status.Store(&replica.Status{})
	h.recordLoading()
	return h
}

func (h *health) recordMessage(now time.Time, received transport.Received) {
	offset := int64(now.Sub(h.startTime))
	h.heardOffsets[received.From].Store(offset)
	if len(received.Payload) > 0 && wire.Kind(received.Payload[0]) == wire.KindStatus {
		h.peerStatusOffsets[received.From].Store(offset)
	}
}

func (h *health) recordReplies(now time.Time, replies []gateway.Reply) {
	for index := range replies {
		if overload := replies[index].Overload; overload != gateway.OverloadNone {
			h.overloadOffsets[overload].Store(int64(now.Sub(h.startTime)))
		}
	}
}

func (h *health) recordCheckpoint(now time.Time) {
	h.checkpointOffset.Store(int64(now.Sub(h.startTime)))
}

// recordLoading publishes that the store is being opened, during which no message is read.
func (h *health) recordLoading() {
	h.replicaOffset.Store(0)
	h.setUnavailable("loading the accounts from disk")
}

// recordReplicaStart takes the header of the last stored checkpoint.
func (h *health) recordReplicaStart(now time.Time, header *ledger.Header) {
	h.replicaOffset.Store(int64(now.Sub(h.startTime)))
	h.recordCheckpoint(now)
	if checkpointTime := time.UnixMilli(int64(header.TimeMillis)); checkpointTime.Sub(now) > maxClockOffset {
		h.logger.Warn("this machine's clock is behind the last stored checkpoint; synchronize it with NTP",
			"checkpoint_time", checkpointTime.UTC(), "clock", now.UTC())
	}
}

// setUnavailable publishes that no replica runs.
func (h *health) setUnavailable(detail string) {
	last := h.status.Load()
	h.status.Store(&replica.Status{
		State: replica.StateSyncing, Detail: detail,
		IsStale: last.IsStale, Checkpoint: last.Checkpoint, HighestCertificate: last.HighestCertificate,
	})
}

func (h *health) setStatus(now time.Time, status replica.Status) {
	if last := h.status.Swap(&status); last.State != status.State || last.IsReady != status.IsReady {
		h.logger.Info("state changed", "state", status.State.String(), "is_ready", status.IsReady,
			"checkpoint", status.Checkpoint, "detail", status.Detail)
	}
	h.statusOffset.Store(int64(now.Sub(h.startTime)))
	if now.Before(h.nextDiagnosis) {
		return
	}
	h.nextDiagnosis = now.Add(diagnosisInterval)
	if diagnosis := h.getStatus(now).Diagnosis; diagnosis.Code != h.loggedCode {
		h.loggedCode = diagnosis.Code
		level := slog.LevelWarn
		if diagnosis.Fault == api.FaultNone {
			level = slog.LevelInfo
		}
		h.logger.Log(context.Background(), level, diagnosis.Message, "fault", diagnosis.Fault, "code", diagnosis.Code)
	}
}

// isReady ends with the replica's contact even if no tick runs, such as across a pause of the process.
// It reads the age first, so that it never pairs a new age with an old status.
func (h *health) isReady(now time.Time) bool {
	age := now.Sub(h.startTime) - time.Duration(h.statusOffset.Load())
	status := h.status.Load()
	return status.IsReady && age < status.ContactDuration && h.getRegisterFailure() == nil
}

func isRecent(eventOffset *atomic.Int64, uptime, window time.Duration) bool {
	offset := time.Duration(eventOffset.Load())
	return offset != 0 && uptime-offset < window
}

func (h *health) getStatus(now time.Time) api.Status {
	view, current, uptime := h.view.Load(), h.status.Load(), now.Sub(h.startTime)
	status := api.Status{
		ValidatorIndex:         view.selfIndex,
		ValidatorCount:         len(view.members.Validators),
		WireVersion:            int(h.versions.Max),
		MinWireVersion:         int(h.versions.Min),
		ActiveWireVersion:      view.members.ProtocolVersion,
		IsReady:                h.isReady(now),
		IsStale:                current.IsStale,
		Detail:                 current.Detail,
		HighestCertificate:     current.HighestCertificate,
		CheckpointAgeMillis:    (uptime - time.Duration(h.checkpointOffset.Load())).Milliseconds(),
		View:                   current.View,
		SampleResponseRate:     current.SampleResponseRate,
		PendingEntryCount:      current.PendingEntryCount,
		OldestPendingAgeMillis: current.OldestPendingAge.Milliseconds(),
		OpenConflictCount:      current.OpenConflictCount,
		ClockOffsetMillis:      current.ClockOffset.Milliseconds(),
		FsyncMillis:            time.Duration(h.lastSync.Load()).Seconds() * 1000,
	}
	status.NetworkID, status.State, status.Checkpoint = h.identity.Genesis.NetworkID, current.State.String(), current.Checkpoint
	if diagnosis := h.admissionWait.Load(); diagnosis != nil {
		status.Diagnosis = h.diagnoseAdmissionWait(*diagnosis)
		return status
	}
	for index := range view.members.Validators {
		if isRecent(&h.heardOffsets[view.getPeerID(index)], uptime, heardWindow) {
			status.HeardPeerCount++
		}
	}
	report := h.getReport()
	memberReport := view.orderPaths(report)
	status.Connectivity = assessConnectivity(memberReport, status.ValidatorIndex, view.members.Parameters.Quorum,
		func(index int) bool { return isRecent(&h.heardOffsets[view.getPeerID(index)], uptime, recentWindow) })
	replicaOffset := time.Duration(h.replicaOffset.Load())
	isStarting := replicaOffset == 0 || uptime-replicaOffset < startDuration
	status.Diagnosis = diagnoseStatus(&status, view.members.Parameters, isStarting)
	if current.IsObserver && current.State == replica.StateFollowing && status.CheckpointAgeMillis <= maxCheckpointAge.Milliseconds() {
		status.Diagnosis = api.Diagnosis{Fault: api.FaultNone, Code: "observing", Message: current.Detail}
	}
	status.Diagnosis = h.writes.diagnoseDisk(now, status.Diagnosis)
	status.Diagnosis = diagnoseCheckpoint(&status, current, view.members.Parameters.Quorum)
	for overload, diagnosis := range overloadDiagnoses {
		offset := time.Duration(h.overloadOffsets[overload].Load())
		if status.Diagnosis.Fault == api.FaultNone && offset != 0 && uptime-offset < overloadWindow {
			status.Diagnosis = diagnosis
		}
	}
	if lateness := current.Lateness; status.Diagnosis.Fault == api.FaultNone && 100*lateness.LateCount > lateness.PaymentCount {
		status.Diagnosis = diagnoseLateness(lateness)
	}
	if certificates := h.certificates.Load(); certificates != nil {
		status.Diagnosis = certificates.diagnoseExpiry(now, status.Diagnosis)
	}
	if opened := h.archive.Load(); opened != nil {
		archiveHealth := opened.GetHealth()
		if diagnosis, hasFault := diagnoseArchive(archiveHealth, current.Checkpoint); hasFault && status.Diagnosis.Fault == api.FaultNone {
			status.Diagnosis = diagnosis
		}
		status.Diagnosis = diagnoseLostCheckpoints(&status, archiveHealth, h.restoreFailure.Load())
	}
	status.Diagnosis = h.diagnoseRegister(&status)
	switch {
	case isStarting, view.selfIndex < 0:
	case current.State == replica.StateSyncing: // It gets no statuses, so it discounts only itself.
		status.Connectivity.FaultMargin--
	default:
		limitFaultMargin(&status, view.members.Parameters)
		h.discountCutLinks(view, &status.Connectivity, uptime)
	}
	if next := h.findScheduledChange(view); next != nil && !isStarting {
		discountScheduledChange(&status.Connectivity, view.members, next, h.identity.Self, report.Paths)
	}
	status.Diagnosis.Message += describeConnectivity(view.members, &status.Connectivity) + describeAlternates(view.members, memberReport.Paths)
	return status
}
