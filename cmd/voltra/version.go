package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/wire"
)

type versionResult struct {
	// Version is the module version, which names the commit if the binary was built in a Git clone.
	Version     string `json:"version"`
	WireVersion int    `json:"wire_version"`
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary and of its messages between validators",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := versionResult{Version: "unknown", WireVersion: wire.Version}
			if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
				result.Version = build.Main.Version
			}
			return cli.Print(command, result, fmt.Sprintf("voltra %s, wire version %d", result.Version, result.WireVersion))
		},
	}
}
