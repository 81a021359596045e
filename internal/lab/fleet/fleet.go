// Package fleet runs scenarios on validators and load generators on many hosts. The hosts share no
// file system and exchange no control messages: each derives the same network from the same flags,
// follows the same schedule by its wall clock, and writes records that Merge checks afterwards.
//
// The directory of a host holds:
//
//	fleet.json        the settings of `fleet prepare`
//	genesis.json
//	schedule.json     the phases
//	conditions.json   what the local validators emulate now (validator hosts)
//	supervisor.log    (validator hosts)
//	validator-N/      node.toml, validator.key, node.log and data/ (validator hosts)
//	next-payer        the first payer that no phase has used (load hosts)
//	running.lock      held by the supervisor or the load generator
package fleet

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"time"

	"github.com/spf13/pflag"

	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/storage"
)

const (
	// formatVersion is the version of fleet.json, schedule.json and the records.
	formatVersion = 1
	// genesisTimeMillis is fixed, so that hosts need not agree on a time: 2025-01-01T00:00:00Z. The run ID is added to it.
	genesisTimeMillis = 1_735_689_600_000
	// pollInterval is the period of every check of a local file.
	pollInterval = 200 * time.Millisecond

	settingsName   = "fleet.json"
	genesisName    = "genesis.json"
	scheduleName   = "schedule.json"
	conditionsName = "conditions.json"
	logName        = "supervisor.log"
	nextPayerName  = "next-payer"
	lockName       = "running.lock"
)

// Network holds the settings that must be equal on all hosts.
type Network struct {
	ValidatorCount   int    `json:"validator_count"`
	WalletCount      int    `json:"wallet_count"`
	Seed             uint64 `json:"seed"`
	RunID            uint32 `json:"run_id,omitempty"`
	PeakRate         int    `json:"peak_rate"`
	LaneCount        int    `json:"lane_count"`
	MaxDatagramBytes int    `json:"datagram_bytes"`
	BasePort         int    `json:"base_port"`
	IsLinkEmulated   bool   `json:"link_emulation"`
}

func (n *Network) validate() error {
	if n.ValidatorCount < 1 || n.ValidatorCount > scenario.MaxValidatorCount {
		return fmt.Errorf("--validators is %d; expected 1 to %d", n.ValidatorCount, scenario.MaxValidatorCount)
	}
	if n.WalletCount < 1 || n.WalletCount > scenario.MaxWalletCount || n.PeakRate < 1 {
		return fmt.Errorf("--wallets is %d and --peak-rate is %d; expected 1 to %d, and at least 1", n.WalletCount, n.PeakRate, scenario.MaxWalletCount)
	}
	return nil
}

// Settings are the flags of `fleet prepare`.
type Settings struct {
	Version int `json:"version"`
	Network
	Hosts           []Host `json:"hosts"`
	HostIndex       int    `json:"host_index"`
	ListenHost      string `json:"listen_host"`
	OutputDirectory string `json:"output_directory"`
	CacheDirectory  string `json:"cache_directory"`
	DiskCapMiB      int64  `json:"disk_cap_mib"`
	LogLevel        string `json:"log_level"`
}

// AddFlags registers the flags of all settings except Hosts, and sets their defaults.
func (s *Settings) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&s.HostIndex, "host-index", -1, "position of this host in the host list, from 0")
	flags.IntVar(&s.ValidatorCount, "validators", 2000, "number of validators on all hosts")
	flags.IntVar(&s.WalletCount, "wallets", 40_000_000, "number of test wallets")
	flags.Uint64Var(&s.Seed, "seed", 1, "seed of the validator keys, the faulty set and the workload")
	flags.Uint32Var(&s.RunID, "run-id", 0, "a number that gives this run its own network ID, such as the output of fleet barrier")
	flags.IntVar(&s.PeakRate, "peak-rate", 30_000, "highest rate of any phase, which sizes the caps of the genesis")
	flags.IntVar(&s.LaneCount, "lanes", 0, "lanes per epoch (default: 8, or the validator count if lower)")
	flags.IntVar(&s.MaxDatagramBytes, "datagram-bytes", 1472, "largest UDP payload")
	flags.IntVar(&s.BasePort, "base-port", 8000, "first port on each host; a validator takes two")
	flags.BoolVar(&s.IsLinkEmulated, "link-emulation", true, "emulate the geography between validators; set it to false if the network injects delay and loss")
	flags.StringVar(&s.ListenHost, "listen-host", "0.0.0.0", "address on which validators listen")
	flags.StringVar(&s.OutputDirectory, "output", "", "`DIR` for this host's records (default: records in --dir)")
	flags.StringVar(&s.CacheDirectory, "cache-dir", "", "`DIR` for the key cache (default: the user's cache directory)")
	flags.Int64Var(&s.DiskCapMiB, "disk-cap-mib", 3072, "limit of each validator's data directory")
	flags.StringVar(&s.LogLevel, "log-level", "warn", "log level of the validators")
}

// Fleet is the prepared directory of one host.
type Fleet struct {
	Settings
	Genesis    *genesis.Genesis // set by Prepare or Open
	directory  string
	placements []placement
}

// New validates the settings of a host. Every error is a usage error.
func New(directory string, settings Settings) (_ *Fleet, err error) {
	f := &Fleet{Settings: settings}
	f.Version = formatVersion
	if f.HostIndex < 0 || f.HostIndex >= len(f.Hosts) || len(listHosts(f.Hosts, RoleValidator)) == 0 {
		return nil, fmt.Errorf("--host-index is %d; expected 0 to %d, in a list with a validator host", f.HostIndex, len(f.Hosts)-1)
	}
	if err := f.validate(); err != nil {
		return nil, err
	}
	if f.OutputDirectory == "" {
		f.OutputDirectory = filepath.Join(directory, "records")
	}
	f.directory = directory
	for _, path := range []*string{&f.directory, &f.OutputDirectory, &f.CacheDirectory} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return nil, err
			}
		}
	}
	if f.placements, err = assignValidators(f.Hosts, f.ValidatorCount, f.BasePort); err != nil {
		return nil, err
	}
	return f, f.buildConfig(0).Validate()
}

// Open returns the fleet that Prepare wrote to a directory.
func Open(directory string) (*Fleet, error) {
	var settings Settings
	if err := readVersionedJSON(filepath.Join(directory, settingsName), &settings, &settings.Version); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s; run `voltra-lab fleet prepare` first", directory, settingsName)
	} else if err != nil {
		return nil, err
	}
	f, err := New(directory, settings)
	if err != nil {
		return nil, err
	}
	g, err := genesis.Load(f.getPath(genesisName))
	if err != nil {
		return nil, err
	}
	f.Genesis = g
	return f, nil
}

func readVersionedJSON(path string, value any, version *int) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *version != formatVersion {
		return fmt.Errorf("%s has the version %d; expected %d", path, *version, formatVersion)
	}
	return nil
}

func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, 0o644, encoded)
}

// Prepare writes the genesis, the keys and configurations of the local validators, and the key cache.
// It can be repeated, but not with another network in the same directory.
func (f *Fleet) Prepare(progress io.Writer) error {
	if previous, err := Open(f.directory); err == nil &&
		(previous.Network != f.Network || previous.HostIndex != f.HostIndex || !reflect.DeepEqual(previous.Hosts, f.Hosts)) {
		return fmt.Errorf("%s is prepared for another network or host; stop it and delete the directory, or use another", f.directory)
	}
	if err := errors.Join(os.MkdirAll(f.directory, 0o755), os.MkdirAll(f.OutputDirectory, 0o755)); err != nil {
		return err
	}
	options := genesis.Options{TimeMillis: genesisTimeMillis + uint64(f.RunID), PeakRate: f.PeakRate, LaneCount: f.LaneCount}
	for index := range f.placements {
		options.Validators = append(options.Validators, f.buildDescriptor(index))
	}
	g, err := genesis.NewWithTestWallets(options, f.WalletCount)
	if err != nil {
		return err
	}
	f.Genesis = g
	if err := g.Save(f.getPath(genesisName)); err != nil {
		return err
	}
	for _, validator := range f.ListLocalValidators() {
		err := f.writeValidatorFiles(validator.Index, f.buildConfig(validator.Index))
		if _, statErr := os.Stat(validator.DataDirectory); err == nil && statErr != nil {
			err = storage.Format(nil, validator.DataDirectory, keyring.DerivePublicKey(f.deriveValidatorSeed(validator.Index)))
		}
		if err != nil {
			return fmt.Errorf("validator %d: %w", validator.Index, err)
		}
	}
	if _, err := accountfile.Open(g, f.getPath(genesisName), f.CacheDirectory, progress); err != nil {
		return err
	}
	return writeJSON(f.getPath(settingsName), f.Settings)
}

// deriveValidatorSeed returns a key that anyone who knows the seed can derive, so it is fit for experiments only.
func (f *Fleet) deriveValidatorSeed(index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "voltra-lab-validator/%d/%d", f.Seed, index))
}

func (f *Fleet) buildDescriptor(index int) genesis.Validator {
	location := f.placements[index]
	return node.NewDescriptor(fmt.Sprintf("validator-%d", index), joinHostPort(location.hostName, location.port), f.deriveValidatorSeed(index))
}

func (f *Fleet) buildConfig(index int) *config.Config {
	configuration := config.GetDefault()
	labnode.EditConfig(configuration, f.MaxDatagramBytes)
	configuration.GenesisPath = filepath.Join("..", genesisName)
	configuration.Transport.ListenAddress = joinHostPort(f.ListenHost, f.placements[index].port)
	configuration.API.ListenAddress = joinHostPort(f.ListenHost, f.placements[index].port+1)
	configuration.Storage.CacheDirectory, configuration.Storage.DiskCapMiB = f.CacheDirectory, f.DiskCapMiB
	configuration.Log.Level = f.LogLevel
	return configuration
}

// writeValidatorFiles writes the configuration, and the key unless it exists.
func (f *Fleet) writeValidatorFiles(index int, configuration *config.Config) error {
	encoded, err := configuration.Encode()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.getValidatorPath(index, ""), 0o755); err != nil {
		return err
	}
	keyPath := f.getValidatorPath(index, configuration.KeyPath)
	if _, err := os.Stat(keyPath); err != nil {
		if err := keyfile.Write(keyPath, f.deriveValidatorSeed(index)); err != nil {
			return err
		}
	}
	return atomicfile.Replace(f.getValidatorPath(index, config.FileName), 0o644, encoded)
}

func (f *Fleet) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *Fleet) getValidatorPath(index int, name string) string {
	return filepath.Join(f.directory, fmt.Sprintf("validator-%d", index), name)
}

// GetRole returns the role of this host.
func (f *Fleet) GetRole() Role { return f.Hosts[f.HostIndex].Role }

// ListLocalValidators returns the validators of this host.
func (f *Fleet) ListLocalValidators() []faults.Validator {
	var validators []faults.Validator
	for index, location := range f.placements {
		if location.hostIndex == f.HostIndex {
			configuration := f.buildConfig(index)
			validators = append(validators, faults.Validator{
				Target:        monitor.Target{Index: index, APIURL: configuration.API.GetLocalURL()},
				DataDirectory: f.getValidatorPath(index, configuration.Storage.DataDirectory),
			})
		}
	}
	return validators
}

// listTargets returns the validators of all hosts.
func (f *Fleet) listTargets() []monitor.Target {
	targets := make([]monitor.Target, len(f.placements))
	for index, location := range f.placements {
		targets[index] = monitor.Target{Index: index, APIURL: location.getAPIURL()}
	}
	return targets
}

// newRecord returns the fields that every record of this host has.
func (f *Fleet) newRecord(phase ScheduledPhase, isInterrupted bool) *record {
	return &record{
		Version: formatVersion, NetworkID: f.Genesis.NetworkID, Network: f.Network, Phase: phase, HostIndex: f.HostIndex, CoreCount: runtime.NumCPU(),
		ValidatorHostCount: f.countValidatorHosts(), LoadHostCount: len(listHosts(f.Hosts, RoleLoad)), IsInterrupted: isInterrupted,
	}
}

// countValidatorHosts counts the hosts that have at least one validator.
func (f *Fleet) countValidatorHosts() int {
	isUsed := map[int]bool{}
	for _, location := range f.placements {
		isUsed[location.hostIndex] = true
	}
	return len(isUsed)
}
