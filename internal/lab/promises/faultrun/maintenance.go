package faultrun

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/storage"
)

// resumeTimeout is the limit of the recovery promise.
const resumeTimeout = 30 * time.Second

func listMaintenanceScenarios() []Scenario {
	return []Scenario{
		{Name: "restored-beyond-quorum", inject: injectRestoreBeyondQuorum},
		{Name: "erased-beyond-quorum", inject: func(r *run) {
			r.exemptFromLatency(settleTime, func() {
				interruptByErasure(r, r.listBlockingSet()...)()
				r.recoverLostQuorum()
			})
		}},
		{Name: "overlapping-outages", inject: func(r *run) { r.overlapOutages(2*time.Second, interruptByKill) }},
		{Name: "erased-during-outage", inject: func(r *run) {
			r.overlapOutages(0, func(r *run, validators ...int) func() {
				interruptByErasure(r, validators...)()
				return func() {}
			})
		}},
	}
}

// listBlockingSet returns the fewest validators without which no quorum remains.
func (r *run) listBlockingSet() []int { return r.honest[:countMinority(r.options.ValidatorCount)+1] }

// overlapOutages stops a fifth for 10 s. overlap after their return it interrupts so many others that the quorum needs them.
func (r *run) overlapOutages(overlap time.Duration, interrupt interruption) {
	others := r.honest[len(r.honest)-countMinority(r.options.ValidatorCount):]
	r.exemptFromLatency(settleTime, func() {
		restart := interruptByKill(r, r.listFifth()...)
		r.sleepFor(10 * time.Second)
		restart()
		r.sleepFor(overlap)
		undo := interrupt(r, others...)
		r.recordRestart()
		r.waitForCheckpoint(r.waitForCheckpoint(0, resumeTimeout, others...)+3, resumeTimeout, others...)
		r.holdFault(0, undo)
	})
}

// injectRestoreBeyondQuorum stops all validators, and restores backups that are too recent for the peers to detect.
func injectRestoreBeyondQuorum(r *run) {
	r.exemptFromLatency(settleTime, func() {
		var backups []string
		for _, validator := range r.listBlockingSet() {
			backups = append(backups, r.backUpDisk(validator))
		}
		r.sleepFor(time.Second)
		restart := interruptByKill(r, r.listAllExcept()...)
		for position, validator := range r.listBlockingSet() {
			r.rollBackDisk(validator, backups[position])
		}
		restart()
		r.recoverLostQuorum()
	})
}

// recoverLostQuorum requires that the network waits and says so, and then follows the procedure of docs/operations.md.
func (r *run) recoverLostQuorum() {
	stale := r.listBlockingSet()
	r.waitUntil("the stale validators report a stall", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(stale, func(validator int) bool { return r.fetchStatus(validator).Diagnosis.Code != "stalled_stale" })
	})
	for _, validator := range r.listAllExcept() {
		if diagnosis := r.fetchStatus(validator).Diagnosis; diagnosis.Fault == api.FaultNone {
			r.requireSuccess(fmt.Errorf("validator %d reports %q in a network without a quorum", validator, diagnosis.Code))
		}
	}
	r.vouchForValidator(stale[0], func(directory string) error {
		if err := storage.Vouch(directory); !errors.Is(err, storage.ErrIncomplete) && !errors.Is(err, storage.ErrUnverifiedCopy) {
			return err
		}
		return storage.VouchWithLostVotes(directory)
	})
	r.recordRestart()
	r.waitUntilVoting()
}

func (r *run) vouchForValidator(validator int, vouch func(directory string) error) {
	r.killValidators(validator)
	r.logStep("vouch for %d", validator)
	r.requireSuccess(vouch(r.manifest.Validators[validator].DataDirectory))
	r.startValidators(validator)
}
