package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/storage"
)

const (
	genesisName  = "genesis.json"
	manifestName = "devnet.json"
	lockName     = "devnet.lock"
)

// openDirectory locks the directory, creates a network in it unless it holds one, and loads that network.
func openDirectory(options *Options) (_ *Devnet, err error) {
	d := &Devnet{logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler))}
	if d.directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if d.lock, err = lockDirectory(d.directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			d.Ports.Release()
			_ = d.lock.Close() // The lock file has no content to lose.
		}
	}()
	// The manifest announces that all validators vote, so that of an earlier run must not remain.
	if err := os.Remove(d.GetManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if _, err := os.Stat(d.getGenesisPath()); errors.Is(err, fs.ErrNotExist) {
		if err := d.createNetwork(options); err != nil {
			return nil, err
		}
	}
	if err := d.loadNetwork(options); err != nil {
		return nil, err
	}
	return d, nil
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(directory, lockName), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another devnet is running in %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

func (d *Devnet) getGenesisPath() string { return filepath.Join(d.directory, genesisName) }

func (d *Devnet) getValidatorPath(index int, name string) string {
	return filepath.Join(d.directory, fmt.Sprintf("validator-%d", index), name)
}

// createNetwork writes the genesis last, so an interrupted creation is repeated by the next start.
func (d *Devnet) createNetwork(options *Options) error {
	validatorCount := cmp.Or(options.ValidatorCount, DefaultValidatorCount)
	totalCount := validatorCount + options.NewcomerCount
	addresses, err := d.Ports.ChooseAddresses(2 * totalCount)
	if err != nil {
		return err
	}
	genesisOptions := options.Genesis
	genesisOptions.TimeMillis = cmp.Or(genesisOptions.TimeMillis, uint64(time.Now().UnixMilli()))
	descriptors := make([]genesis.Validator, totalCount)
	genesisOptions.Validators = descriptors[:validatorCount]
	for index := range totalCount {
		configuration := config.GetDefault()
		configuration.GenesisPath = filepath.Join("..", genesisName)
		configuration.API.ListenAddress = addresses[totalCount+index]
		if index >= validatorCount {
			configuration.Transport.ListenAddress = addresses[index]
		}
		if options.EditConfig != nil {
			options.EditConfig(index, configuration)
		}
		seed, err := d.createValidatorFiles(index, configuration)
		if err != nil {
			return fmt.Errorf("validator %d: %w", index, err)
		}
		descriptors[index] = node.NewDescriptor(fmt.Sprintf("validator-%d", index), addresses[index], seed)
	}
	created, err := genesis.NewWithTestWallets(genesisOptions, cmp.Or(options.WalletCount, DefaultWalletCount))
	if err != nil {
		return err
	}
	if options.EditGenesis != nil {
		options.EditGenesis(created)
		created.Seal()
	}
	if err := created.Save(d.getGenesisPath()); err != nil {
		return err
	}
	if err := d.initializeRegisters(validatorCount); err != nil {
		return errors.Join(err, os.Remove(d.getGenesisPath()))
	}
	return nil
}

// initializeRegisters creates the fencing registers that Options.EditConfig has configured.
func (d *Devnet) initializeRegisters(validatorCount int) error {
	for index := range validatorCount {
		configuration, err := config.Load(d.getValidatorPath(index, config.FileName))
		if err == nil && configuration.Fencing.IsEnabled() {
			err = node.InitializeRegister(configuration)
		}
		if err != nil {
			return fmt.Errorf("validator %d: %w", index, err)
		}
	}
	return nil
}

// createValidatorFiles writes the configuration, and a new key unless there is one.
func (d *Devnet) createValidatorFiles(index int, configuration *config.Config) (seed [32]byte, err error) {
	if err := os.MkdirAll(d.getValidatorPath(index, ""), 0o755); err != nil {
		return seed, err
	}
	encoded, err := configuration.Encode()
	if err != nil {
		return seed, err
	}
	if err := atomicfile.Replace(d.getValidatorPath(index, config.FileName), 0o644, encoded); err != nil {
		return seed, err
	}
	loaded, err := config.Load(d.getValidatorPath(index, config.FileName))
	if err != nil {
		return seed, err
	}
	keyPath := d.getValidatorPath(index, configuration.KeyPath)
	loadKey := keyfile.Create
	if _, err := os.Stat(keyPath); err == nil {
		loadKey = keyfile.Load
	}
	if seed, err = loadKey(keyPath); err != nil {
		return seed, err
	}
	return seed, storage.Format(nil, loaded.Storage.DataDirectory, keyring.DerivePublicKey(seed))
}

// EditConfig rewrites the configuration of a validator, for its next start.
func (d *Devnet) EditConfig(index int, edit func(*config.Config)) error {
	path := d.getValidatorPath(index, config.FileName)
	configuration, err := config.Load(path)
	if err != nil {
		return err
	}
	edit(configuration)
	encoded, err := configuration.Encode()
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, 0o644, encoded)
}

func (d *Devnet) loadNetwork(options *Options) (err error) {
	if d.Genesis, err = genesis.Load(d.getGenesisPath()); err != nil {
		return err
	}
	validatorCount, walletCount := len(d.Genesis.Validators), d.Genesis.Accounts.Count
	expectedValidatorCount, expectedWalletCount := cmp.Or(options.ValidatorCount, validatorCount), cmp.Or(options.WalletCount, walletCount)
	if validatorCount != expectedValidatorCount || walletCount != expectedWalletCount {
		return fmt.Errorf("%s holds a devnet of %d validators and %d wallets, not %d and %d; use another directory for another size",
			d.directory, validatorCount, walletCount, expectedValidatorCount, expectedWalletCount)
	}
	getCommand := options.GetCommand
	if getCommand == nil {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		getCommand = func(_ int, configPath string) []string {
			return []string{executable, "node", "run", "--config", configPath}
		}
	}
	d.manifest = Manifest{NetworkID: d.Genesis.NetworkID, GenesisPath: d.getGenesisPath()}
	d.processes = make([]*Process, validatorCount+options.NewcomerCount)
	for index := range d.processes {
		configPath := d.getValidatorPath(index, config.FileName)
		configuration, err := config.Load(configPath)
		if err != nil {
			return err
		}
		// A resumed devnet reserves its ports again. If one is taken, its validator reports that.
		if index < validatorCount {
			d.Ports.reserveAddress(d.Genesis.Validators[index].Address)
		}
		d.Ports.reserveAddress(configuration.API.ListenAddress)
		d.manifest.Validators = append(d.manifest.Validators, Validator{
			Index:         index,
			APIURL:        configuration.API.GetLocalURL(),
			DataDirectory: configuration.Storage.DataDirectory,
			Command:       getCommand(index, configPath),
			ConfigPath:    configPath,
			LogPath:       d.getValidatorPath(index, "node.log"),
		})
	}
	return nil
}
