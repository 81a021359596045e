package bench

import (
	"context"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
)

const archivePollInterval = 200 * time.Millisecond

func (b *Benchmark) isArchive(index int) bool {
	return b.options.HasArchive && index == b.getArchiveIndex()
}

func (b *Benchmark) getArchiveIndex() int {
	return int(scenario.ShuffleValidators(b.plan.Seed, b.plan.ValidatorCount)[b.plan.ValidatorCount-1])
}

// waitForArchiveImport returns once the archive at apiURL has the prefilled accounts, whose import is part of the preparation.
func waitForArchiveImport(ctx context.Context, apiURL string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	httpClient := monitor.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	for {
		var coverage struct {
			Gaps []struct{} `json:"gaps"`
		}
		_, err := monitor.FetchJSON(ctx, httpClient, apiURL+"/v1/archive", &coverage)
		if len(coverage.Gaps) > 0 { // No log has the checkpoints of the prefill.
			return nil
		}
		if sleepErr := monitor.SleepUntil(ctx, time.Now().Add(archivePollInterval)); sleepErr != nil {
			return fmt.Errorf("the archive has not imported the created accounts (last error: %v): %w", err, sleepErr) //nolint:errorlint // err can be nil.
		}
	}
}
