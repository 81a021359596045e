package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"voltra.dev/voltra/internal/atomicfile"
)

const pagePortName = "page-port"

// ListenForPage listens on the same loopback port in every run of the directory, because a browser
// stores the sales of the terminal page by origin. While that port is busy, it uses another.
func (d *Devnet) ListenForPage() (net.Listener, error) {
	path := filepath.Join(d.directory, pagePortName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content, err = d.choosePagePort(path)
	}
	if err != nil {
		return nil, fmt.Errorf("port of the terminal page: %w", err)
	}
	port, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 16)
	if err != nil {
		return nil, fmt.Errorf("%s must hold a port number: %w", path, err)
	}
	listener, err := net.Listen("tcp", formatAddress(int(port)))
	if err != nil {
		d.logger.Warn("the terminal page moves to another port for this run, so it does not list the earlier sales", "error", err)
		return net.Listen("tcp", formatAddress(0))
	}
	return listener, nil
}

// choosePagePort returns the content that it has written to path.
func (d *Devnet) choosePagePort(path string) ([]byte, error) {
	addresses, err := d.Ports.ChooseAddresses(1)
	if err != nil {
		return nil, err
	}
	_, port, _ := strings.Cut(addresses[0], ":")
	content := []byte(port + "\n")
	return content, atomicfile.Create(path, 0o644, content)
}
