package bench

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
)

const (
	// sampleInterval is the length of a window of history.Statistics.
	sampleInterval = 10 * time.Second
	archiveName    = "archive"
)

// Sample holds the sizes at the end of one window, by validator. Memory is 0 for a validator that is down, or without /proc.
type Sample struct {
	// PrivateMiB is the anonymous memory, and ResidentMiB adds the mapped files and the shared memory.
	PrivateMiB  []uint64 `json:"private_mib"`
	ResidentMiB []uint64 `json:"rss_mib"`
	DiskMiB     []int64  `json:"disk_mib"`
	ArchiveMiB  int64    `json:"archive_mib"`
	// LoadAverage and PressurePercent describe the whole machine. The latter is the share of the window in which a task has
	// waited for each of pressureResources, or 0 if the kernel does not report it.
	LoadAverage     float64                       `json:"load_average"`
	PressurePercent [len(pressureResources)]int64 `json:"pressure_percent"`
}

var pressureResources = [...]string{"cpu", "io", "memory"}

// machineMeter holds the cumulative stall times of its previous sample.
type machineMeter struct {
	sampleTime time.Time
	stallTimes [len(pressureResources)]time.Duration
}

func (m *machineMeter) measureMachine() (sample Sample) {
	processes, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	if load, err := processes.LoadAvg(); err == nil {
		sample.LoadAverage = load.Load1
	}
	now := time.Now()
	for index, resource := range pressureResources {
		if pressure, err := processes.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			stallTime := time.Duration(pressure.Some.Total) * time.Microsecond
			sample.PressurePercent[index], m.stallTimes[index] = int64(100*(stallTime-m.stallTimes[index])/now.Sub(m.sampleTime)), stallTime
		}
	}
	m.sampleTime = now
	return sample
}

// recordTimeline returns at the end of the measured period, or when ctx ends.
func recordTimeline(ctx context.Context, network *devnet.Devnet, start time.Time, duration time.Duration) (timeline []Sample) {
	var meter machineMeter
	if monitor.SleepUntil(ctx, start) == nil {
		meter.measureMachine()
	}
	for offset := time.Duration(0); offset < duration && monitor.SleepUntil(ctx, start.Add(min(offset+sampleInterval, duration))) == nil; offset += sampleInterval {
		sample := meter.measureMachine()
		for _, validator := range network.GetManifest().Validators {
			var status procfs.ProcStatus
			if process, err := procfs.NewProc(validator.PID); err == nil {
				status, _ = process.NewStatus() // It is zero if the process has just exited.
			}
			sample.PrivateMiB, sample.ResidentMiB = append(sample.PrivateMiB, status.RssAnon>>20), append(sample.ResidentMiB, status.VmRSS>>20)
			sample.DiskMiB = append(sample.DiskMiB, sumFileSizes(validator.DataDirectory)>>20)
			sample.ArchiveMiB += sumFileSizes(filepath.Join(filepath.Dir(validator.ConfigPath), archiveName)) >> 20
		}
		timeline = append(timeline, sample)
	}
	return timeline
}

// sumFileSizes skips what is removed meanwhile.
func sumFileSizes(directory string) (sizeBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			sizeBytes += info.Size()
		}
		return nil
	})
	return sizeBytes
}

func formatTimeline(timeline []Sample, windows []history.Interval) string {
	var text strings.Builder
	for index, sample := range timeline[:min(len(timeline), len(windows))] {
		fmt.Fprintf(&text, "window      %4d s: p99 %v; MiB private %v, RSS %v, disk %v, archive %d; load %.0f, %% pressure of %v %v\n",
			windows[index].StartSeconds, windows[index].P99, sample.PrivateMiB, sample.ResidentMiB, sample.DiskMiB, sample.ArchiveMiB,
			sample.LoadAverage, pressureResources, sample.PressurePercent)
	}
	return text.String()
}
