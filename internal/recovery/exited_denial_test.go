package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const deniedEpoch = testStartNumber + 1

// checkApprovalsAfterSilence delivers answers from validator 4, which then falls silent. The other validators need give no approval.
func checkApprovalsAfterSilence(t *testing.T, awaitsOffline bool, silence time.Duration, answers ...[]byte) error {
	f := newFixture(t, 5, Config{IsVouched: true, HasLostVotes: true, AwaitsOffline: awaitsOffline})
	for peer := range protocol.ValidatorIndex(3) {
		f.HandleMessage(f.now, peer+1, encodeApproval(deniedEpoch, Approval{}))
	}
	for _, answer := range answers {
		f.HandleMessage(f.now, 4, answer)
	}
	f.now = f.now.Add(silence)
	return f.CheckApprovals(&checkpoint.Proposal{Epoch: deniedEpoch, Hash: protocol.Hash{1}})
}

// The operator has accepted the loss of what offline validators hold. Validator 4 answers once while it loads, and is killed.
func TestDenialOfAnExitedProcessEnds(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1441", `validators \[4\], which can hold final payments`) {
		require.NoError(t, checkApprovalsAfterSilence(t, false, time.Hour, WithholdApproval(wire.NewMessage(checkpoint.KindApprovalRequest, deniedEpoch))))
	}
}

// KB2321
func TestRecoveryNamesValidatorsByTheirSeatIDs(t *testing.T) {
	f := newFixture(t, 5, Config{IsVouched: true, HasLostVotes: true})
	f.members.Validators[4].SeatID = 9
	require.ErrorContains(t, f.CheckApprovals(&checkpoint.Proposal{Epoch: deniedEpoch}), " 3 9], which can hold")
	f.counts.missing = []protocol.ValidatorIndex{4}
	require.Contains(t, f.describeStaleTest(), "include [9]")
}

// KB1441
func TestAnnouncedExitEndsOnlyTheDenialOfAHost(t *testing.T) {
	request := wire.NewMessage(checkpoint.KindApprovalRequest, deniedEpoch)
	denial, exit := WithholdApproval(request), AnnounceExit(request)
	veto, waiver := encodeApproval(deniedEpoch, Approval{IsRequired: true}), encodeApproval(deniedEpoch, Approval{})
	otherApproval := encodeApproval(deniedEpoch, Approval{IsRequired: true, ProposalHash: protocol.Hash{2}})
	for name, test := range map[string]struct {
		answers   [][]byte
		isSkipped bool
	}{
		"exit while loading":                    {[][]byte{denial, exit}, true},
		"exit of a validator without payments":  {[][]byte{waiver, denial, exit}, true},
		"second start":                          {[][]byte{denial, exit, denial}, false},
		"exit of a survivor":                    {[][]byte{denial, veto, denial, exit, exit}, false},
		"two failed starts of a survivor":       {[][]byte{veto, denial, exit, denial, exit}, false},
		"exit after approving another proposal": {[][]byte{otherApproval, denial, exit}, false},
	} {
		t.Run(name, func(t *testing.T) {
			err := checkApprovalsAfterSilence(t, false, StalledNetworkTimeout, test.answers...)
			require.Equal(t, test.isSkipped, err == nil, "error: %v", err)
			require.Error(t, checkApprovalsAfterSilence(t, false, StalledNetworkTimeout-time.Millisecond, test.answers...), "before the timeout")
			require.Error(t, checkApprovalsAfterSilence(t, true, time.Hour, test.answers...), "without --skip-offline")
		})
	}
}
