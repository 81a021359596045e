package checkpoint

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
)

// buildValidDraft returns a quorum of reports that lock all of a two-batch chain but entry 1 of each batch.
func (f fixture) buildValidDraft(clockMillis ...uint64) (*Draft, []*lane.Batch) {
	chain := f.extendChain(nil, 0, 0, 3, 4)
	reports := make([]Report, max(f.members.Parameters.Quorum, len(clockMillis)))
	for index := range reports {
		reports[index].Lanes = []LaneReport{buildLaneReport(chain, LevelLock, func(_ *lane.Batch, index int) Level { return Level(2 * min((index-1)*(index-1), 1)) })}
		if index < len(clockMillis) {
			reports[index].ClockMillis = clockMillis[index]
		}
	}
	return f.buildDraft(reports, chain), chain
}

func (f fixture) buildForkProof(laneIndex int) ForkProof {
	return ForkProof{f.extendChain(nil, laneIndex, 1, 1)[0].SignedHeader, f.extendChain(nil, laneIndex, 2, 1)[0].SignedHeader}
}

func (f fixture) buildBundle(t testing.TB, draft *Draft, chain []*lane.Batch) *Bundle {
	proposal, err := f.verifyDraft(draft)
	require.NoError(t, err)
	certificate := f.signQuorum(agreement.PhaseCommit, 0, proposal.Hash, f.members.Parameters.Quorum)
	return &Bundle{Certificate: certificate, Proposal: proposal, Batches: []*lane.Sealed{chain[0].Sealed, chain[1].Sealed}}
}

func TestInvalidProposalsAreRejected(t *testing.T) {
	f := newFixture(t, 5, 2)
	resign := func(header *lane.SignedHeader, signer int) {
		header.Signature = getKeyring(signer).Sign(header.ComputeHash(f.members.NetworkID))
	}
	for name, mutate := range map[string]func(d *Draft){
		"none":                 nil,
		"too few reports":      func(d *Draft) { d.Reports = d.Reports[2:] },
		"repeated reporter":    func(d *Draft) { d.Reports[1] = d.Reports[0] },
		"unknown reporter":     func(d *Draft) { d.Reports[3] = SignReport(f.members, getKeyring(5), 5, testEpoch, Report{}) },
		"report of next epoch": func(d *Draft) { d.Reports[3] = SignReport(f.members, getKeyring(3), 3, testEpoch+1, Report{}) },
		"changed clock":        func(d *Draft) { d.Reports[2].ClockMillis++ },
		"changed signature":    func(d *Draft) { d.Reports[2].Signature[40]++ },
		"changed section":      func(d *Draft) { d.Reports[2].Sections[0] = d.Reports[2].Sections[1] },
		"other previous root":  func(d *Draft) { d.PreviousRoot[0]++ },
		"other epoch":          func(d *Draft) { d.Epoch++ },
		"missing header":       func(d *Draft) { d.Headers = d.Headers[:1] },
		"repeated header":      func(d *Draft) { d.Headers = append(d.Headers, d.Headers[1]) },
		"changed count":        func(d *Draft) { d.Headers[0].PaymentCount-- },
		"chain in another lane": func(d *Draft) {
			d.Reports[3] = SignReport(f.members, getKeyring(3), 3, testEpoch, Report{Lanes: []LaneReport{{}, {ChainHash: d.Headers[0].Hash, Batches: make([]BatchReport, 1)}}})
		},
		"chain of another length": func(d *Draft) {
			d.Reports[3] = SignReport(f.members, getKeyring(3), 3, testEpoch, Report{Lanes: []LaneReport{{ChainHash: d.Headers[0].Hash, Batches: make([]BatchReport, 2)}}})
		},
		"fork of one header":    func(d *Draft) { d.ForkProofs[0][1] = d.ForkProofs[0][0] },
		"fork of two heights":   func(d *Draft) { d.ForkProofs[0][1].Height++; resign(&d.ForkProofs[0][1], 1) },
		"fork of two epochs":    func(d *Draft) { d.ForkProofs[0][1].Epoch++; resign(&d.ForkProofs[0][1], 1) },
		"fork of two lanes":     func(d *Draft) { d.ForkProofs[0][1].Lane = 0; resign(&d.ForkProofs[0][1], 1) },
		"fork by another key":   func(d *Draft) { resign(&d.ForkProofs[0][1], 2) },
		"fork of unknown epoch": func(d *Draft) { d.ForkProofs[0][0].Epoch = 0 },
	} {
		for _, isAggregated := range []bool{false, true} {
			draft, _ := f.buildValidDraft()
			draft.ForkProofs = []ForkProof{f.buildForkProof(1)}
			if mutate != nil {
				mutate(draft)
			}
			if isAggregated {
				draft.AggregateSignatures(f.members.NetworkID, getKeyring(0))
			}
			if _, err := f.verifyDraft(draft); (err == nil) != (mutate == nil) {
				t.Errorf("mutation %q, isAggregated %t: error is %v", name, isAggregated, err)
			}
		}
	}
}

func TestExecuteAppliesEligibleEntriesAtMedianTime(t *testing.T) {
	for _, test := range []struct {
		clockMillis    []uint64
		expectedMillis uint64
	}{
		{[]uint64{5000, 1 << 60, 3000, 0, 4000}, 4000},
		{[]uint64{1 << 60, 3000, 2000, 4000}, 3000},
		{[]uint64{997, 998, 999, 5000, 6000}, 1000}, // R11: not below the genesis time
	} {
		f := newFixture(t, 5, 1)
		state := ledger.NewState(f.genesis, getTestAccounts())
		f.previous = state.GetHeader()
		draft, chain := f.buildValidDraft(test.clockMillis...)
		bundle, err := DecodeBundle(f.members, nil, f.buildBundle(t, draft, chain).Encode())
		require.NoError(t, err)
		otherRoot := *bundle.Proposal
		otherRoot.PreviousRoot[0]++
		if _, err := Execute(f.members, state, &Bundle{Proposal: &otherRoot, Batches: bundle.Batches}, nil, nil); err == nil {
			t.Fatal("Execute accepted a bundle that follows another root (R12)")
		}
		transition, err := Execute(f.members, state, bundle, map[protocol.Hash]*lane.Batch{chain[0].Hash: chain[0]}, nil)
		require.NoError(t, err)
		var payers []uint32
		for _, applied := range transition.Applied {
			payers = append(payers, applied.PayerIndex)
		}
		if transition.Header.TimeMillis != test.expectedMillis || !slices.Equal(payers, []uint32{0, 2, 3}) {
			t.Errorf("%+v: time is %d and payers are %v, expected payers [0 2 3]", test, transition.Header.TimeMillis, payers)
		}
		state.Commit(transition)
		if _, err := Execute(f.members, state, bundle, nil, nil); err == nil {
			t.Error("Execute accepted a bundle twice")
		}
	}
}

func TestMismatchedBundlesAreRejected(t *testing.T) {
	f := newFixture(t, 5, 1)
	for name, mutate := range map[string]func(b *Bundle){
		"proposal hash": func(b *Bundle) { b.Certificate.ProposalHash[0]++ },
		"epoch":         func(b *Bundle) { b.Certificate.Epoch++ },
		"previous root": func(b *Bundle) { b.Certificate.PreviousRoot[0]++ },
		"missing batch": func(b *Bundle) { b.Batches = b.Batches[:1] },
		"extra batch":   func(b *Bundle) { b.Batches = append(b.Batches, b.Batches[0]) },
		"other batch":   func(b *Bundle) { b.Batches[0] = f.extendChain(nil, 0, 1, 3)[0].Sealed },
		"changed body":  func(b *Bundle) { b.Batches[1].Encoded[len(b.Batches[1].Encoded)-1]++ },
	} {
		draft, chain := f.buildValidDraft()
		bundle := f.buildBundle(t, draft, chain)
		mutate(bundle)
		if _, err := DecodeBundle(f.members, nil, bundle.Encode()); err == nil {
			t.Errorf("mutation %q: DecodeBundle accepted the bundle", name)
		}
	}
}

func FuzzDecodeBundle(fuzz *testing.F) {
	f := newFixture(fuzz, 5, 2)
	draft, chain := f.buildValidDraft()
	fuzz.Add(f.buildBundle(fuzz, draft, chain).Encode())
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		if bundle, err := DecodeBundle(f.members, nil, encoded); err == nil {
			_, err = DecodeBundle(f.members, nil, bundle.Encode())
			require.NoError(t, err)
		}
	})
}

// FuzzProposalTable mutates the table of a proposal before compression, where a mutation reaches the recount.
func FuzzProposalTable(fuzz *testing.F) {
	f := newFixture(fuzz, 5, 2)
	draft, _ := f.buildValidDraft()
	fuzz.Add(draft.encodeTable())
	fuzz.Fuzz(func(t *testing.T, table []byte) {
		decoded, err := DecodeDraft(f.members, draft.encodeWithTable(table))
		if err != nil {
			return
		}
		_, firstErr := recountDraft(f.members, decoded)
		if _, err := DecodeProposal(f.members, nil, decoded.Encode()); (err == nil) != (firstErr == nil) {
			t.Fatalf("recount error is %v, but %v after encoding again", firstErr, err)
		}
	})
}

// R8, R13. A proposal can lack the report of a cosigner where n+f is even and the samples are complete.
func TestProposalNeedsEnoughReports(t *testing.T) {
	for validatorCount, minCount := range map[int]int{5: 3, 6: 4, 8: 5, 10: 6, 20: 12, 130: 79} {
		f := newFixture(t, validatorCount, 1)
		_, err := f.verifyDraft(f.buildDraft(make([]Report, minCount)))
		require.NoError(t, err, "%d validators", validatorCount)
		_, err = f.verifyDraft(f.buildDraft(make([]Report, minCount-1)))
		require.ErrorContains(t, err, "reports, quorum is", "%d validators", validatorCount)
	}
}
