package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/replica"
)

const (
	cpuSampleTime = 500 * time.Millisecond
	statusTimeout = 2 * time.Second
)

// Status is the state of one host.
type Status struct {
	HostIndex int  `json:"host_index"`
	IsRunning bool `json:"running"`
	// Phase is the name of the current phase, or empty.
	Phase          string `json:"phase"`
	ValidatorCount int    `json:"validator_count"`
	AnsweringCount int    `json:"answering_count"`
	VotingCount    int    `json:"voting_count"`
	// LowestCheckpoint and HighestCheckpoint cover the validators that answer.
	LowestCheckpoint  uint64 `json:"lowest_checkpoint"`
	HighestCheckpoint uint64 `json:"highest_checkpoint"`
	// CPUPercent covers the CPUs that this process may use. UDPDropCount covers the whole machine since boot.
	CPUPercent   int   `json:"cpu_percent"`
	UDPDropCount int64 `json:"udp_drop_count"`
	// Detail says why one of the validators does not vote.
	Detail string `json:"detail,omitempty"`
}

// FormatText returns the status in one line.
func (s *Status) FormatText() string {
	text := fmt.Sprintf("host %d: %d/%d voting, checkpoint %d-%d, cpu %d%%, udp drops %d",
		s.HostIndex, s.VotingCount, s.ValidatorCount, s.LowestCheckpoint, s.HighestCheckpoint, s.CPUPercent, s.UDPDropCount)
	if !s.IsRunning {
		return text + ", stopped"
	}
	if s.Phase != "" {
		text += ", phase " + s.Phase
	}
	if s.Detail != "" {
		text += "; " + s.Detail
	}
	return text
}

// WaitUntilVoting returns the status once all local validators vote, or after timeout.
func (f *Fleet) WaitUntilVoting(ctx context.Context, timeout time.Duration) *Status {
	for deadline := time.Now().Add(timeout); ; {
		if status := f.GetStatus(ctx); status.VotingCount == status.ValidatorCount || !status.IsRunning || time.Now().After(deadline) || ctx.Err() != nil {
			return status
		}
	}
}

// GetStatus samples the CPU use for half a second and asks the local validators.
func (f *Fleet) GetStatus(ctx context.Context) *Status {
	before := monitor.ReadHostCounters()
	_ = monitor.SleepUntil(ctx, time.Now().Add(cpuSampleTime))
	after := monitor.ReadHostCounters()
	var targets []monitor.Target
	for _, validator := range f.ListLocalValidators() {
		targets = append(targets, validator.Target)
	}
	status := &Status{
		HostIndex: f.HostIndex, IsRunning: f.findRunningProcess() != 0, ValidatorCount: len(targets),
		CPUPercent: int(after.ComputeCPUPercent(before)), UDPDropCount: int64(after.UDPDropCount),
	}
	phases, _ := f.loadSchedule() // The supervisor logs an unreadable schedule.
	if index := slices.IndexFunc(phases, func(phase ScheduledPhase) bool {
		return time.Now().After(phase.Begin) && time.Now().Before(phase.GetEnd())
	}); index >= 0 {
		status.Phase = phases[index].Name
	}

	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	httpClient := monitor.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	answers := make([]*api.Status, len(targets))
	monitor.VisitTargets(targets, func(position int, target monitor.Target) {
		answers[position], _ = api.FetchStatus(ctx, httpClient, target.APIURL) // nil stands for no answer
	})
	for position, answer := range answers {
		index := targets[position].Index
		status.addAnswer(index, answer, f.getValidatorPath(index, validatorLogName))
	}
	return status
}

func (s *Status) addAnswer(validator int, answer *api.Status, logPath string) {
	if answer == nil {
		s.Detail = fmt.Sprintf("validator %d does not answer; see %s", validator, logPath)
		return
	}
	if s.AnsweringCount++; s.AnsweringCount == 1 || answer.Checkpoint < s.LowestCheckpoint {
		s.LowestCheckpoint = answer.Checkpoint
	}
	s.HighestCheckpoint = max(s.HighestCheckpoint, answer.Checkpoint)
	if answer.State == replica.StateVoting.String() && answer.IsReady {
		s.VotingCount++
	} else if s.Detail == "" {
		s.Detail = fmt.Sprintf("validator %d is %s: %s", validator, answer.State, answer.Detail)
	}
}
