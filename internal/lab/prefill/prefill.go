// Package prefill gives a new test network a state in which payments have created most of the wallets.
//
// The genesis has the first wallets and a treasury. The ledger applies one payment from the treasury to each other wallet,
// over one image interval. Those payments are not signed, voted on or logged. Each validator then gets the certified
// image as a state sync would install it. Every wallet starts with genesis.TestWalletBalance and sequence number 0.
package prefill

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/payment"
)

// Plan names the wallets of a network, of which payments create the last CreatedCount.
type Plan struct {
	Wallets      *ledger.GenesisAccounts
	CreatedCount int
}

func (p Plan) countOpeningWallets() int { return int(p.Wallets.CountAccounts()) - p.CreatedCount }

func (p Plan) encodeAccountsFile() ([]byte, genesis.Accounts) {
	keys := make([]payment.Address, p.countOpeningWallets()+1)
	for index := range p.countOpeningWallets() {
		keys[index] = p.Wallets.GetKey(uint32(index))
	}
	ledger.DeriveTestWalletKeys(int(p.Wallets.CountAccounts()), keys[len(keys)-1:])
	balances := slices.Repeat([]uint64{genesis.TestWalletBalance}, len(keys))
	balances[len(keys)-1] *= uint64(p.CreatedCount)
	return accountfile.Encode(keys, balances)
}

// EditGenesis replaces the accounts of a genesis. It also leaves time for the checkpoints of WriteDirectories.
func (p Plan) EditGenesis(network *genesis.Genesis) {
	_, network.Accounts = p.encodeAccountsFile()
	network.TimeMillis -= 2 * storagetest.EpochMillis
}

// chain is the network up to the checkpoint after its first image.
type chain struct {
	network    *genesis.Genesis
	members    *membership.Configuration
	accounts   *ledger.GenesisAccounts
	keyrings   []*keyring.Keyring
	lastBundle []byte
}

// WriteDirectories fills the unused data directories of all validators.
func (p Plan) WriteDirectories(created *devnet.Devnet) (err error) {
	network, genesisPath := created.Genesis, created.GetManifest().GenesisPath
	content, _ := p.encodeAccountsFile()
	if err := os.WriteFile(accountfile.GetPath(network.Accounts, genesisPath), content, 0o644); err != nil {
		return err
	}
	c := &chain{network: network, members: membership.NewGenesisConfiguration(network)}
	if c.accounts, err = accountfile.Open(network, genesisPath, "", nil); err != nil {
		return err
	}
	var options []storage.Options
	for index, validator := range created.GetManifest().Validators {
		configuration, err := config.Load(validator.ConfigPath)
		if err != nil {
			return err
		}
		seed, err := keyfile.Load(configuration.KeyPath)
		if err != nil {
			return err
		}
		c.keyrings = append(c.keyrings, keyring.New(seed, network.GetPublicKeys()))
		options = append(options, storage.Options{Directory: configuration.Storage.DataDirectory, Genesis: network, Accounts: c.accounts, Self: protocol.ValidatorIndex(index)})
	}
	if err := c.installImages(p.createAccounts(c), options); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(1 + runtime.GOMAXPROCS(0)/8) // Each holds a whole state.
	for _, validatorOptions := range options {
		debug.FreeOSMemory()
		group.Go(func() error {
			return errors.Join(c.appendLastBundle(validatorOptions), storage.Vouch(validatorOptions.Directory))
		})
	}
	defer debug.FreeOSMemory()
	return group.Wait()
}

// createAccounts returns the snapshot before that of the first image.
func (p Plan) createAccounts(c *chain) *ledger.State {
	state, treasury, checkpointCount := ledger.NewState(c.network, c.accounts), p.countOpeningWallets(), c.network.ImageInterval-1
	payments := make([]lane.Payment, p.CreatedCount/checkpointCount+1)
	for number := range checkpointCount {
		first, end := p.CreatedCount*number/checkpointCount, p.CreatedCount*(number+1)/checkpointCount
		eligible := make([]*lane.Payment, end-first)
		for position := range eligible {
			deposit := &payments[position]
			deposit.Payment = payment.Payment{
				Payer: state.GetKey(uint32(treasury)), Sequence: uint64(first + position),
				Payee: p.Wallets.GetKey(uint32(treasury + first + position)), Amount: genesis.TestWalletBalance,
			}
			deposit.PayerIndex, deposit.PayeeIndex, eligible[position] = uint32(treasury), lane.NoIndex, deposit
		}
		state.Commit(state.Prepare(state.GetHeader().NewInput(eligible)))
	}
	return state
}

// applyEmptyCheckpoint returns the certificate.
func (c *chain) applyEmptyCheckpoint(state *ledger.State) (certificate []byte, err error) {
	if c.lastBundle, err = storagetest.EncodeBundle(c.network, c.members, c.keyrings, state.GetHeader(), nil); err != nil {
		return nil, err
	}
	certificate, transition, err := c.executeLastBundle(state)
	if err == nil {
		state.Commit(transition)
	}
	return certificate, err
}

func (c *chain) executeLastBundle(state *ledger.State) (certificate []byte, transition *ledger.Transition, err error) {
	bundle, err := checkpoint.DecodeBundle(c.members, nil, c.lastBundle)
	if err != nil {
		return nil, nil, err
	}
	transition, err = checkpoint.Execute(c.members, state, bundle, nil, nil)
	return bundle.Certificate.Encode(), transition, err
}

func (c *chain) installImages(state *ledger.State, options []storage.Options) (err error) {
	var descriptor imagefile.Descriptor
	if descriptor.Certificate, err = c.applyEmptyCheckpoint(state); err != nil {
		return err
	}
	images := make([]*ledger.Image, len(options))
	for index := range images {
		images[index] = state.BeginImage()
	}
	descriptor.Manifest = images[0].GetManifest()
	if descriptor.NextCertificate, err = c.applyEmptyCheckpoint(state); err != nil {
		return err
	}
	var group errgroup.Group
	for index, image := range images {
		group.Go(func() error { return installImage(options[index], &descriptor, image) })
	}
	return group.Wait()
}

func installImage(options storage.Options, descriptor *imagefile.Descriptor, image *ledger.Image) (err error) {
	store, _, err := storage.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	download, err := store.BeginDownload(image.GetHeader().Number, descriptor)
	if err != nil {
		return err
	}
	for index := range image.CountChunks() {
		if err := download.AddChunk(index, image.EncodeChunk(index)); err != nil {
			return errors.Join(err, download.Close())
		}
	}
	return download.Install()
}

func (c *chain) appendLastBundle(options storage.Options) (err error) {
	store, recovery, err := storage.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	certificate, transition, err := c.executeLastBundle(recovery.State)
	if err != nil {
		return fmt.Errorf("%s: %w", options.Directory, err)
	}
	return store.AppendCheckpoint(c.lastBundle, certificate, transition)
}
