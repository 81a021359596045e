package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/lab/fleet"
	"voltra.dev/voltra/internal/lab/probe"
)

// runWithProbeHosts makes command read the host list and call run. These commands need no prepared directory.
func runWithProbeHosts(command *cobra.Command, run func(hosts *fleet.ProbeHosts, arguments []string) error) *cobra.Command {
	var hosts fleet.ProbeHosts
	readHosts := addHostsFlag(command)
	command.Flags().IntVar(&hosts.HostIndex, "host-index", -1, "position of this host in the host list, from 0")
	command.Flags().IntVar(&hosts.Port, "probe-port", 7999, "UDP port of the probes")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if hosts.Hosts, err = readHosts(); err != nil {
			return err
		}
		if hosts.HostIndex < 0 || hosts.HostIndex >= len(hosts.Hosts) {
			return cli.NewUsageError("--host-index is %d; expected 0 to %d", hosts.HostIndex, len(hosts.Hosts)-1)
		}
		return run(&hosts, arguments)
	}
	return command
}

func newFleetProbeCommand() *cobra.Command {
	command := &cobra.Command{Use: "probe", Short: "Answer and record UDP echoes until stopped; clock and barrier need it on the first load host", Args: cobra.NoArgs}
	listenHost := command.Flags().String("listen-host", "0.0.0.0", "address on which the probe listens")
	outputDirectory := command.Flags().String("output", "voltra-fleet/records", "`DIR` for this host's record")
	return runWithProbeHosts(command, func(hosts *fleet.ProbeHosts, _ []string) error {
		return hosts.RunProbe(command.Context(), *listenHost, *outputDirectory)
	})
}

func newFleetClockCommand() *cobra.Command {
	command := &cobra.Command{Use: "clock", Short: "Print the clock of the first load host less that of this host", Args: cobra.NoArgs}
	shouldSet := command.Flags().Bool("set", false, "step this machine's clock by the offset, which needs root")
	return runWithProbeHosts(command, func(hosts *fleet.ProbeHosts, _ []string) error {
		reference, err := hosts.ResolveReference()
		if err != nil {
			return err
		}
		offset, err := probe.MeasureOffset(command.Context(), reference)
		if err != nil {
			return err
		}
		if corrected := unix.NsecToTimeval(time.Now().Add(offset).UnixNano()); *shouldSet {
			if err := unix.Settimeofday(&corrected); err != nil {
				return fmt.Errorf("step the clock by %v: %w", offset, err)
			}
		}
		return cli.Print(command, map[string]float64{"offset_ms": offset.Seconds() * 1000}, fmt.Sprintf("host %d: offset %v", hosts.HostIndex, offset))
	})
}

func newFleetBarrierCommand() *cobra.Command {
	command := &cobra.Command{Use: "barrier NAME", Short: "Wait for the other hosts, and print a start time in Unix seconds that is equal on all", Args: cobra.ExactArgs(1)}
	var barrier probe.Barrier
	command.Flags().IntVar(&barrier.MaxLostCount, "max-lost", 0, "hosts that can be missing")
	command.Flags().DurationVar(&barrier.Grace, "grace", 10*time.Second, "time for which the others wait for those hosts")
	command.Flags().DurationVar(&barrier.Lead, "lead", 3*time.Second, "least time from the release to the start")
	timeout := command.Flags().Duration("wait", 3*time.Minute, "exit 1 after this time")
	return runWithProbeHosts(command, func(hosts *fleet.ProbeHosts, arguments []string) error {
		reference, err := hosts.ResolveReference()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		barrier.Name, barrier.HostIndex, barrier.HostCount = arguments[0], hosts.HostIndex, len(hosts.Hosts)
		reply, err := probe.WaitForStart(ctx, reference, barrier)
		if err != nil {
			return err
		}
		return cli.Print(command, reply, strconv.FormatInt(reply.StartSeconds, 10))
	})
}
