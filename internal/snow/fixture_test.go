package snow

import (
	"testing"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	closingEpoch = 1
	openEpoch    = 2
	testBeta     = 4
)

var testParameters = params.Parameters{ValidatorCount: 20, SampleSize: 10, Alpha: 7, Beta: testBeta, LockConfidence: 2, AdoptThreshold: 5}

// fixture is one Voter whose sample the test plays.
type fixture struct {
	*Voter
	t       testing.TB
	sample  *Sample
	chains  map[BatchKey][]*lane.Batch // by epoch and lane
	spent   map[payment.Coin]bool
	decided []payment.ID
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, sample: DrawSample(protocol.Hash{1}, 20, 10), chains: map[BatchKey][]*lane.Batch{}, spent: map[payment.Coin]bool{}}
	f.Voter = NewVoter(Config{
		Parameters: &testParameters, LaneCount: 3, Preference: GetDefaultPreference(),
		GetSample: func(uint64) *Sample { return f.sample },
		IsSpent:   func(spend *lane.Payment) bool { return f.spent[spend.GetCoin()] },
		OnDecided: func(_ uint64, decided *lane.Payment) { f.decided = append(f.decided, decided.ID) },
	}, 0)
	return f
}

// createPayment returns a payment of the payer's first coin. A lower rank gives a lower ID.
func createPayment(payer, rank byte) lane.Payment {
	spend := lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: payment.Payment{Payer: payment.Address{payer}}})
	spend.ID = payment.ID{rank, payer}
	return spend
}

func (f *fixture) createBatch(epoch uint64, laneIndex int, payments ...lane.Payment) *lane.Batch {
	key := BatchKey{Epoch: epoch, Lane: laneIndex}
	header := lane.Header{Epoch: epoch, Lane: laneIndex, Height: len(f.chains[key]), PaymentCount: len(payments)}
	batch := &lane.Batch{Sealed: &lane.Sealed{SignedHeader: lane.SignedHeader{Header: header}, Hash: header.ComputeHash(payment.NetworkID{})}, Payments: payments}
	f.chains[key] = append(f.chains[key], batch)
	return batch
}

func (f *fixture) addBatch(epoch uint64, laneIndex int, payments ...lane.Payment) *lane.Batch {
	batch := f.createBatch(epoch, laneIndex, payments...)
	f.AddBatch(batch)
	return batch
}

// encodeStatus returns a status whose chain ends at batch, with a claim about that batch only.
func (f *fixture) encodeStatus(batch *lane.Batch, claim Claim) []byte {
	claims := make([]Claim, batch.Height+1)
	for height := range claims {
		claims[height].Confidence = None
	}
	claims[batch.Height] = claim
	status := Status{
		StatusHeader: StatusHeader{Applied: batch.Epoch - 1, HighestCertificate: batch.Epoch - 1},
		Lanes:        []LaneStatus{{Epoch: batch.Epoch, Lane: batch.Lane, ChainHash: Salt{}.HashChain(batch.Hash), Claims: claims}},
	}
	return status.Encode()
}

// countAnswers makes the first memberCount members claim a confidence in batch.
func (f *fixture) countAnswers(memberCount int, batch *lane.Batch, confidence Confidence, exceptions ...Exception) {
	for _, member := range f.sample.Members[:memberCount] {
		f.CountStatus(member, f.encodeStatus(batch, Claim{Confidence: confidence, Exceptions: exceptions}))
	}
}

// deliverAnswers is countAnswers and one step.
func (f *fixture) deliverAnswers(memberCount int, batch *lane.Batch, confidence Confidence, exceptions ...Exception) {
	f.countAnswers(memberCount, batch, confidence, exceptions...)
	f.Step()
}

func (f *fixture) getConfidence(batch *lane.Batch, index int) Confidence {
	return f.findEpoch(batch.Epoch).lanes[batch.Lane].batches[batch.Height].getConfidence(index)
}

func (f *fixture) expectConfidence(batch *lane.Batch, index int, expected Confidence) {
	f.t.Helper()
	if actual := f.getConfidence(batch, index); actual != expected {
		f.t.Fatalf("epoch %d lane %d entry %d has confidence %d, expected %d", batch.Epoch, batch.Lane, index, actual, expected)
	}
}
