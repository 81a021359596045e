package cli

import (
	"bytes"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// KB291
func TestSignalEndsAReadOfStdin(t *testing.T) {
	reader, writer := io.Pipe()
	defer time.AfterFunc(20*time.Second, func() { _ = writer.Close() }).Reset(0)
	var content []byte
	root := &cobra.Command{Use: "tool", RunE: func(command *cobra.Command, _ []string) (err error) {
		content, err = io.ReadAll(io.LimitReader(command.InOrStdin(), 4))
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
		_, err = io.ReadAll(command.InOrStdin())
		return err
	}}
	var stderr bytes.Buffer
	root.SetIn(io.MultiReader(bytes.NewBufferString("text"), reader))
	root.SetErr(&stderr)
	root.SetArgs([]string{})
	require.Equal(t, ExitFailure, Execute(root))
	require.Equal(t, "text", string(content))
	require.Contains(t, stderr.String(), "read stdin")
}
