// Package storagetest builds certified checkpoints for the tests of storage, state sync and the archive.
package storagetest

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Directory is the data directory of Chain.GetOptions.
const Directory = "/data"

// Options sizes a Chain.
type Options struct {
	ValidatorCount, WalletCount, ImageInterval int
	// PaymentCount is per checkpoint.
	PaymentCount int
	// FirstRangedEpoch, unless it is 0, is the first epoch in which every other payment is ranged.
	FirstRangedEpoch uint64
	// CreatedCount is the number of accounts that each checkpoint creates, by default 1.
	CreatedCount int
	// IsRetail gives each payment a random reference, and a payee of GetShopIndex with a probability proportional to 1/(rank+1).
	IsRetail bool
}

// Checkpoint is one checkpoint of a Chain, as a validator that never stops applies it.
type Checkpoint struct {
	Bundle, Certificate []byte
	Header              *ledger.Header
	Applied             []*lane.Payment
}

// Chain is a seeded sequence of checkpoints with valid certificates. Its payments have no valid signatures.
// A quarter of them credit account 0, some create accounts, and some credit their payer.
type Chain struct {
	Genesis    *genesis.Genesis
	Accounts   *ledger.GenesisAccounts
	Keyrings   []*keyring.Keyring
	Membership *membership.History
	// State is at the last checkpoint.
	State *ledger.State
	// Checkpoints is indexed by number. Element 0 has only a header.
	Checkpoints []Checkpoint

	paymentCount     int
	createdCount     int
	firstRangedEpoch uint64
	isRetail         bool
	random           *rand.Rand
}

// NewChain returns a chain with checkpointCount checkpoints after the genesis.
func NewChain(t testing.TB, options Options, checkpointCount int) *Chain {
	t.Helper()
	c := &Chain{paymentCount: options.PaymentCount, createdCount: max(options.CreatedCount, 1), firstRangedEpoch: options.FirstRangedEpoch, isRetail: options.IsRetail, random: rand.New(rand.NewPCG(1, 2))}
	validators := make([]genesis.Validator, options.ValidatorCount)
	for index := range validators {
		validators[index] = genesis.Validator{PublicKey: keyring.DerivePublicKey([32]byte{byte(index), byte(index >> 8)}), Address: "127.0.0.1:1"}
	}
	var err error
	c.Genesis, err = genesis.NewWithTestWallets(genesis.Options{
		WireVersion: wire.Version9, // Tests convert its directories to the formats of earlier releases.
		Validators:  validators, TimeMillis: 1_700_000_000_000, ImageInterval: options.ImageInterval, PeakRate: 10 * options.PaymentCount,
	}, options.WalletCount)
	require.NoError(t, err)
	c.Membership = membership.NewHistory(c.Genesis)
	for index := range validators {
		c.Keyrings = append(c.Keyrings, keyring.New([32]byte{byte(index), byte(index >> 8)}, c.Genesis.GetPublicKeys()))
	}
	keys := make([]payment.Address, options.WalletCount)
	for index := range keys {
		keys[index] = c.drawAddress()
	}
	c.Accounts, err = ledger.NewGenesisAccounts(keys, nil)
	require.NoError(t, err)
	c.State = ledger.NewState(c.Genesis, c.Accounts)
	c.Checkpoints = []Checkpoint{{Header: c.State.GetHeader()}}
	for range checkpointCount {
		c.AppendCheckpoint(t)
	}
	return c
}

func (c *Chain) drawAddress() (address payment.Address) {
	for offset := 0; offset < len(address); offset += 8 {
		binary.LittleEndian.PutUint64(address[offset:], c.random.Uint64())
	}
	return address
}

const walletsPerShop = 40

// GetShopIndex returns the account index of a shop. The shops are spread over all accounts, and rank 0 is the busiest.
func (c *Chain) GetShopIndex(rank int) uint32 {
	const primeStride = 2_654_435_761
	return uint32(uint64(rank) * primeStride % uint64(c.Accounts.CountAccounts()))
}

func (c *Chain) drawPayments() []lane.Payment {
	header := c.State.GetHeader()
	payments := make([]lane.Payment, c.paymentCount)
	spendCounts := make(map[uint32]uint64, len(payments))
	for position := range payments {
		payer, payee := c.random.Uint32N(c.Accounts.CountAccounts()), c.random.Uint32N(header.PreviousAccountCount)
		switch draw := c.random.IntN(1000); {
		case c.isRetail:
			payee = c.GetShopIndex(int(math.Pow(float64(c.Accounts.CountAccounts()/walletsPerShop), c.random.Float64())) - 1)
		case draw < 250:
			payee = 0
		case draw < 260:
			payee = payer
		}
		signed := payment.Signed{Payment: payment.Payment{
			Payer: c.State.GetKey(payer), Sequence: c.State.GetAccount(payer).NextSequence + spendCounts[payer],
			Payee: c.State.GetKey(payee), Amount: 1 + c.random.Uint64N(100), ExpiresAt: header.TimeMillis/1000 + 60,
			Reference: payment.Reference{byte(c.random.IntN(4))},
		}}
		if c.isRetail {
			signed.Reference = payment.Reference(new(c.drawAddress())[:])
		}
		spendCounts[payer]++
		if epoch := header.Number + 1; c.firstRangedEpoch != 0 && epoch >= c.firstRangedEpoch && position%2 == 1 {
			signed.Kind, signed.Nonce, signed.LastEpoch = payment.KindTransfer, uint16(position), epoch+c.random.Uint64N(200)
			signed.ExpiresAt += signed.Sequence // Each payment of a payer has another request.
		}
		if position < c.createdCount {
			signed.Payee, payee = c.drawAddress(), lane.NoIndex
		}
		payments[position] = lane.NewPayment(c.Genesis.NetworkID, &signed)
		payments[position].PayerIndex, payments[position].PayeeIndex = payer, payee
	}
	return payments
}

// Reseed changes the payments of the following checkpoints, so that the chain forks from one with the same options.
func (c *Chain) Reseed(seed uint64) { c.random = rand.New(rand.NewPCG(seed, 0)) }

// AppendCheckpoint extends the chain by one checkpoint, 2 s after the last one.
func (c *Chain) AppendCheckpoint(t testing.TB, operations ...[]byte) {
	t.Helper()
	c.appendBundle(t, c.drawPayments(), operations...)
}

func (c *Chain) appendBundle(t testing.TB, payments []lane.Payment, operations ...[]byte) {
	t.Helper()
	previous, governed := c.State.GetHeader(), c.State.GetGovernance()
	encoded, err := EncodeBundle(c.Genesis, governed.Current, c.Keyrings, previous, payments, operations...)
	require.NoError(t, err)
	bundle, transition := c.executeBundle(t, c.State, encoded)
	if c.State.Commit(transition); transition.Header.Number == previous.BoundaryNumber {
		change := &membership.Change{Configuration: governed.Pending, Header: previous.Encode(), Certificate: bundle.Certificate.Encode()}
		require.NoError(t, c.Membership.AppendChange(change, func(*membership.Change) error { return nil }))
	}
	c.Checkpoints = append(c.Checkpoints, Checkpoint{
		Bundle: encoded, Certificate: bundle.Certificate.Encode(), Header: transition.Header, Applied: transition.Applied,
	})
}

// RemoveValidator extends the chain by the request of validator 0 to leave, and by the checkpoints up to the second one after that boundary.
func (c *Chain) RemoveValidator(t testing.TB) {
	t.Helper()
	operation := governance.Operation{Kind: governance.KindLeave, LastEpoch: governance.LifetimeEpochs}
	c.AppendCheckpoint(t, operation.SignAndEncode(c.Genesis.NetworkID, c.Keyrings[0].Sign))
	for range governance.MinNoticeEpochs + 2 {
		c.AppendCheckpoint(t)
	}
	require.Negative(t, c.Membership.GetLatest().FindIndex(0))
}

func (c *Chain) executeBundle(t testing.TB, state *ledger.State, encoded []byte) (*checkpoint.Bundle, *ledger.Transition) {
	t.Helper()
	bundle, err := checkpoint.DecodeBundle(state.GetGovernance().Current, nil, encoded)
	require.NoError(t, err)
	transition, err := checkpoint.Execute(state.GetGovernance().Current, state, bundle, nil, nil)
	require.NoError(t, err)
	return bundle, transition
}

// GetOptions returns the options of validator 0's store on fileSystem.
func (c *Chain) GetOptions(fileSystem vfs.FS) storage.Options {
	return storage.Options{Directory: Directory, Genesis: c.Genesis, Accounts: c.Accounts, FS: fileSystem}
}

// NewFormattedFiles returns a file system in memory on which Directory is formatted for validator 0.
func NewFormattedFiles(t testing.TB) *vfs.MemFS {
	t.Helper()
	files := vfs.NewCrashableMem()
	require.NoError(t, storage.Format(files, Directory, keyring.DerivePublicKey([32]byte{})))
	return files
}

// OpenStore opens a store that is closed when the test ends.
func OpenStore(t testing.TB, options storage.Options) (*storage.Store, *storage.Recovery) {
	t.Helper()
	store, recovery, err := storage.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store, recovery
}

// StoreNext applies the checkpoint after state as a validator does.
func (c *Chain) StoreNext(t testing.TB, store *storage.Store, state *ledger.State) error {
	t.Helper()
	next := c.Checkpoints[state.GetHeader().Number+1]
	_, transition := c.executeBundle(t, state, next.Bundle)
	if err := store.AppendCheckpoint(next.Bundle, next.Certificate, transition); err != nil {
		return err
	}
	state.Commit(transition)
	store.HandleCommit(state)
	return nil
}

// StoreThrough applies the checkpoints up to number. It sleeps for 2 s after each one, so that
// images complete, and is therefore for use in a synctest bubble.
func (c *Chain) StoreThrough(t testing.TB, store *storage.Store, state *ledger.State, number uint64) {
	t.Helper()
	for state.GetHeader().Number < number {
		require.NoError(t, c.StoreNext(t, store, state))
		time.Sleep(2 * time.Second)
	}
}

// RequireRoot ends the test unless state is snapshot number of the chain.
func (c *Chain) RequireRoot(t testing.TB, state *ledger.State, number uint64) {
	t.Helper()
	if header := state.GetHeader(); header.ComputeRoot() != c.Checkpoints[number].Header.ComputeRoot() {
		t.Fatalf("the state is at checkpoint %d with root %x, expected the root of checkpoint %d", header.Number, header.ComputeRoot(), number)
	}
}
