package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/operator"
)

// joinGatewayCount is the number of validators that a successor and its operator ask.
const joinGatewayCount = 4

// successors runs the local validators whose keys replace those of seats.
// Successor i has the files and the placement of validator ValidatorCount+i, and takes the seat of Plan.Replaced[i].
type successors struct {
	// fleet also has the placements of the successors.
	fleet *Fleet

	mutex       sync.Mutex // guards the fields below
	processes   *validatorProcesses
	timesToVote []history.Millis
	problems    []string
}

// replaceKeys starts the local successors at the start of the measured period, and returns once they vote or ctx ends.
func (s *successors) replaceKeys(ctx context.Context, original *Fleet, executable string, plan *faults.Plan) (err error) {
	if len(plan.Replaced) == 0 || monitor.SleepUntil(ctx, plan.Start) != nil {
		return nil
	}
	s.fleet = new(*original)
	if s.fleet.placements, err = assignValidators(original.Hosts, original.ValidatorCount+len(plan.Replaced), original.BasePort); err != nil {
		return err
	}
	s.processes = &validatorProcesses{fleet: s.fleet, executable: executable, children: map[int]*devnet.Process{}}
	remaining := plan.FilterHonest(original.listTargets())
	var group sync.WaitGroup
	for _, successor := range s.fleet.ListLocalValidators() {
		position := successor.Index - original.ValidatorCount
		if position < 0 {
			continue
		}
		var gatewayURLs []string
		for offset := range min(joinGatewayCount, len(remaining)) {
			gatewayURLs = append(gatewayURLs, remaining[(position*joinGatewayCount+offset)%len(remaining)].APIURL)
		}
		group.Go(func() {
			elapsed := history.Infinite
			err := s.replaceKey(ctx, successor.Target, membership.SeatID(plan.Replaced[position]), gatewayURLs)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if err == nil {
				elapsed = history.ConvertToMillis(time.Since(plan.Start))
			} else {
				s.problems = append(s.problems, fmt.Sprintf("the successor of validator %d is not voting: %v", plan.Replaced[position], err))
			}
			s.timesToVote = append(s.timesToVote, elapsed)
		})
	}
	group.Wait()
	return nil
}

// replaceKey returns once the successor votes.
func (s *successors) replaceKey(ctx context.Context, successor monitor.Target, seatID membership.SeatID, gatewayURLs []string) error {
	configuration := s.fleet.buildConfig(successor.Index)
	configuration.Transport.JoinURLs = gatewayURLs
	if err := s.fleet.writeValidatorFiles(successor.Index, configuration); err != nil {
		return err
	}
	if err := s.submitReplacement(ctx, successor.Index, seatID, gatewayURLs); err != nil {
		return err
	}
	s.mutex.Lock()
	err := s.processes.StartValidators(successor.Index)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	httpClient := monitor.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	return faults.WaitUntilVoting(ctx, httpClient, successor)
}

// submitReplacement acts as the operator of a seat of the genesis, whose ID is its validator's index.
func (s *successors) submitReplacement(ctx context.Context, successorIndex int, seatID membership.SeatID, gatewayURLs []string) error {
	network, err := client.LoadNetwork(s.fleet.getPath(genesisName))
	if err != nil {
		return err
	}
	sdk, err := client.New(client.Config{Network: network, Gateways: gatewayURLs})
	if err != nil {
		return err
	}
	defer sdk.Close()
	operatorSeed := s.fleet.deriveValidatorSeed(int(seatID))
	request := operator.JoinRequest{
		NetworkID: s.fleet.Genesis.NetworkID, Validator: s.fleet.buildDescriptor(successorIndex), OperatorKey: keyring.DerivePublicKey(operatorSeed), SeatID: &seatID,
	}
	if err := request.Sign(s.fleet.deriveValidatorSeed(successorIndex)); err != nil {
		return err
	}
	operators := operator.Client{SDK: sdk, Genesis: s.fleet.Genesis}
	snapshot, err := operators.FetchSnapshot(ctx, 0)
	if err != nil {
		return err
	}
	body := new(request.GetDescriptor()).AppendTo(nil)
	encoded, err := snapshot.SignRequest(operatorSeed, operator.Request{Kind: governance.KindReplaceKeys, Body: body, ValidEpochs: governance.EpochsPerDay})
	if err != nil {
		return err
	}
	_, err = operators.Submit(ctx, snapshot, encoded)
	return err
}

// stopProcesses requires that replaceKeys has returned.
func (s *successors) stopProcesses() {
	if s.processes != nil {
		s.processes.stopValidators(slices.Collect(maps.Keys(s.processes.children)), syscall.SIGTERM)
	}
}
