package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/wire"
)

// This file connects the fencing.Guard to the sessions (R19).

// maxRegisterLead exceeds the epochs by which a vote of the present chain can be above a current follower's highest certificate.
const maxRegisterLead = protocol.LiveEpochCount + maxCheckpointLag

// openGuard sets n.guard if the configuration has a register.
func (n *node) openGuard() (closeRegister func(), err error) {
	configuration := n.options.Config
	if !configuration.Fencing.IsEnabled() {
		_, hasMark, err := storage.ReadRegisterMark(configuration.Storage.DataDirectory)
		if hasMark {
			err = fmt.Errorf("data directory %s has a fencing register, but fencing.endpoints is empty; restore that setting, or see 'voltra node register remove --help'",
				configuration.Storage.DataDirectory)
		}
		return func() {}, err
	}
	register, err := openRegister(&configuration.Fencing, n.Identity)
	if err != nil {
		return nil, err
	}
	hostname, _ := os.Hostname() // The name only helps an operator to find the process.
	n.guard = n.processGuard
	n.guard.SetConfig(fencing.Config{
		Register: register, Owner: fmt.Sprintf("%s/%d/%s", hostname, os.Getpid(), rand.Text()),
		RetryInterval: registerRequestTimeout, ObserveRequest: n.observeRegisterRequest,
		GetWireVersion: func() int { return n.Membership.GetLatest().ProtocolVersion },
	})
	return register.Close, nil
}

func (n *node) observeRegisterRequest(operation string, duration time.Duration, err error) {
	if err != nil {
		n.metrics.registerFailures.Inc()
		n.health.registerFailure.Store(new(fmt.Errorf("%w: %w", fencing.ErrUnreachable, err)))
		return
	}
	n.metrics.registerSeconds.WithLabelValues(operation).Observe(duration.Seconds())
	n.health.registerFailure.Store(nil)
}

// runGuardedSession is runSession, for which an outage of the register is a crash and a restart.
func (n *node) runGuardedSession(ctx context.Context, options storage.Options) (err error) {
	if n.guard != nil {
		err = n.guard.CheckRegister()
	}
	if err == nil {
		err = n.runSession(ctx, options)
	}
	if !errors.Is(err, fencing.ErrUnreachable) {
		return err
	}
	if detail := fencing.ErrUnreachable.Error(); n.health.status.Load().Detail != detail {
		n.health.setUnavailable(detail)
		n.logger.Error("this validator does not vote until its register answers", "error", err)
	}
	return nil
}

// waitAsFenced keeps a fenced process silent until ctx ends. If it exited, a supervisor would restart it, which would fence its successor.
func (n *node) waitAsFenced(ctx context.Context, cause error) {
	n.health.registerFailure.Store(&cause)
	n.health.setUnavailable(fencing.ErrFenced.Error())
	n.logger.Error("this process is fenced, and stays silent until it is restarted", "error", cause)
	_ = n.transport.Close() // Run returns the error. Peers try another address of this validator only if this one is silent.
	<-ctx.Done()
}

// acquireRegister returns replica.Config.MissingVoteEpoch, and marks recovery as stale if that is not 0.
func (s *session) acquireRegister(recovery *storage.Recovery) (missingVoteEpoch uint64, err error) {
	n := s.node
	if n.guard == nil {
		return 0, nil
	}
	mark, _, err := storage.ReadRegisterMark(n.options.Config.Storage.DataDirectory)
	if err != nil {
		return 0, err
	}
	if missingVoteEpoch, err = n.guard.AcquireRegister(s.getTimedStore(), recovery.Records, mark.RegisterID, recovery.IsStale); err != nil {
		return 0, err
	}
	if n.health.missingVoteEpoch.Store(missingVoteEpoch); missingVoteEpoch != 0 {
		n.logger.Warn("the data directory is behind its fencing register and is marked stale; no vouch applies",
			"checkpoint", s.store.GetStoredNumber(), "missing_vote_epoch", missingVoteEpoch)
		recovery.IsStale = true
	}
	return missingVoteEpoch, s.store.SetRegisterMark(storage.RegisterMark{RegisterID: n.guard.GetRegisterID(), MissingVoteEpoch: missingVoteEpoch})
}

func (s *session) startWALWriter() *walWriter {
	if guard := s.node.guard; guard != nil {
		return startWALWriter(guard, guard.ConfirmOwnership)
	}
	return startWALWriter(s.getTimedStore(), nil)
}

// holdAnswers moves the messages that need the register's confirmation to actions.SyncedMessages.
// Only requests and data that the receiver verifies are exempt, so a new kind waits by default.
func holdAnswers(actions *protocol.Actions) {
	exempt := actions.Messages[:0]
	for _, message := range actions.Messages {
		switch replica.GetMessageKind(message.Payload) {
		case wire.KindForward, wire.KindLaneShard, wire.KindSampleShard, wire.KindShard, wire.KindBatch, wire.KindCertificate, wire.KindBundleNotice, wire.KindBundle,
			wire.KindBatchRequest, wire.KindCertificateRequest, wire.KindBundleRequest, wire.KindAttestationRequest, wire.KindProgressRequest, wire.KindReadPoll, wire.KindLease:
			exempt = append(exempt, message)
		default:
			actions.SyncedMessages = append(actions.SyncedMessages, message)
		}
	}
	actions.Messages = exempt
}

func (h *health) getRegisterFailure() error {
	if failure := h.registerFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// diagnoseRegister returns status.Diagnosis, unless the register keeps this validator from voting.
func (h *health) diagnoseRegister(status *api.Status) api.Diagnosis {
	switch failure, missingVoteEpoch := h.getRegisterFailure(), h.missingVoteEpoch.Load(); {
	case errors.Is(failure, fencing.ErrFenced):
		return api.Diagnosis{Fault: api.FaultValidator, Code: "fenced", Message: fmt.Sprintf("%v; stop this process, because a restart would fence that one", failure)}
	case failure != nil:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "register_unreachable", Message: fmt.Sprintf("%v; this validator votes again once etcd answers", failure)}
	case status.Diagnosis.Code == "stalled_stale" && status.Checkpoint < missingVoteEpoch:
		return api.Diagnosis{Fault: api.FaultNetwork, Code: "stalled_behind_register", Message: fmt.Sprintf(
			"no checkpoint forms, and this validator cannot help: its disk has checkpoint %d and lacks registered votes up to epoch %d, which no vouch overrides; "+
				"see \"Fencing register\" in docs/operations.md", status.Checkpoint, missingVoteEpoch)}
	case status.Diagnosis.Code == "joining" && status.HighestCertificate > 0 && missingVoteEpoch > status.HighestCertificate+maxRegisterLead:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "register_ahead", Message: fmt.Sprintf(
			"the fencing register has votes up to epoch %d, and the network is at checkpoint %d; if the network was restored to an earlier checkpoint, "+
				"stop every process of this key, and run 'voltra node register reset --discard-registered-votes'", missingVoteEpoch, status.HighestCertificate)}
	}
	return status.Diagnosis
}

func (o metricOutput) addRegister(h *health, checkpoint uint64) {
	failure := h.getRegisterFailure()
	o.addFlag("register_unreachable", "1 if the last request to the fencing register has failed.", errors.Is(failure, fencing.ErrUnreachable))
	o.addFlag("fenced", "1 if another process has acquired the fencing register.", errors.Is(failure, fencing.ErrFenced))
	o.addFlag("behind_register", "1 if the disk lacks registered votes that still bind the validator.", checkpoint < h.missingVoteEpoch.Load())
}
