package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/wire"
)

type versionResult struct {
	Version        string `json:"version"`
	WireVersion    uint8  `json:"wire_version"`
	MinWireVersion uint8  `json:"min_wire_version"`
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary and of its messages between validators",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			versions := wire.GetSupportedVersions()
			result := versionResult{Version: node.GetBuildVersion(), WireVersion: versions.Max, MinWireVersion: versions.Min}
			return cli.Print(command, result, fmt.Sprintf("voltra %s, %s", result.Version, versions))
		},
	}
}
