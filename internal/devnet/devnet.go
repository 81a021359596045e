// Package devnet runs a network of validator processes on the loopback interface.
//
// Its directory holds:
//
//	genesis.json
//	devnet.json            the Manifest, written once all validators vote
//	validator-N/           node.toml, validator.key and node.log
//	validator-N/data/      the validator's disk
package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

const (
	// DefaultValidatorCount is the smallest network that tolerates one faulty validator.
	DefaultValidatorCount = 5
	// DefaultWalletCount is the number of test wallets of a new devnet.
	DefaultWalletCount = 1000

	stopTimeout      = 10 * time.Second
	probeTimeout     = 2 * time.Second
	probeInterval    = 20 * time.Millisecond
	progressInterval = 5 * time.Second
)

// Options describes a devnet. Only Directory is required.
type Options struct {
	// Directory is created if necessary. If it holds a devnet, that devnet resumes.
	Directory string
	// ValidatorCount and WalletCount are 0 for the default, or for the value in an existing Directory.
	ValidatorCount, WalletCount int
	// NewcomerCount further validators get their files and follow in the Manifest, but are not in the genesis and do not start.
	NewcomerCount int
	// Genesis holds the options of a new genesis, except Validators. A TimeMillis of 0 means now.
	Genesis genesis.Options
	// EditGenesis can change a new genesis before its network ID is computed.
	EditGenesis func(*genesis.Genesis)
	// EditConfig can change a new configuration before it is written.
	EditConfig func(index int, configuration *config.Config)
	// PrepareDirectories can fill the data directories before the validators start.
	PrepareDirectories func(*Devnet) error
	// GetCommand returns the executable and arguments of a validator. The default is the
	// current executable with "node run --config configPath".
	GetCommand func(index int, configPath string) []string
	// Logger receives progress and the exits of validators. The default discards them.
	Logger *slog.Logger
}

// Manifest is the content of devnet.json.
type Manifest struct {
	NetworkID   payment.NetworkID `json:"network_id"`
	GenesisPath string            `json:"genesis_path"`
	Validators  []Validator       `json:"validators"`
}

// Validator describes one validator process.
type Validator struct {
	Index         int      `json:"index"`
	APIURL        string   `json:"api_url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_directory"`
	Command       []string `json:"command"`
	ConfigPath    string   `json:"config_path"`
	LogPath       string   `json:"log_path"`
}

// Devnet is a running devnet. Its methods are safe for concurrent use.
type Devnet struct {
	Genesis *genesis.Genesis
	// Ports holds the ports of the validators until Stop.
	Ports PortReservation

	directory string
	lock      *os.File
	logger    *slog.Logger

	mutex     sync.Mutex
	manifest  Manifest
	processes []*Process // nil for a validator that this Devnet has stopped or not yet started
}

// Start creates or resumes a devnet, and returns once all its validators vote.
// ctx limits only the start. The caller must call Stop.
func Start(ctx context.Context, options Options) (*Devnet, error) {
	devnet, err := openDirectory(&options)
	if err != nil {
		return nil, err
	}
	if options.PrepareDirectories != nil {
		if err := options.PrepareDirectories(devnet); err != nil {
			return nil, errors.Join(err, devnet.Stop())
		}
	}
	if err = devnet.StartValidators(listIndexes(len(devnet.Genesis.Validators))...); err == nil {
		err = devnet.WaitUntilVoting(ctx)
	}
	if err == nil {
		err = devnet.writeManifest()
	}
	if err != nil {
		return nil, errors.Join(err, devnet.Stop())
	}
	return devnet, nil
}

// GetManifest returns the current description of the validators.
func (d *Devnet) GetManifest() Manifest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	manifest := d.manifest
	manifest.Validators = slices.Clone(manifest.Validators)
	return manifest
}

// GetManifestPath returns the path of devnet.json.
func (d *Devnet) GetManifestPath() string { return filepath.Join(d.directory, manifestName) }

// GetAPIURLs returns the API URL of each validator, by index.
func (d *Devnet) GetAPIURLs() []string {
	var urls []string
	for _, validator := range d.GetManifest().Validators {
		urls = append(urls, validator.APIURL)
	}
	return urls
}

// StartValidators starts validators that are not running. It does not wait until they vote.
func (d *Devnet) StartValidators(indexes ...int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, index := range indexes {
		if current := d.processes[index]; current != nil && !current.HasExited() {
			return fmt.Errorf("validator %d is already running", index)
		}
		validator := &d.manifest.Validators[index]
		started, err := StartProcess(validator.Command, validator.LogPath)
		if err != nil {
			return fmt.Errorf("start validator %d: %w", index, err)
		}
		d.processes[index], validator.PID = started, started.command.Process.Pid
		go func() {
			<-started.exited
			if d.getProcess(index) == started {
				d.logger.Warn("validator exited", "index", index, "state", started.command.ProcessState.String(), "log", started.logPath)
			}
		}()
	}
	return nil
}

// SignalValidator sends a signal, such as SIGSTOP or SIGCONT, to a running validator.
func (d *Devnet) SignalValidator(index int, signal os.Signal) error {
	current := d.getProcess(index)
	if current == nil {
		return fmt.Errorf("validator %d is not running", index)
	}
	return current.Signal(signal)
}

// KillValidators sends SIGKILL to the validators, and then waits until all of them have exited.
func (d *Devnet) KillValidators(indexes ...int) {
	for _, killed := range d.releaseProcesses(indexes, syscall.SIGKILL) {
		<-killed.exited
	}
}

// StopValidators sends SIGTERM, and SIGKILL after stopTimeout. It returns an error if a running validator did not exit cleanly.
func (d *Devnet) StopValidators(indexes ...int) error {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	var failures []error
	for _, stopped := range d.releaseProcesses(indexes, syscall.SIGTERM, syscall.SIGCONT) {
		stopped.WaitForExit(ctx)
		// A process that has not installed its signal handler yet ends by the signal itself.
		state := stopped.command.ProcessState
		if status, _ := state.Sys().(syscall.WaitStatus); !state.Success() && status.Signal() != syscall.SIGTERM {
			failures = append(failures, fmt.Errorf("validator did not stop cleanly: %s", stopped.DescribeExit()))
		}
	}
	return errors.Join(failures...)
}

// Stop stops all validators like StopValidators, and unlocks the directory.
func (d *Devnet) Stop() error {
	err := d.StopValidators(listIndexes(len(d.processes))...)
	d.Ports.Release()
	_ = d.lock.Close() // The lock file has no content to lose.
	return err
}

// WaitUntilVoting waits until the given validators, or if none is given all of the genesis that still have a seat, vote and answer
// terminals. It fails if one of them exits.
func (d *Devnet) WaitUntilVoting(ctx context.Context, indexes ...int) error {
	needsSeat := len(indexes) > 0
	if !needsSeat {
		indexes = listIndexes(len(d.Genesis.Validators))
	}
	httpClient := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{}}
	defer httpClient.CloseIdleConnections()
	urls := d.GetAPIURLs()
	nextProgress := time.Now().Add(progressInterval)
	for position := 0; position < len(indexes); {
		index := indexes[position]
		probeError := probeVoting(ctx, httpClient, urls[index], needsSeat)
		if probeError == nil {
			position++
			continue
		}
		for _, other := range indexes {
			if current := d.getProcess(other); current != nil && current.HasExited() {
				return fmt.Errorf("validator %d exited: %s", other, current.DescribeExit())
			}
		}
		if time.Now().After(nextProgress) {
			nextProgress = time.Now().Add(progressInterval)
			d.logger.Info("waiting for a validator to vote", "index", index, "reason", probeError)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("validator %d is not voting (%w): %w", index, probeError, ctx.Err())
		case <-time.After(probeInterval):
		}
	}
	return nil
}

func probeVoting(ctx context.Context, httpClient *http.Client, apiURL string, needsSeat bool) error {
	status, err := api.FetchStatus(ctx, httpClient, apiURL)
	if err == nil && (needsSeat || status.ValidatorIndex >= 0) && (status.State != replica.StateVoting.String() || !status.IsReady) {
		return fmt.Errorf("state is %s: %s", status.State, status.Detail)
	}
	return err
}

// releaseProcesses marks validators as stopped, sends the signals to those that run, and returns their processes.
func (d *Devnet) releaseProcesses(indexes []int, signals ...os.Signal) []*Process {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var released []*Process
	for _, index := range indexes {
		current := d.processes[index]
		d.processes[index] = nil
		if current == nil || current.HasExited() {
			continue
		}
		for _, signal := range signals {
			_ = current.Signal(signal) // It fails only if the process has exited.
		}
		released = append(released, current)
	}
	return released
}

func (d *Devnet) getProcess(index int) *Process {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.processes[index]
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// writeManifest writes devnet.json atomically, so that a reader never sees a part of it.
func (d *Devnet) writeManifest() error {
	encoded, err := json.MarshalIndent(d.GetManifest(), "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Replace(d.GetManifestPath(), 0o644, encoded, []byte("\n"))
}
