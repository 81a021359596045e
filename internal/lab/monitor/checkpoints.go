package monitor

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	collectInterval = 5 * time.Second
	// maxCollectCount bounds the checkpoints that one pass reads from one validator.
	maxCollectCount = 1000
)

// CheckpointCollector reads each certified checkpoint of each validator once. It is safe for concurrent use.
type CheckpointCollector struct {
	httpClient *http.Client

	mutex       sync.Mutex
	nextNumbers map[int]uint64 // by validator
	collected   history.History
}

// NewCheckpointCollector returns an empty collector.
func NewCheckpointCollector(httpClient *http.Client) *CheckpointCollector {
	return &CheckpointCollector{httpClient: httpClient, nextNumbers: map[int]uint64{}}
}

// FetchLatestNumber returns the number of a validator's latest certified checkpoint.
func FetchLatestNumber(ctx context.Context, httpClient *http.Client, target Target) (number uint64, isKnown bool) {
	var latest payment.Checkpoint
	isFound, _ := FetchJSON(ctx, httpClient, target.APIURL+"/v1/checkpoints/latest", &latest) // A validator can be down.
	return latest.Number, isFound
}

// FetchHighestNumber returns the highest applied checkpoint of the targets that answer within timeout, or 0.
func FetchHighestNumber(ctx context.Context, targets []Target, timeout time.Duration) uint64 {
	const maxAskedCount = 16
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	httpClient := NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	numbers := make([]uint64, maxAskedCount)
	VisitTargets(targets[:min(len(targets), maxAskedCount)], func(position int, target Target) {
		var status payment.ValidatorStatus
		_, _ = FetchJSON(ctx, httpClient, target.APIURL+"/v1/status", &status) // A validator can be down.
		numbers[position] = status.Checkpoint
	})
	return slices.Max(numbers)
}

// CollectPeriodically calls Collect until ctx ends, so that a later crash or pruning hides no checkpoint.
func (c *CheckpointCollector) CollectPeriodically(ctx context.Context, targets []Target) {
	for SleepUntil(ctx, time.Now().Add(collectInterval)) == nil {
		c.Collect(ctx, targets)
	}
}

// Collect reads the new checkpoints of those targets that answer.
func (c *CheckpointCollector) Collect(ctx context.Context, targets []Target) {
	VisitTargets(targets, func(_ int, target Target) {
		latest, isKnown := FetchLatestNumber(ctx, c.httpClient, target)
		c.mutex.Lock()
		first := max(c.nextNumbers[target.Index], latest-min(latest, maxCollectCount), 1)
		c.mutex.Unlock()
		for number := first; isKnown && number <= latest; number++ {
			var checkpoint payment.Checkpoint
			isFound, err := FetchJSON(ctx, c.httpClient, target.APIURL+"/v1/checkpoints/"+strconv.FormatUint(number, 10), &checkpoint)
			if err != nil {
				return
			}
			if isFound { // A validator that started from an image has none before it.
				c.addCheckpoint(target.Index, checkpoint)
			}
		}
	})
}

func (c *CheckpointCollector) addCheckpoint(validator int, checkpoint payment.Checkpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if checkpoint.Number >= c.nextNumbers[validator] {
		c.nextNumbers[validator] = checkpoint.Number + 1
		c.collected.AddCheckpoint(history.Checkpoint{
			Number: checkpoint.Number, Root: checkpoint.SnapshotRoot, TotalSupply: checkpoint.TotalSupply,
			CutoffMillis: uint64(checkpoint.Cutoff.UnixMilli()), Validators: []protocol.ValidatorIndex{protocol.ValidatorIndex(validator)},
		})
	}
}

// RewindValidator makes the collector read a validator's checkpoints again, to compare what it
// recovered after a restart with what it had before.
func (c *CheckpointCollector) RewindValidator(validator int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.nextNumbers, validator)
}

// TakeCheckpoints returns what was collected since the previous call.
func (c *CheckpointCollector) TakeCheckpoints() []history.Checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	checkpoints := c.collected.Checkpoints
	c.collected.Checkpoints = nil
	return checkpoints
}
