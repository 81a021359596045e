package monitor

import (
	"context"
	"net/http"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lab/epochs"
)

// maxApplyLag is how long before a period the records of its epochs start, so that all validators report the checkpoint before it.
const maxApplyLag = 15 * time.Second

// FetchEpochs returns what the targets have seen of the epochs since start. A validator's record begins with its process.
func FetchEpochs(ctx context.Context, httpClient *http.Client, targets []Target, start time.Time) []epochs.Epoch {
	records := make([][]epochs.Epoch, len(targets))
	VisitTargets(targets, func(position int, target Target) {
		var record []epochs.Epoch
		if isFound, _ := FetchJSON(ctx, httpClient, target.APIURL+epochs.HTTPPath, &record); isFound { // A validator can be down.
			records[position] = epochs.DropBefore(record, start.Add(-maxApplyLag))
		}
	})
	return epochs.Merge(nil, slices.Concat(records...))
}
