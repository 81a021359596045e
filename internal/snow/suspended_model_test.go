package snow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// suspensionModel applies random operations to a Voter whose guard opposes, suspends and resumes entries at random.
type suspensionModel struct {
	*fixture
	random  *rand.Rand
	log     protocol.Actions
	batches []*lane.Batch // of the live epochs
	// confidences holds the values after the previous operation.
	confidences map[*lane.Payment]Confidence
	provisional []lane.Payment
	// closedEpochs has the epoch in which the rivals of each provisional payment are closed.
	closedEpochs                  []uint64
	isResumed                     map[*lane.Payment]bool
	frozenEpoch, resumedVoteCount uint64
}

func (m *suspensionModel) drawPayment() lane.Payment {
	return createPayment(byte(m.random.IntN(6)), byte(1+m.random.IntN(2)))
}

func (m *suspensionModel) listOpposed(batch *lane.Batch) (opposed, suspended []int) {
	for index := range batch.Payments {
		if draw := m.random.IntN(10); draw == 0 {
			opposed = append(opposed, index)
		} else if draw < 6 {
			suspended = append(suspended, index)
		}
	}
	return opposed, suspended
}

func (m *suspensionModel) resumeEntry(_ uint64, entry *lane.Payment, _ bool) bool {
	m.isResumed[entry] = m.random.IntN(4) == 0
	return m.isResumed[entry]
}

func (m *suspensionModel) restartVoter() {
	m.LogChanges(&m.log)
	m.Voter = NewVoter(m.config, m.epochs[0].number-1)
	claims := map[BatchKey]Claim{}
	for _, record := range m.log.Records {
		switch {
		case m.findEpoch(record.Epoch) == nil:
		case record.Kind == wire.RecordProvisional:
			require.NoError(m.t, m.RestoreProvisional(record))
		default:
			require.NoError(m.t, ReadRecord(record, claims))
		}
	}
	for _, batch := range m.batches {
		m.RestoreBatch(batch, claims[BatchKey{Epoch: batch.Epoch, Lane: batch.Lane, Height: batch.Height}])
	}
	if m.frozenEpoch == m.epochs[0].number {
		m.RestoreFreeze()
	}
}

// applyOperation sends answers of at most maxConfidence.
func (m *suspensionModel) applyOperation(maxConfidence Confidence) {
	closing := m.epochs[0].number
	switch draw := m.random.IntN(24); {
	case draw < 5 || len(m.batches) == 0:
		epoch := max(closing+m.random.Uint64N(2), m.frozenEpoch+1)
		m.batches = append(m.batches, m.addBatch(epoch, m.random.IntN(3), m.drawPayment(), m.drawPayment()))
	case draw < 12:
		m.countAnswers(testParameters.Alpha, m.batches[m.random.IntN(len(m.batches))], m.drawConfidence(maxConfidence))
	case draw < 19:
		m.Step()
	case draw == 19:
		m.DecideBatches()
	case draw == 20:
		m.restartVoter()
	case m.frozenEpoch < closing:
		m.Freeze()
		m.checkRules()
		m.frozenEpoch = closing
	case draw == 21:
		spend := m.drawPayment()
		m.CloseRivals(&m.log, []*lane.Payment{&spend})
		m.provisional, m.closedEpochs = append(m.provisional, spend), append(m.closedEpochs, closing+1)
	case draw == 22:
		spend := m.drawPayment()
		m.spent[spend.GetCoin()] = true
		m.Advance()
	}
}

func (m *suspensionModel) drawConfidence(limit Confidence) Confidence {
	return Confidence(m.random.IntN(int(limit) + 1))
}

func (m *suspensionModel) checkRules() {
	for _, batch := range m.batches {
		for index := range batch.Payments {
			spend, current := &batch.Payments[index], max(m.getConfidence(batch, index), Preferred)
			if previous := m.confidences[spend]; current < previous {
				m.t.Fatalf("R3: confidence fell from %d to %d", previous, current)
			} else if current > previous {
				m.checkRise(batch, index, previous, current)
			}
			m.confidences[spend] = current
		}
	}
}

// checkRise treats a rise to beta as an adoption, which R2 and R7 permit.
func (m *suspensionModel) checkRise(batch *lane.Batch, index int, previous, current Confidence) {
	spend := &batch.Payments[index]
	isRival := func(other *lane.Payment) bool { return other.HasSameCoin(spend) && other.ID != spend.ID }
	require.False(m.t, previous < Voted && m.spent[spend.GetCoin()], "R2: vote on a spent coin")
	for position, epoch := range m.closedEpochs {
		require.False(m.t, epoch == batch.Epoch && isRival(&m.provisional[position]), "R15: a closed rival rose")
	}
	if current == testBeta {
		return
	}
	if m.isResumed[spend] {
		m.resumedVoteCount++
	}
	require.Greater(m.t, batch.Epoch, m.frozenEpoch, "R7: rise in a frozen epoch")
	for _, other := range m.batches {
		for otherIndex := range other.Payments {
			rival, confidence := &other.Payments[otherIndex], m.getConfidence(other, otherIndex)
			hasVote := m.confidences[rival] >= Voted && m.confidences[rival] < testBeta || confidence >= Voted && confidence < testBeta
			require.False(m.t, isRival(rival) && hasVote, "R2: votes on two rivals")
		}
	}
}

func TestSuspensionsKeepTheVotingRulesAcrossRestarts(t *testing.T) {
	var resumedVoteCount uint64
	for seed := range uint64(2000) {
		m := &suspensionModel{
			fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)),
			confidences: map[*lane.Payment]Confidence{}, isResumed: map[*lane.Payment]bool{},
		}
		m.config.ListOpposed, m.config.ResumeEntry = m.listOpposed, m.resumeEntry
		for range 150 {
			m.applyOperation([]Confidence{testBeta - 2, testBeta}[seed%2]) // Even seeds decide nothing, so every rise is by a round.
			m.batches = slices.DeleteFunc(m.batches, func(batch *lane.Batch) bool { return m.findEpoch(batch.Epoch) == nil })
			m.checkRules()
		}
		resumedVoteCount += m.resumedVoteCount
	}
	require.Greater(t, resumedVoteCount, uint64(1000))
}
