package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	testEpoch       = 7
	testWalletCount = 16
)

func getKeyring(signer int) protocol.Keyring {
	return keyringtest.PlainKeyring(signer)
}

var (
	genesisCache    sync.Map
	getTestAccounts = sync.OnceValue(func() *ledger.GenesisAccounts { return ledger.NewTestWalletAccounts(testWalletCount) })
)

// fixture is a network at snapshot testEpoch-1. Validator i is the batcher of lane i, and leads view i for i < 3.
type fixture struct {
	genesis  *genesis.Genesis
	members  *membership.Configuration
	previous *ledger.Header
}

func newFixture(t testing.TB, validatorCount, laneCount int) fixture {
	t.Helper()
	cached, isCached := genesisCache.Load([2]int{validatorCount, laneCount})
	if !isCached {
		validators := make([]genesis.Validator, validatorCount)
		for index := range validators {
			validators[index].PublicKey = sha256.Sum256(binary.AppendUvarint(nil, uint64(index)))
		}
		g, err := genesis.NewWithTestWallets(genesis.Options{Validators: validators, LaneCount: laneCount, PeakRate: 100, TimeMillis: 1000}, testWalletCount)
		require.NoError(t, err)
		cached, _ = genesisCache.LoadOrStore([2]int{validatorCount, laneCount}, g)
	}
	g := cached.(*genesis.Genesis)
	batchers := listValidators(g.LaneCount)
	schedule := ledger.Schedule{Batchers: [2][]protocol.ValidatorIndex{batchers, batchers}, Leaders: listValidators(min(3, validatorCount))}
	return fixture{g, membership.NewGenesisConfiguration(g), &ledger.Header{NetworkID: g.NetworkID, Number: testEpoch - 1, Schedule: schedule}}
}

func listValidators(count int) []protocol.ValidatorIndex {
	validators := make([]protocol.ValidatorIndex, count)
	for index := range validators {
		validators[index] = protocol.ValidatorIndex(index)
	}
	return validators
}

// extendChain returns chain with one more batch per payment count. Different variants give different
// batches. Entry i of a batch is the payment of sequence 0 from test wallet i mod testWalletCount.
func (f fixture) extendChain(chain []*lane.Batch, laneIndex, variant int, paymentCounts ...int) []*lane.Batch {
	chain = slices.Clone(chain)
	for _, paymentCount := range paymentCounts {
		header := lane.Header{Epoch: f.previous.Number + 1, Lane: laneIndex, Height: len(chain)}
		if len(chain) > 0 {
			header.PreviousHash = chain[len(chain)-1].Hash
		}
		payments := make([]lane.Payment, paymentCount)
		for index := range payments {
			payer := uint32(index % testWalletCount)
			fields := payment.Payment{Payer: getTestAccounts().GetKey(payer), Payee: getTestAccounts().GetKey(0), Amount: uint64(1 + variant), ExpiresAt: payment.MaxExpiresAt}
			payments[index] = lane.NewPayment(f.members.NetworkID, &payment.Signed{Payment: fields})
			payments[index].PayerIndex = payer
		}
		chain = append(chain, lane.Seal(f.members.NetworkID, getKeyring(int(f.previous.Schedule.Batchers[0][laneIndex])), header, payments))
	}
	return chain
}

// buildLaneReport gives batchLevel to each batch of chain and getLevel(batch, index) to each entry.
func buildLaneReport(chain []*lane.Batch, batchLevel Level, getLevel func(batch *lane.Batch, index int) Level) LaneReport {
	var report LaneReport
	for _, batch := range chain {
		batchReport := BatchReport{Level: batchLevel}
		for index := 0; getLevel != nil && index < batch.PaymentCount; index++ {
			if level := getLevel(batch, index); level != batchLevel {
				batchReport.Exceptions = append(batchReport.Exceptions, Exception{index, level})
			}
		}
		report.ChainHash, report.Batches = batch.Hash, append(report.Batches, batchReport)
	}
	return report
}

// buildDraft returns a draft in which validator i signs reports[i], with the headers of chains.
func (f fixture) buildDraft(reports []Report, chains ...[]*lane.Batch) *Draft {
	draft := &Draft{Epoch: f.previous.Number + 1, PreviousRoot: f.previous.ComputeRoot()}
	for signer, report := range reports {
		draft.Reports = append(draft.Reports, SignReport(f.members, getKeyring(signer), protocol.ValidatorIndex(signer), draft.Epoch, report))
	}
	isIncluded := map[protocol.Hash]bool{}
	for _, batch := range slices.Concat(chains...) {
		if !isIncluded[batch.Hash] {
			isIncluded[batch.Hash] = true
			draft.Headers = append(draft.Headers, ChainHeader{batch.Header, batch.Hash})
		}
	}
	return draft
}

func (f fixture) verifyDraft(draft *Draft) (*Proposal, error) {
	return VerifyProposal(f.members, getKeyring(0), nil, f.previous, payment.CaptureGrace{}, ledger.NewState(f.genesis, getTestAccounts()), draft.Encode())
}

// signQuorum returns the votes of the first signerCount validators.
func (f fixture) signQuorum(phase agreement.Phase, view uint32, proposalHash protocol.Hash, signerCount int) *agreement.Certificate {
	certificate := &agreement.Certificate{
		Epoch: f.previous.Number + 1, View: view, PreviousRoot: f.previous.ComputeRoot(), ProposalHash: proposalHash, Signers: listValidators(signerCount),
	}
	for signer := range signerCount {
		certificate.Signatures = append(certificate.Signatures, getKeyring(signer).Sign(certificate.ComputeDigest(f.members.NetworkID, phase)))
	}
	return certificate
}

// testLanes implements Lanes.
type testLanes struct {
	received       []*lane.Sealed
	chains         [][]*lane.Batch
	forkProofs     []ForkProof
	invalidBatches []*lane.Sealed
}

func (l *testLanes) GetChain(laneIndex int) []*lane.Batch { return l.chains[laneIndex] }
func (l *testLanes) GetForkProofs() []ForkProof           { return l.forkProofs }
func (l *testLanes) GetInvalidBatches() []*lane.Sealed    { return l.invalidBatches }

func (l *testLanes) FindReceivedBatch(laneIndex, height int) *lane.Sealed {
	for _, batch := range l.received {
		if batch.Lane == laneIndex && batch.Height == height {
			return batch
		}
	}
	return nil
}
