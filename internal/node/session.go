package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/statesync"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// session is one opening of the store, with the replica that runs on it. It implements loopHost.
type session struct {
	node       *node
	store      *storage.Store
	state      *ledger.State
	machine    Machine
	scheduler  *egress.Scheduler
	syncServer *statesync.Server
	publisher  *worker

	hasStoredConflict bool
}

// runSessions runs one session, and another after each state sync or restore from the archive.
func (n *node) runSessions(ctx context.Context) (err error) {
	configuration := n.options.Config
	n.approvals.transport, n.approvals.deniedRequests = n.transport, map[protocol.ValidatorIndex][]byte{}
	n.approvals.startReading()
	defer n.approvals.announceExit()
	closeRegister, err := n.openGuard()
	if err != nil {
		return err
	}
	defer closeRegister()
	accounts, err := accountfile.Open(n.Genesis, configuration.GenesisPath, configuration.Storage.CacheDirectory, n.getProgressOutput())
	if err != nil {
		return fmt.Errorf("load the genesis accounts: %w", err)
	}
	n.threads = newThreadPolicy(configuration.Runtime.MaxProcs, chooseWakeUps(n.Membership.GetLatest().Parameters).twoThreadCores) // after accountfile.Open, which can use every core
	tuneCollector(chooseResidentHeapBytes(configuration.Runtime.ResidentHeapMiB, len(n.Membership.GetLatest().Validators)))
	n.server.SetGenesisAccounts(accounts)
	closeArchive, err := n.openArchive(accounts)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeArchive()) }()
	options := storage.Options{
		Directory:      n.options.Config.Storage.DataDirectory,
		Genesis:        n.Genesis,
		Accounts:       accounts,
		Self:           n.Self,
		PublicKey:      keyring.DerivePublicKey(n.Seed),
		Membership:     n.Membership,
		DiskCapBytes:   n.options.Config.Storage.DiskCapMiB << 20,
		ObserveWrite:   n.health.writes.observeWrite,
		OnWriteTimeout: n.reportResult,
		Logger:         n.logger,
	}
	for {
		sessionContext, cancel := n.watchArchive(ctx)
		for err == nil && sessionContext.Err() == nil {
			err = n.runGuardedSession(sessionContext, options)
		}
		if cancel(); errors.Is(err, fencing.ErrFenced) {
			n.waitAsFenced(ctx, err)
			return nil
		}
		if err != nil || ctx.Err() != nil {
			return err
		}
		n.restoreFromArchive(ctx, options)
	}
}

// runSession returns nil when ctx ends or the store must be reopened.
func (n *node) runSession(ctx context.Context, options storage.Options) (err error) {
	n.health.recordLoading()
	store, recovery, err := storage.Open(options)
	if err != nil {
		return err
	}
	s := &session{node: n, store: store, scheduler: egress.NewScheduler()}
	n.transport.SetScheduler(s.scheduler)
	s.syncServer = statesync.NewServer(syncSource{Store: store, archive: n.archive}, len(n.Membership.GetLatest().Validators), n.archive != nil, s.scheduler, n.transport.Send)
	n.setStore(store, recovery.State)
	defer func() {
		s.syncServer.Close()
		n.setStore(nil, nil)
		err = errors.Join(err, store.Close())
	}()
	defer n.startArchiving(ctx, store)()
	if err := s.runReplica(ctx, recovery); !errors.Is(err, errNeedsSnapshot) {
		return err
	}
	debug.FreeOSMemory() // This also unmaps the old accounts before the new ones are allocated.
	return s.syncState(ctx)
}

// runReplica consumes recovery, so that nothing refers to the accounts once it returns.
func (s *session) runReplica(ctx context.Context, recovery *storage.Recovery) error {
	n := s.node
	missingVoteEpoch, err := s.acquireRegister(recovery)
	if err != nil {
		return err
	}
	s.state = recovery.State
	defer func() { s.state, s.machine = nil, nil }()
	n.server.SetAccountKeys(s.state)
	defer n.server.SetAccountKeys(nil)
	defer s.startSaleRestore(ctx)()
	n.health.recordReplicaStart(time.Now(), s.state.GetHeader())
	s.machine, err = s.newMachine(recovery, missingVoteEpoch)
	*recovery = storage.Recovery{}
	if err != nil {
		return fmt.Errorf("restore the replica: %w", err)
	}
	s.publisher = startWorker()
	loop := &eventLoop{
		loopInput: loopInput{received: n.transport.Receive(), submissions: n.submissions, queries: n.queries},
		host:      s,
		machine:   s.machine,
		self:      n.Self,
		wal:       s.startWALWriter(),
		delays:    n.metrics.delays,

		hasPartialSample: !n.Membership.GetLatest().Parameters.IsSampleComplete(),
	}
	n.approvals.yieldToReplica(ctx)
	if err = loop.run(ctx); errors.Is(err, errNeedsSnapshot) {
		n.syncingDisk.recordStatus(s.machine.GetStatus(), n.Membership)
	}
	n.approvals.startReading()
	n.threads.restoreMaxCount()
	n.health.setUnavailable("the replica has stopped")
	s.publisher.stop()
	n.server.AbandonSubmissions()
	return err
}

func buildTiming(configured config.Timing, sampleSize int) replica.Timing {
	timing := replica.GetDefaultTiming(sampleSize).WithIntervals(
		time.Duration(configured.TickMillis)*time.Millisecond, time.Duration(configured.BatchIntervalMillis)*time.Millisecond)
	timing.HasFixedRounds = configured.HasFixedRounds
	return timing
}

func (s *session) newMachine(recovery *storage.Recovery, missingVoteEpoch uint64) (Machine, error) {
	n := s.node
	conflict, err := readConflict(n.options.Config.Storage.DataDirectory)
	if err != nil {
		return nil, err
	}
	configuration := replica.Config{
		Conflict:          conflict,
		Genesis:           n.Genesis,
		Membership:        n.Membership,
		Self:              n.Self,
		SaveChange:        newChangeSaver(n.options.Config),
		Ledger:            recovery.State,
		Store:             s.store,
		Egress:            s.scheduler,
		MaxMessageBytes:   transport.GetMaxMessageBytes(n.options.Config.Transport.MaxDatagramBytes),
		Certificate:       recovery.Certificate,
		IsStale:           recovery.IsStale,
		IsVouched:         n.vouch.recordOpen(recovery),
		IsKnownCurrent:    n.syncingDisk.recordOpen(recovery, n.Membership),
		HasLostVotes:      recovery.HasLostVotes,
		AwaitsOffline:     recovery.AwaitsOffline,
		MissingVoteEpoch:  missingVoteEpoch,
		RecoveredNumber:   recovery.RecoveredNumber,
		Reservations:      recovery.Reservations,
		HasStoppedCleanly: recovery.HasStoppedCleanly,
		FollowsStateSync:  n.hasRunStateSync,
		IsArchive:         n.archive != nil,
		GetArchivedNumber: n.getArchivedNumber,
		FindDecisionAge:   n.server.FindDecisionAge,
		Records:           recovery.Records,
	}
	if n.guard != nil {
		configuration.HasRegister, configuration.FirstStampNumber = true, n.guard.GetFirstStampNumber()
	}
	_, _ = rand.Read(configuration.Seed[:]) // It never returns an error.
	supervised := replica.SupervisorConfig{Config: configuration, GetKeyring: n.getKeyring, GetTiming: n.getTiming, SignOperation: keyring.New(n.Seed, nil).Sign, Versions: n.health.versions}
	supervised.FirstOperatorKey = n.firstOperatorKey
	if n.options.CreateMachine != nil {
		return n.options.CreateMachine(supervised)
	}
	return replica.NewSupervisor(time.Now(), supervised)
}

func (n *node) getTiming(members *membership.Configuration) replica.Timing {
	timing := buildTiming(n.options.Config.Timing, members.Parameters.SampleSize)
	if n.options.EditTiming != nil {
		n.options.EditTiming(&timing)
	}
	return timing
}

// syncState installs a certified image from peers in the store. No replica runs meanwhile.
func (s *session) syncState(ctx context.Context) error {
	n := s.node
	const reason = "downloading a snapshot, because the peers' logs do not reach back to this disk"
	n.health.setUnavailable(reason)
	n.logger.Info("state sync started")
	client := statesync.NewClient(statesync.ClientConfig{
		Store: s.store, Genesis: n.Genesis, Self: n.Self, Membership: n.Membership, Send: n.transport.Send, Logger: n.logger,
		Sources:        n.listSources(),
		ReportProgress: func(progress statesync.Progress) { n.health.setUnavailable(reason + ": " + progress.String()) },
	})
	n.approvals.stopReading()
	defer n.approvals.startReading()
	result := make(chan error, 1)
	go func() { result <- client.Run(ctx) }()
	for {
		select {
		case batch := <-n.transport.Receive():
			n.approvals.answerRequests(batch)
			now := time.Now()
			for _, received := range batch {
				if isForReplica := s.routeMessage(now, received); !isForReplica {
					client.HandleMessage(received.From, received.Payload)
				} else if len(received.Payload) > 0 && wire.Kind(received.Payload[0]) == wire.KindEchoRequest {
					s.sendMessages([]protocol.Message{egress.BuildEcho(received.From, received.Payload)})
				}
			}
		case err := <-result:
			n.hasRunStateSync = true
			if err != nil && ctx.Err() == nil && !errors.Is(err, statesync.ErrNoImage) {
				return fmt.Errorf("state sync: %w", err)
			}
			n.logger.Info("state sync ended", "is_installed", err == nil)
			return nil
		}
	}
}

func (s *session) sendMessages(messages []protocol.Message) { s.node.transport.Send(messages) }

func (s *session) routeMessage(now time.Time, received transport.Received) bool {
	s.node.health.recordMessage(now, received)
	if len(received.Payload) > 0 {
		switch kind := wire.Kind(received.Payload[0]); {
		case kind == wire.KindSurveyRequest, kind == wire.KindSurveyReply:
			s.node.health.view.Load().handleSurveyMessage(now, received)
			return false
		case kind.IsStateSync():
			s.syncServer.HandleMessage(received.From, received.Payload)
			if s.node.checkpoints != nil {
				s.node.checkpoints.HandleMessage(received.From, received.Payload)
			}
			return false
		}
	}
	return true
}

func (s *session) handleApplied(now time.Time, applied []*ledger.Transition) {
	s.store.HandleCommit(s.state)
	s.node.health.recordCheckpoint(now)
	s.publisher.addTask(func() {
		for _, transition := range applied {
			s.node.server.PublishApplied(transition)
			s.node.metrics.appliedPayments.Add(float64(len(transition.Applied)))
			s.node.logger.Debug("checkpoint applied", "number", transition.Header.Number, "payment_count", len(transition.Applied))
		}
	})
}

func (s *session) publishOutcomes(replies []gateway.Reply, finalized []finality.Finalized) {
	s.node.health.recordReplies(time.Now(), replies)
	s.publisher.addTask(func() {
		s.node.server.PublishFinalized(finalized) // A reply needs the time of its payment.
		s.node.server.PublishReplies(replies)
		s.node.metrics.finalizedPayments.Add(float64(len(finalized)))
	})
}

func (s *session) publishBatches(batches []*lane.Batch, delayed []payment.ID) {
	server := s.node.server
	server.PublishDelayed(delayed)
	if server.PublishBatches(batches); len(batches) > 0 && server.HasSaleWaits() {
		copied := slices.Clone(batches)
		s.publisher.addTask(func() { server.MatchBatches(copied) })
	}
}

func (s *session) takeRequestLoad() admission.HostLoad { return s.node.server.TakeLoad() }

func (s *session) publishStatus(now time.Time, status replica.Status) {
	s.node.server.SetSaleWaitsEnabled(status.IsReady && !status.IsIsolated)
	s.node.server.SetSilenceAge(status.SilenceAge)
	s.node.server.SetAdmission(status.Admission, status.HasBacklog)
	s.node.health.setStatus(now, status)
	s.node.vouch.recordStatus(&status)
	s.tickMembership(&status)
	s.storeConflict(status.Conflict)
	s.node.threads.sampleUsage(now)
}
