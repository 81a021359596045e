package faultrun

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/operator"
	"voltra.dev/voltra/internal/replica"
)

// This file plays the operators. A validator's number in a run is its peer ID, and its voting key is also its operator key.

// boundaryTimeout limits the wait for the next change, which includes the longest notice.
const boundaryTimeout = 2 * recoveryTimeout

// boundary describes a scheduled change to the fault that runs at it.
type boundary struct {
	// number is the last checkpoint of the old configuration, and configuration the number of the new one.
	number, configuration uint64
	// members are those of the new configuration. changing are those of only one of the two.
	members, changing []int
}

// boundaryFault starts at about the time of checkpoint boundary.number, and returns the function that ends it.
type boundaryFault func(r *run, change boundary) (undo func())

func (r *run) listURLs(validators []int) (urls []string) {
	for _, validator := range validators {
		urls = append(urls, r.manifest.Validators[validator].APIURL)
	}
	return urls
}

// useOperatorClient calls use with a new client of the members, which knows only the genesis.
func (r *run) useOperatorClient(use func(context.Context, operator.Client) error) {
	if sdk := r.newClient(r.listURLs(r.members)); sdk != nil {
		defer sdk.Close()
		ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
		defer cancel()
		r.requireSuccess(use(ctx, operator.Client{SDK: sdk, Genesis: r.network.Genesis}))
	}
}

// refreshSnapshot replaces r.snapshot by a later certified state, unless the run has failed.
func (r *run) refreshSnapshot() {
	r.useOperatorClient(func(ctx context.Context, operators operator.Client) error {
		snapshot, err := operators.FetchSnapshot(ctx, r.snapshot.Source.Checkpoint+1)
		if err == nil {
			r.snapshot = snapshot
		}
		return err
	})
}

func (r *run) loadConfig(validator int) (configuration *config.Config, seed [32]byte) {
	configuration, err := config.Load(r.manifest.Validators[validator].ConfigPath)
	if err != nil {
		r.requireSuccess(err)
		return config.GetDefault(), seed
	}
	seed, err = keyfile.Load(configuration.KeyPath)
	r.requireSuccess(err)
	return configuration, seed
}

// applyOperations submits one operation for the seat of each of authors at once, and returns when all are applied.
func (r *run) applyOperations(kind governance.Kind, body []byte, authors ...int) {
	r.logStep("operation of kind %d by %v", kind, authors)
	r.useOperatorClient(func(ctx context.Context, operators operator.Client) error {
		var submissions sync.WaitGroup
		applied := make([]*operator.Snapshot, len(authors))
		for position, author := range authors {
			submissions.Go(func() {
				_, seed := r.loadConfig(author)
				encoded, err := r.snapshot.SignRequest(seed, operator.Request{Kind: kind, Body: body, ValidEpochs: governance.EpochsPerDay})
				if err == nil {
					applied[position], err = operators.Submit(ctx, r.snapshot, encoded)
				}
				r.requireSuccess(err)
			})
		}
		submissions.Wait()
		for _, snapshot := range applied {
			if snapshot != nil && snapshot.Source.Checkpoint > r.snapshot.Source.Checkpoint {
				r.snapshot = snapshot
			}
		}
		return nil
	})
}

// passMotion needs no liar's approval.
func (r *run) passMotion(content []byte) {
	approvers := slices.DeleteFunc(slices.Clone(r.members), func(member int) bool { return slices.Contains(r.faulty, member) })
	r.applyOperations(governance.KindPropose, content, approvers[0])
	for _, motion := range r.snapshot.Motions {
		r.applyOperations(governance.KindApprove, motion.ID[:], approvers[1:r.snapshot.Current.Parameters.Quorum]...)
	}
}

func (r *run) findSeatID(validator int) membership.SeatID {
	for _, peer := range r.snapshot.ListPeers() {
		if int(peer.PeerID) == validator {
			return peer.SeatID
		}
	}
	r.requireSuccess(fmt.Errorf("validator %d has no seat at checkpoint %d", validator, r.snapshot.Source.Checkpoint))
	return 0
}

func (r *run) signDescriptor(validator int, seatID *membership.SeatID) *governance.Descriptor {
	configuration, seed := r.loadConfig(validator)
	request := operator.JoinRequest{
		NetworkID: r.manifest.NetworkID, Validator: node.NewDescriptor("", configuration.Transport.ListenAddress, seed), OperatorKey: keyring.DerivePublicKey(seed), SeatID: seatID,
	}
	r.requireSuccess(request.Sign(seed))
	return new(request.GetDescriptor())
}

// admitValidators starts count honest newcomers with new seats.
func (r *run) admitValidators(count int) {
	var newcomers []int
	var descriptors []governance.Descriptor
	for offset := range count {
		newcomers = append(newcomers, int(r.snapshot.NextPeerID)+offset)
		descriptors = append(descriptors, *r.signDescriptor(newcomers[offset], nil))
	}
	r.passMotion(governance.EncodeAdmission(descriptors))
	r.startNewcomers(newcomers)
}

// replaceKeys starts a newcomer for the seat of each of validators. The successor of a liar lies too.
func (r *run) replaceKeys(validators ...int) {
	var newcomers []int
	for _, validator := range validators { // One at a time, so that each gets the expected peer ID.
		newcomer := int(r.snapshot.NextPeerID)
		r.applyOperations(governance.KindReplaceKeys, r.signDescriptor(newcomer, new(r.findSeatID(validator))).AppendTo(nil), validator)
		if newcomers = append(newcomers, newcomer); slices.Contains(r.faulty, validator) {
			r.faulty = append(r.faulty, newcomer)
		}
	}
	r.conditions.FaultyValidators = convertIndexes(r.faulty)
	r.saveConditions()
	r.startNewcomers(newcomers)
}

func (r *run) expelValidators(validators ...int) {
	var ids []membership.SeatID
	for _, validator := range validators {
		ids = append(ids, r.findSeatID(validator))
	}
	r.passMotion(governance.EncodeExpulsion(ids))
}

func (r *run) startNewcomers(newcomers []int) {
	if r.ctx.Err() != nil {
		return
	}
	for _, newcomer := range newcomers {
		r.requireSuccess(r.network.EditConfig(newcomer, func(configuration *config.Config) { configuration.Transport.JoinURLs = r.listURLs(r.members) }))
		r.startValidators(newcomer)
		r.recorder.StartObserving(newcomer, slices.Contains(r.faulty, newcomer))
	}
	r.running = append(r.running, newcomers...)
}

// stopRetired ends the validators that have lost their seats. Until then, the recorder checks that they give no outdated answer.
func (r *run) stopRetired() {
	for _, validator := range r.listAllExcept(r.members...) {
		r.recorder.StopObserving(validator)
		r.killValidators(validator)
	}
	r.running = slices.Clone(r.members)
}

// completeChanges passes every boundary that the applied operations cause.
func (r *run) completeChanges(fault boundaryFault) {
	isLeaving := func(seat governance.Seat) bool { return seat.LeavingSince != 0 }
	for r.ctx.Err() == nil && (len(r.snapshot.Candidates) > 0 || slices.ContainsFunc(r.snapshot.Seats, isLeaving)) {
		r.passBoundary(r.waitForSchedule(), fault)
	}
}

// waitForSchedule waits until a change is scheduled.
func (r *run) waitForSchedule() boundary {
	number := r.snapshot.Current.Number
	r.waitUntil("a change is scheduled", boundaryTimeout, func() bool {
		if r.snapshot.Pending == nil {
			r.refreshSnapshot()
		}
		return r.snapshot.Pending != nil || r.snapshot.Current.Number > number
	})
	return r.describeBoundary(r.snapshot.GetConfiguration(math.MaxUint64))
}

func (r *run) describeBoundary(next *membership.Configuration) boundary {
	change := boundary{number: max(next.FirstEpoch, 1) - 1, configuration: next.Number}
	for _, validator := range next.Validators {
		change.members = append(change.members, int(validator.PeerID))
	}
	for _, validator := range r.running {
		if slices.Contains(r.members, validator) != slices.Contains(change.members, validator) {
			change.changing = append(change.changing, validator)
		}
	}
	r.logStep("boundary %d changes %v, to %d validators", change.number, change.changing, len(change.members))
	return change
}

// passBoundary runs fault at the boundary, and returns when the new members vote. Without a fault, the latency promise applies.
func (r *run) passBoundary(change boundary, fault boundaryFault) {
	if fault != nil {
		r.waitForBoundaryPhase(change)
		from, undo := r.recorder.GetElapsed()-inFlightTime, fault(r, change)
		r.sleepFor(boundaryFaultTime)
		undo()
		r.recordRestart()
		// exemptFromLatency would sleep, and the next boundary can follow within its drain time.
		r.expectations.Exemptions = append(r.expectations.Exemptions, promises.Period{From: from, To: r.recorder.GetElapsed() + promises.ConvertToMillis(settleTime)})
	}
	r.waitForMember(change, change.number)
	waiting := slices.Clone(change.members)
	r.waitUntil(fmt.Sprintf("the members of configuration %d vote, or have left again", change.configuration), recoveryTimeout, func() bool {
		waiting = slices.DeleteFunc(waiting, func(member int) bool {
			status := r.fetchStatus(member)
			return status.IsReady && status.State == replica.StateVoting.String() || status.ValidatorIndex < 0 && status.Checkpoint > change.number
		})
		return len(waiting) == 0
	})
	r.logStep("configuration %d; not voting: %v", change.configuration, waiting)
	r.members = change.members
	r.recorder.SetGateways(r.members)
	r.updateRivalReceiver()
	for r.ctx.Err() == nil && r.snapshot.Current.Number < change.configuration {
		r.refreshSnapshot()
	}
	if r.ctx.Err() == nil && r.snapshot.Current.Number > change.configuration { // The next boundary has passed during the wait.
		r.passBoundary(r.describeBoundary(r.snapshot.Current), nil)
	}
}

// waitForBoundaryPhase returns at a random time of the agreement on the boundary, or else as soon as one validator has applied it.
func (r *run) waitForBoundaryPhase(change boundary) {
	if r.random.IntN(3) == 0 {
		r.waitForMember(change, change.number)
	} else if r.waitForMember(change, change.number-1) {
		r.sleepFor(time.Duration(1100+r.random.IntN(450)) * time.Millisecond) // Reports are due after 1.5 s, less the delay of the poll.
	}
}

// waitForMember waits until an honest member of both configurations has applied checkpoint number, and reports whether that is its latest.
func (r *run) waitForMember(change boundary, number uint64) bool {
	var applied uint64
	r.waitUntil(fmt.Sprintf("checkpoint %d is applied", number), boundaryTimeout, func() bool {
		index := slices.IndexFunc(r.members, func(member int) bool {
			return !slices.Contains(change.changing, member) && !slices.Contains(r.faulty, member)
		})
		applied = r.fetchStatus(r.members[index]).Checkpoint
		return applied >= number
	})
	return applied == number
}
