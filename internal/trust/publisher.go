package trust

import (
	"sort"
	"sync"

	"voltra.dev/voltra/internal/membership"
)

// Publisher builds the updates of one membership.History. The zero value is ready, and safe for concurrent use.
type Publisher struct {
	mutex sync.Mutex
	// steps holds the step to configuration index+1.
	steps []step
}

func (p *Publisher) listSteps(changes []*membership.Change) []step {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for number := len(p.steps) + 1; number < len(changes); number++ {
		previous, next := changes[number-1].Configuration, changes[number].Configuration
		p.steps = append(p.steps, step{Summary: *next.BuildSummary(), changedKeys: listChangedKeys(previous.GetPublicKeys(), next.GetPublicKeys())})
	}
	return p.steps
}

// BuildUpdate returns an update for a terminal that trusts configuration previousNumber, or nil if changes has no later one.
// It skips the certificates of as many changes as the remaining keys of that configuration allow.
func (p *Publisher) BuildUpdate(changes []*membership.Change, previousNumber uint64) []byte {
	if previousNumber >= uint64(len(changes)-1) {
		return nil
	}
	steps, later := p.listSteps(changes)[previousNumber:], changes[previousNumber:]
	trustedKeys := later[0].Configuration.GetPublicKeys()
	lacksOverlap := func(stepCount int) bool { // A quorum of the trusted configuration has signed the first change.
		return stepCount > 1 && checkOverlap(trustedKeys, later[stepCount-1].Configuration.GetPublicKeys(), later[stepCount].Certificate) != nil
	}
	stepCount := min(len(later)-1, maxStepCount)
	if lacksOverlap(stepCount) { // The overlap need not fall monotonically: a binary search ends after an index that has it.
		stepCount = sort.Search(stepCount, lacksOverlap) - 1
	}
	return (&update{previousNumber, steps[:stepCount], later[stepCount].Header, later[stepCount].Certificate}).encode()
}
