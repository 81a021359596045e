package faultrun

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/payment"
)

const (
	riderCount = 10
	// retailWalletCount covers the operator, and each rider with its shop.
	retailWalletCount = 1 + 2*riderCount
	// stepTimeout covers a fault, the recovery from it, and the checkpoints that a step waits for.
	stepTimeout = 2 * recoveryTimeout
)

// retail drives the Go SDK as one operator with its buses and depots, and as its riders and their shops.
type retail struct {
	*run
	sdkNetwork *client.Network
	clients    []*client.Client
	operator   *payment.Key
	riders     []*rider
	buses      []*client.FareReader
	roundCount int

	mutex sync.Mutex // guards fares and run.violations
	fares []client.Fare
}

// retailRound runs the two phases of a round beside a fault or a change of the validators. In the first, the riders top up and tap.
// In the second, two depots capture all fares at once, while the riders buy, get refunds and replace their keys.
// Each function starts its phase, calls its argument, and returns when both have ended.
type retailRound func(takeFares, captureFares func(meanwhile func()))

// runRetail runs the rounds and audits the accounts.
func (r *run) runRetail(rounds []retailRound) {
	s := &retail{run: r, operator: r.getReservedKey(0), roundCount: len(rounds)}
	defer s.closeClients()
	if r.requireSuccess(s.createActors()); r.ctx.Err() != nil {
		return
	}
	s.runRiders((*rider).prepareAccount)
	for round, runRound := range rounds {
		var running sync.WaitGroup
		runRound(func(meanwhile func()) {
			running.Go(func() { s.runRiders(func(current *rider) { current.takeFares(round) }) })
			meanwhile()
			running.Wait()
		}, func(meanwhile func()) {
			running.Go(func() { s.runDepots() })
			running.Go(func() { s.runRiders(func(current *rider) { current.makePurchase(round) }) })
			running.Go(func() { s.runRiders(func(current *rider) { current.requestEarlyRelease() }) })
			r.sleepFor(time.Duration(r.random.IntN(400)) * time.Millisecond)
			meanwhile()
			running.Wait()
			r.logStep("round %d has ended, with %d fares so far", round, len(s.fares))
		})
	}
	s.runRiders((*rider).releaseDeposit)
	s.auditAccounts(s.auditCaptures(s.runDepots(), s.riders[0].firstKey.GetAddress()))
}

// injectRetail has one round for each fault.
func injectRetail(r *run) {
	// Each fault lasts until its argument returns, or interrupts it.
	faults := []func(runRound func(onCapture func())){
		func(runRound func(func())) {
			r.setFaultyMode(scenario.FaultyMixed)
			runRound(func() {})
			r.setFaultyMode(scenario.FaultyNone)
		},
		func(runRound func(func())) {
			undo := interruptByPartition(r, r.faulty...)
			runRound(func() {})
			r.holdFault(0, undo)
		},
		func(runRound func(func())) {
			var undo func()
			runRound(func() { undo = interruptByKill(r, r.faulty...) })
			r.holdFault(0, undo)
		},
		func(runRound func(func())) {
			runRound(func() {
				r.exemptFromLatency(settleTime, func() { r.holdFault(faultTime, interruptByPartition(r, r.honest[:r.options.ValidatorCount/2]...)) })
			})
		},
		func(runRound func(func())) { runRound(func() { r.interruptAll(interruptByKill, time.Second) }) },
	}
	var rounds []retailRound
	for _, injectFault := range faults {
		rounds = append(rounds, func(takeFares, captureFares func(func())) {
			injectFault(func(onCapture func()) {
				takeFares(func() {})
				captureFares(onCapture)
			})
		})
	}
	r.runRetail(rounds)
}

// getReservedKey returns a test wallet that is not the recorder's.
func (r *run) getReservedKey(index int) *payment.Key {
	return payment.NewKey(genesis.DeriveTestWalletSeed(uint64(r.network.Genesis.Accounts.Count - 1 - index)))
}

// listGateways returns the URLs of all validators in an order of its own for each index. Every other one prefers the faulty validators.
func (r *run) listGateways(index int) (gateways []string) {
	order, urls := rand.New(rand.NewPCG(r.options.Seed, uint64(index))).Perm(r.options.ValidatorCount), r.network.GetAPIURLs()
	if index%2 == 0 {
		order = slices.Concat(r.faulty, order)
	}
	for _, validator := range order {
		gateways = append(gateways, urls[validator])
	}
	return gateways
}

func (s *retail) getPath(format string, arguments ...any) string {
	return filepath.Join(s.options.Directory, fmt.Sprintf(format, arguments...))
}

func (s *retail) createActors() (err error) {
	if s.sdkNetwork, err = client.ParseNetwork(s.network.Genesis.Encode()); err != nil {
		return err
	}
	for index := range riderCount {
		sdk, err := client.New(client.Config{Network: s.sdkNetwork, Gateways: s.listGateways(index)})
		if err != nil {
			return err
		}
		s.clients = append(s.clients, sdk)
		s.riders = append(s.riders, s.newRider(index))
	}
	for index := range busCount {
		bus, err := client.OpenFareReader(client.FareReaderConfig{NetworkID: s.sdkNetwork.GetID(), Operator: s.operator.GetAddress(), Path: s.getPath("bus-%d.log", index), Limit: busLimit})
		if err != nil {
			return err
		}
		s.buses = append(s.buses, bus)
	}
	return nil
}

func (s *retail) closeClients() {
	for _, current := range s.riders {
		for _, wallet := range current.wallets {
			s.requireSuccess(wallet.Close())
		}
	}
	for _, bus := range s.buses {
		s.requireSuccess(bus.Close())
	}
	for _, sdk := range s.clients {
		sdk.Close()
	}
}

func (s *retail) runRiders(step func(*rider)) {
	var running sync.WaitGroup
	for _, current := range s.riders {
		if s.ctx.Err() == nil {
			running.Go(func() { step(current) })
		}
	}
	running.Wait()
}

func (s *retail) addViolation(promise promises.Promise, format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.violations = append(s.violations, violation{promise, fmt.Sprintf("at %s: %s", s.recorder.GetElapsed(), fmt.Sprintf(format, arguments...))})
}

// repeatStep repeats a step after any error, as its documentation allows, and fails the run after stepTimeout.
func (s *retail) repeatStep(description string, step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, recoveryTimeout)
		err := step(attemptContext)
		if cancelAttempt(); err == nil {
			return
		}
		if s.logStep("%s: %v", description, err); !promises.SleepFor(ctx, time.Second) {
			s.requireSuccess(errors.Join(fmt.Errorf("%s has not succeeded within %v", description, stepTimeout), err))
			return
		}
	}
}

// readBalance returns a proven balance, or 0 for an address without an account.
func (s *retail) readBalance(address payment.Address) (balance uint64) {
	s.repeatStep("read an account", func(ctx context.Context) error {
		account, err := s.clients[1].GetAccount(ctx, address)
		balance = account.Balance
		return err
	})
	return balance
}

// auditAccounts checks that each rider's money is where its verified outcomes have put it. captured is by owner.
func (s *retail) auditAccounts(captured map[payment.Address]uint64) {
	s.sleepFor(2 * time.Second) // An account read can be 1 s old.
	revenue := uint64(genesis.TestWalletBalance)
	for _, amount := range captured {
		revenue += amount
	}
	if balance := s.readBalance(s.operator.GetAddress()); balance != revenue && s.ctx.Err() == nil {
		s.addViolation(promises.PromiseReserves, "the operator has %d, expected %d from the reported captures", balance, revenue)
	}
	s.runRiders(func(current *rider) { current.auditAccounts(captured[current.address]) })
	if header := s.readRecentHeader(); header != nil {
		for _, banned := range header.Schedule.Banned {
			if validator := int(s.snapshot.Current.Validators[banned].PeerID); !slices.Contains(s.faulty, validator) {
				s.addViolation(promises.PromiseReplacedKey, "the honest validator %d is banned", validator)
			}
		}
	}
}
