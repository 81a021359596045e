package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
)

// KB2264
func TestEachCommandThatPaysCanKeepSignedPayments(t *testing.T) {
	for _, command := range [][]string{
		{"payment", "send"}, {"payment", "sign"}, {"payment", "refund"}, {"refund-service", "run"}, {"reserve", "open"}, {"account", "set-recovery-key"}, {"account", "rotate-key"},
	} {
		result := runVoltra(t, append(command, "--keep-signed", "--help")...)
		require.Equal(t, cli.ExitSuccess, result.exitCode, command)
	}
}
