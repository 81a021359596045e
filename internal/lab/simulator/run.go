package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

const (
	// conditionSteps is the interval between the evaluations of a phase's end condition.
	conditionSteps = 100
	// maxStartSpread is the time over which the validators first start.
	maxStartSpread = 100 * time.Millisecond
	// probeIndex is the item index of the payment that shows convergence.
	probeIndex = math.MaxUint32
)

// probeState tracks the payments of a wallet that the workload does not use.
type probeState struct {
	item            workload.Item
	isOpen, isFinal bool
}

// Run simulates config. It returns an error if the Config is invalid, ctx ends, or a validator
// panics or fails. Safety violations and a failure to converge are in the Result: see Result.GetError.
func Run(ctx context.Context, config Config) (*Result, error) {
	s, err := newSimulation(config)
	if err != nil {
		return nil, err
	}
	s.workers = startWorkerPool(s.shards, cmp.Or(max(config.WorkerCount, 0), runtime.GOMAXPROCS(0)))
	defer s.workers.stopWorkers()
	obstacle, err := s.startValidators(ctx)
	if err == nil && obstacle != "" {
		obstacle = "at the start: " + obstacle
	} else if err == nil {
		if err = s.runLoad(ctx); err == nil {
			if obstacle, err = s.waitForConvergence(ctx); obstacle != "" {
				obstacle = fmt.Sprintf("%d honest validators have a current disk, and a quorum is %d; %s", s.countCurrentDisks(), s.genesis.Parameters.Quorum, obstacle)
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("seed %d at %v of virtual time: %w", config.Seed, s.now.getDuration(), err)
	}
	return s.buildResult(obstacle), nil
}

// runUntil runs steps until findObstacle returns "" or timeout has passed, and returns its last result.
func (s *simulation) runUntil(ctx context.Context, timeout time.Duration, findObstacle func() string) (obstacle string, err error) {
	for deadline := s.now + roundUpToSteps(timeout); ctx.Err() == nil; {
		for range conditionSteps {
			if err := s.runStep(); err != nil {
				return "", err
			}
		}
		if obstacle = findObstacle(); obstacle == "" || s.now >= deadline {
			return obstacle, nil
		}
	}
	return "", ctx.Err()
}

func (s *simulation) startValidators(ctx context.Context) (obstacle string, err error) {
	spreadSteps := int(roundToSteps(maxStartSpread))
	startsByStep := make([][]*validator, spreadSteps)
	for _, next := range s.validators {
		startStep := s.random.IntN(spreadSteps)
		startsByStep[startStep] = append(startsByStep[startStep], next)
	}
	for _, starts := range startsByStep {
		for _, next := range starts {
			err = errors.Join(err, next.startProcess())
		}
		if err = errors.Join(err, s.runStep()); err != nil {
			return "", err
		}
	}
	return s.runUntil(ctx, s.config.ConvergenceTimeout, func() string { return s.findUnreadyValidator(0) })
}

// findUnreadyValidator describes the first honest validator that is not ready and voting at checkpoint or later.
func (s *simulation) findUnreadyValidator(checkpoint uint64) string {
	for _, next := range s.validators {
		if s.plan.IsFaulty(next.index) || s.changes.members.FindIndex(next.index) < 0 {
			continue
		}
		if next.process == nil {
			return fmt.Sprintf("validator %d is down", next.index)
		}
		if status := next.process.unwrapped.GetStatus(); status.State != replica.StateVoting || !status.IsReady || status.Checkpoint < checkpoint {
			return fmt.Sprintf("validator %d is %s; expected it ready and voting at checkpoint %d or later", next.index, formatStatus(status), checkpoint)
		}
	}
	return ""
}

// runLoad returns when the faults have ended and every payment has a result.
func (s *simulation) runLoad(ctx context.Context) error {
	s.isLoaded, s.startStep = true, s.now+roundUpToSteps(s.plan.WarmUp)
	s.history.Start = s.getTime().Add(-s.GetOffset())
	s.signer = workload.NewSigner(s.genesis.NetworkID, s.history.Start, genesis.DeriveTestWalletSeed)
	s.scheduleMeasurements()
	s.scheduleFaults()
	if len(s.config.MembershipSteps) > 0 {
		s.scheduleAction(s.GetOffset(), s.driveMembership)
	}
	if s.plan.Faulty == scenario.FaultyCrash {
		s.scheduleAction(s.plan.CrashOffset, func() (err error) {
			for _, index := range s.plan.FaultyValidators {
				err = errors.Join(err, s.validators[index].startFault(Fault{Kind: FaultKill}))
			}
			return err
		})
	}
	// Every sale ends at its timeout, so this limit is only a guard.
	obstacle, err := s.runUntil(ctx, 5*maxFaultDuration, func() string {
		if _, hasNext := s.plan.Source.GetNextOffset(); hasNext || s.openCount > 0 || len(s.actions) > 0 {
			return "the workload has not ended"
		}
		return ""
	})
	if obstacle != "" {
		return errors.New(obstacle)
	}
	return err
}

// waitForConvergence requires that every honest validator votes, that a new payment becomes final,
// and that every honest validator then applies the checkpoints of all final payments.
func (s *simulation) waitForConvergence(ctx context.Context) (obstacle string, err error) {
	if s.config.VouchAfter > 0 {
		s.scheduleAction(s.faultEnd+s.config.VouchAfter, s.vouchForStaleDisks)
	}
	var requiredCheckpoint uint64
	return s.runUntil(ctx, s.faultEnd+s.config.ConvergenceTimeout-s.GetOffset(), func() string {
		if s.probe.isFinal {
			requiredCheckpoint = cmp.Or(requiredCheckpoint, uint64(s.checker.highestFinalEpoch))
			return s.findUnreadyValidator(requiredCheckpoint)
		}
		if obstacle := s.findUnreadyValidator(0); obstacle != "" {
			return obstacle
		}
		if !s.probe.isOpen {
			s.startProbe()
		}
		return "every honest validator is voting, but a new payment is not final"
	})
}

// countCurrentDisks counts the honest validators that are not stale.
// Without a quorum of them, the network waits for its operators by design (R13).
func (s *simulation) countCurrentDisks() (count int) {
	for _, next := range s.validators {
		if !s.plan.IsFaulty(next.index) && !next.disk.isStale {
			count++
		}
	}
	return count
}

func (s *simulation) vouchForStaleDisks() (err error) {
	for _, next := range s.validators {
		if next.process != nil && next.disk.isStale {
			err = errors.Join(err, next.startFault(Fault{Kind: FaultVouch}))
		}
	}
	return err
}

// startProbe pays from the probe wallet to itself. After a timeout it repeats the same payment until that expires.
func (s *simulation) startProbe() {
	wallet := uint32(s.plan.GenesisWalletCount)
	if s.probe.item.Amount == 0 || s.GetOffset() > s.probe.item.Offset+workload.Lifetime {
		sequence := s.findLatestVersion().state.GetAccount(wallet).NextSequence
		s.probe.item = workload.Item{Offset: s.GetOffset(), Sequence: sequence, Amount: 1, Index: probeIndex, Payer: wallet, Payee: wallet}
	}
	s.probe.isOpen = true
	s.scheduleSale(s.probe.item)
}

func (s *simulation) scheduleSale(item workload.Item) {
	home := s.getShard(int(item.Terminal))
	home.scheduleCall(roundToSteps(s.liars.handOver(item)), func() { home.startSale(item) })
}

func (s *simulation) runStep() error {
	for offset := s.GetOffset(); len(s.actions) > 0 && s.actions[0].offset <= offset; {
		action := s.actions[0]
		s.actions = s.actions[1:]
		if err := action.run(); err != nil {
			return errors.Join(err, s.collectShards())
		}
	}
	if s.isLoaded {
		s.signer.RaiseCheckpoint(uint64(len(s.checker.roots)))
		s.dueItems = s.plan.Source.TakeDue(s.GetOffset(), s.dueItems[:0])
		for _, item := range s.dueItems {
			s.history.Payments, s.paymentIDs = append(s.history.Payments, history.Payment{Item: item}), append(s.paymentIDs, payment.ID{})
			s.openCount++
			s.scheduleSale(item)
		}
	}
	if s.config.Adversary != nil {
		s.config.Adversary.Observe(s)
	}
	s.workers.runStep()
	if err := s.collectShards(); err != nil {
		return err
	}
	s.now++
	if s.now%roundToSteps(cacheLifetime) == 0 {
		s.cache.evictUnused()
	}
	if s.now%roundToSteps(time.Second) == 0 {
		s.sampleValidators()
	}
	return nil
}

// collectShards merges what the shards recorded in this step, in the order of their indexes.
func (s *simulation) collectShards() (err error) {
	for _, next := range s.shards {
		if len(next.observer.outcomes)+len(next.observer.transitions) > 0 {
			s.checker.checkObservations(&next.observer)
		}
		for _, result := range next.results {
			if record := result.record; record.Index == probeIndex {
				s.probe.isOpen, s.probe.isFinal = false, record.Result == workload.ResultFinal
				s.measured.convergenceTime = s.GetOffset() - s.faultEnd
			} else {
				s.history.Payments[record.Index], s.paymentIDs[record.Index] = record, result.id
				s.openCount--
				s.plan.Source.ReportResult(record.Item, record.Result)
			}
		}
		next.results = next.results[:0]
		if len(next.logLines) > 0 {
			_, writeError := s.config.EventLog.Write(next.logLines)
			next.logLines, err = next.logLines[:0], cmp.Or(err, writeError)
		}
		if err == nil {
			err = next.failure
		}
	}
	return err
}
