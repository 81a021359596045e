package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R11. Each step is a checkpoint, in which one of five reports has both clocks far ahead and one has both far behind.
func TestTimeCanDecreaseAndTimeFloorCannot(t *testing.T) {
	f := newFixture(t, 5, 1)
	state := ledger.NewState(f.genesis, getTestAccounts())
	for _, step := range []struct {
		name                                            string
		clock, steadyClock, expectedTime, expectedFloor uint64
	}{
		{"version 1", 5000, 0, 5000, 5000},
		{"version 1 never decreases", 4000, 0, 5000, 5000},
		{"the upgrade keeps earlier refusals", 4000, 3000, 4000, 5000},
		{"clocks ahead", 90_000, 6000, 90_000, 6000},
		{"correction", 7500, 7000, 7500, 7000},
		{"steady clocks ahead", 8000, 9000, 8000, 8000},
		{"no steady clocks", 7000, 0, 7000, 8000},
	} {
		f.previous = state.GetHeader()
		report := Report{ClockMillis: step.clock, SteadyClockMillis: step.steadyClock}
		draft := f.buildDraft([]Report{{ClockMillis: 1 << 60, SteadyClockMillis: step.steadyClock << 40}, report, report, report, {ClockMillis: 1}})
		draft.UpgradesHeader = step.steadyClock != 0
		proposal, err := f.verifyDraft(draft)
		require.NoError(t, err)
		transition, err := Execute(f.members, state, &Bundle{Proposal: proposal}, nil, nil)
		require.NoError(t, err)
		state.Commit(transition)
		require.Equal(t, [2]uint64{step.expectedTime, step.expectedFloor}, [2]uint64{transition.Header.TimeMillis, transition.Header.GetTimeFloorMillis(1)}, step.name)
	}
}

func TestLeaderCannotChangeOrOmitASteadyClock(t *testing.T) {
	f := newFixture(t, 5, 1)
	for name, editDraft := range map[string]func(*Draft){
		"changed": func(draft *Draft) { draft.Reports[0].SteadyClockMillis++ },
		"omitted": func(draft *Draft) { draft.UpgradesHeader = false },
	} {
		draft := f.buildDraft([]Report{{SteadyClockMillis: 1}, {}, {}, {}})
		draft.UpgradesHeader = true
		editDraft(draft)
		_, err := f.verifyDraft(draft)
		require.ErrorContains(t, err, "invalid signature", name)
	}
}

func TestLoggedReportOfVersion1StaysValid(t *testing.T) {
	const clockMillis, signer = 5000, 3
	f, emptySection := newFixture(t, 5, 1), []byte{0}
	sectionHash := sha256.Sum256(emptySection)
	fieldsHash := sha256.Sum256(append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, testEpoch), clockMillis), sectionHash[:]...))
	signature := getKeyring(signer).Sign(protocol.ComputeDigest("voltra/report/1", f.members.NetworkID, fieldsHash[:]))
	payload := wire.AppendBytes(append(wire.AppendUvarint([]byte{1}, clockMillis), signature[:]...), emptySection)
	coordinator := NewCoordinator(Config{Members: f.members, Self: signer, Previous: f.previous})
	require.NoError(t, coordinator.Restore(protocol.Record{Epoch: testEpoch, Kind: recordReport, Payload: payload}))

	draft := f.buildDraft([]Report{{SteadyClockMillis: 1}, {SteadyClockMillis: 1}, {SteadyClockMillis: 1}})
	draft.UpgradesHeader, draft.Reports = true, append(draft.Reports, coordinator.report)
	_, err := f.verifyDraft(draft)
	require.NoError(t, err)
}
