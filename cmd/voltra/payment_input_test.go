package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
)

// delayedReader sleeps before its first read.
type delayedReader struct {
	io.Reader
	delay time.Duration
}

func (r *delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	r.delay = 0
	return r.Reader.Read(buffer)
}

// KB251
func TestPaymentInput(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, devnet.Options{WalletCount: 2})
	t.Run("timeout excludes the wait for stdin", func(t *testing.T) {
		f := newPayerFixture(t, network, 0)
		content, err := os.ReadFile(f.signPayment("payment.json", f.createRequest("1")))
		require.NoError(t, err)
		var requestCount atomic.Int64
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.WriteHeader(http.StatusBadGateway)
		}))
		defer gateway.Close()
		const timeout = 3 * time.Second
		root := newRootCommand()
		root.SetIn(&delayedReader{bytes.NewReader(content), timeout})
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"payment", "submit", "-", "--genesis", network.GetManifest().GenesisPath, "--gateway", gateway.URL, "--timeout", timeout.String()})
		require.Equal(t, cli.ExitUnknown, cli.Execute(root))
		require.Positive(t, requestCount.Load())
	})
	t.Run("malformed receipt is invalid", func(t *testing.T) {
		path, genesisPath := filepath.Join(t.TempDir(), "receipt.json"), network.GetManifest().GenesisPath
		expectFailure(t, runVoltra(t, "receipt", "verify", path, "--genesis", genesisPath), cli.ExitFailure, "no such file")
		for _, content := range []string{`{"receipt": {"header": "*"}}`, `{"receipt": {`, `{}`} {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			expectFailure(t, runVoltra(t, "receipt", "verify", path, "--genesis", genesisPath), cli.ExitVerificationFailed, path)
		}
	})
}
