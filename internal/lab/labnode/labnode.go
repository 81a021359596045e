// Package labnode runs a validator for experiments: package node, plus link emulation and faulty
// behavior that follow a conditions file.
package labnode

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
)

const pollInterval = 100 * time.Millisecond

// Options are the flags of `voltra-lab node`.
type Options struct {
	ConfigPath     string
	ConditionsPath string
	// ProfilePath, if set, receives a CPU profile of the last measured period.
	ProfilePath string
}

// BuildCommand returns the command line that runs a validator with these options.
func (o Options) BuildCommand(executable string) []string {
	command := []string{executable, "node", "--config", o.ConfigPath, "--conditions", o.ConditionsPath}
	if o.ProfilePath != "" {
		command = append(command, "--cpu-profile", o.ProfilePath)
	}
	return command
}

// EditConfig adapts a configuration to the lab, where all terminals and the audit share a few addresses.
func EditConfig(configuration *config.Config, maxDatagramBytes int) {
	const unlimited = 1_000_000
	configuration.Transport.MaxDatagramBytes = maxDatagramBytes
	configuration.API.ClientSharePercent = 100
	configuration.API.PaymentsPerSecond, configuration.API.QueriesPerSecond = unlimited, unlimited
}

// controller applies the current conditions to one validator.
type controller struct {
	self        protocol.ValidatorIndex
	link        *geography.Link
	clockOffset time.Duration
	state       atomic.Pointer[state]
	liar        atomic.Pointer[adversary.Liar]
	recorder    atomic.Pointer[epochs.Recorder]
}

// state is immutable.
type state struct {
	*Conditions
	// mode is this validator's own: FaultyNone unless it is one of FaultyValidators.
	mode scenario.FaultyMode
	// replaced is closed when newer conditions apply.
	replaced chan struct{}
}

// Run runs a validator until ctx ends, its parent process exits, or it fails.
func Run(ctx context.Context, options Options) error {
	configuration, err := config.Load(options.ConfigPath)
	if err != nil {
		return err
	}
	logger := configuration.Log.NewLogger(os.Stderr)
	identity, err := node.WaitUntilAdmitted(ctx, configuration, logger)
	if err != nil {
		return err
	}
	conditions, err := loadConditions(options.ConditionsPath)
	if err != nil {
		return err
	}
	c := newController(identity.Self, conditions)
	if err := c.limitFileSize(conditions); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer cancel()
		c.followConditions(ctx, options, logger)
	}()
	defer func() {
		cancel()
		<-stopped
	}()
	return node.Run(ctx, node.Options{
		Config: configuration, Logger: logger, Link: limitInboundRate(c.link, conditions.InboundMegabits[identity.Self]), CreateMachine: c.createMachine, WrapHandler: c.wrapHandler,
		Versions:   conditions.Versions[identity.Self],
		EditTiming: func(timing *replica.Timing) { *timing = c.state.Load().editTiming(*timing) },
	})
}

func newController(self protocol.ValidatorIndex, conditions *Conditions) *controller {
	c := &controller{self: self, link: geography.NewLink(conditions.Geography, self, conditions.Seed)}
	c.clockOffset = conditions.ClockOffsets[self]
	c.applyConditions(conditions)
	return c
}

// followConditions applies each new version of the conditions file until ctx ends or the parent process exits.
func (c *controller) followConditions(ctx context.Context, options Options, logger *slog.Logger) {
	profile := &Profile{Path: options.ProfilePath}
	setProfiling := func(isActive bool) {
		if err := profile.SetActive(isActive); err != nil {
			logger.Warn("cannot write the profile", "error", err)
		}
	}
	defer setProfiling(false)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var applied os.FileInfo
	for parentID := os.Getppid(); os.Getppid() == parentID; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current, err := os.Stat(options.ConditionsPath)
		if err != nil || applied != nil && os.SameFile(current, applied) && current.ModTime().Equal(applied.ModTime()) {
			continue
		}
		applied = current
		conditions, err := loadConditions(options.ConditionsPath)
		if err != nil {
			logger.Error("keeping the previous conditions", "error", err)
			continue
		}
		c.applyConditions(conditions)
		if err := c.limitFileSize(conditions); err != nil {
			logger.Error("cannot emulate a full disk", "error", err)
		}
		setProfiling(conditions.IsMeasuring)
	}
}

func (c *controller) applyConditions(conditions *Conditions) {
	next := &state{Conditions: conditions, mode: scenario.FaultyNone, replaced: make(chan struct{})}
	if slices.Contains(conditions.FaultyValidators, c.self) {
		next.mode = conditions.Faulty
	}
	isSelfInMinority := slices.Contains(conditions.Minority, c.self)
	isUnreachable := make([]bool, membership.PeerIDCount)
	for peer := range isUnreachable {
		isPeerInMinority := slices.Contains(conditions.Minority, protocol.ValidatorIndex(peer))
		isUnreachable[peer] = next.mode == scenario.FaultySilent || isPeerInMinority != isSelfInMinority ||
			conditions.isCut(c.self, protocol.ValidatorIndex(peer))
	}
	c.link.SetConditions(conditions.Geography, isUnreachable)
	c.link.SetImpairment(conditions.Impairment)
	if previous := c.state.Swap(next); previous != nil {
		close(previous.replaced)
	}
}
