package trust

import (
	"sort"
	"sync"

	"voltra.dev/voltra/internal/membership"
)

// Changes is the part of a membership.History that a Publisher reads.
type Changes interface {
	GetLatest() *membership.Configuration
	GetChange(number uint64) *membership.Change
}

// Publisher builds the updates of one membership.History. The zero value is ready, and safe for concurrent use.
type Publisher struct {
	mutex sync.Mutex
	// steps holds the step to configuration index+1.
	steps []step
}

func (p *Publisher) listSteps(changes Changes) []step {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for number := uint64(len(p.steps)) + 1; number <= changes.GetLatest().Number; number++ {
		previous, next := changes.GetChange(number-1).Configuration, changes.GetChange(number).Configuration
		p.steps = append(p.steps, step{Summary: *next.BuildSummary(), changedKeys: listChangedKeys(previous.GetPublicKeys(), next.GetPublicKeys())})
	}
	return p.steps
}

// BuildUpdate returns an update for a terminal that trusts configuration previousNumber, or nil if changes has no later one.
// It skips the certificates of as many changes as the remaining keys of that configuration allow.
func (p *Publisher) BuildUpdate(changes Changes, previousNumber uint64) []byte {
	steps := p.listSteps(changes)
	if previousNumber >= uint64(len(steps)) {
		return nil
	}
	steps = steps[previousNumber:]
	getLater := func(stepCount int) *membership.Change { return changes.GetChange(previousNumber + uint64(stepCount)) }
	trustedKeys := getLater(0).Configuration.GetPublicKeys()
	lacksOverlap := func(stepCount int) bool { // A quorum of the trusted configuration has signed the first change.
		return stepCount > 1 && checkOverlap(trustedKeys, getLater(stepCount-1).Configuration.GetPublicKeys(), getLater(stepCount).Certificate) != nil
	}
	stepCount := min(len(steps), maxStepCount)
	if lacksOverlap(stepCount) { // The overlap need not fall monotonically: a binary search ends after an index that has it.
		stepCount = sort.Search(stepCount, lacksOverlap) - 1
	}
	return (&update{previousNumber, steps[:stepCount], getLater(stepCount).Header, getLater(stepCount).Certificate}).encode()
}
