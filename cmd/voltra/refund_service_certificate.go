package main

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"voltra.dev/voltra/internal/node"
)

// serviceCertificate is the TLS certificate of the refund service. It has none if path is empty.
type serviceCertificate struct {
	path, keyPath string
	current       atomic.Pointer[tls.Certificate]
}

// loadFiles keeps the current certificate if it fails.
func (c *serviceCertificate) loadFiles() error {
	if c.path == "" {
		return nil
	}
	certificate, err := node.ReadKeyPair(c.path, c.keyPath)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	c.current.Store(&certificate)
	return nil
}

func (c *serviceCertificate) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load(), nil
}

// reloadOnHangup handles SIGHUP until the process ends.
func (c *serviceCertificate) reloadOnHangup(logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			if err := c.loadFiles(); err != nil {
				logger.Error("SIGHUP has not reloaded the TLS certificate, so the previous one stays in use", "error", err)
			} else {
				logger.Info("SIGHUP has reloaded any TLS certificate", "path", c.path)
			}
		}
	}()
}
