package trust

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/trust/trusttest"
)

var startTime = time.UnixMilli(1_800_000_000_000)

func newTestNetwork(validatorCount int) *trusttest.Network {
	return trusttest.NewNetwork(validatorCount, uint64(startTime.UnixMilli()))
}

func buildUpdate(network *trusttest.Network, previousNumber uint64) []byte {
	return new(Publisher).BuildUpdate(network.Changes, previousNumber)
}

func followNetwork(t *testing.T, network *trusttest.Network) (*Chain, [][]byte) {
	t.Helper()
	chain, updates, err := NewChain(network.Genesis).FetchUpdates(func(number uint64) ([]byte, error) { return buildUpdate(network, number), nil })
	require.NoError(t, err)
	require.Equal(t, network.GetLatest().Hash, chain.GetLatest().Hash)
	require.Equal(t, network.GetLatest().GetPublicKeys(), chain.GetLatest().keys)
	return chain, updates
}

func TestChainFollowsACompleteTurnoverAndKeepsEveryConfiguration(t *testing.T) {
	network := newTestNetwork(10)
	for number := 1; number <= 20; number++ {
		network.AppendValidChange(trusttest.ListNumbers(number, 9+number%3), startTime)
	}
	chain, updates := followNetwork(t, network)
	require.Len(t, updates, 4)

	for _, change := range network.Changes {
		members := change.Configuration
		first, end := members.FirstEpoch, members.FirstEpoch+trusttest.ConfigurationEpochs
		for _, epoch := range []uint64{max(first, 2) - 1, max(first, 1), end - 1, end} {
			header := &ledger.Header{NetworkID: chain.NetworkID, Number: epoch - 1, UpgradeNumber: 1, ConfigurationRoot: members.Hash}
			err := chain.VerifyHeader(header, network.CertifyHeader(members, header, members.Parameters.Quorum))
			if epoch >= first && (epoch < end || members == network.GetLatest()) {
				require.NoError(t, err, "configuration %d, epoch %d", members.Number, epoch)
			} else {
				require.ErrorIs(t, err, ErrUnknownConfiguration, "configuration %d, epoch %d", members.Number, epoch)
			}
			require.Error(t, chain.VerifyHeader(header, network.CertifyHeader(members, header, members.Parameters.Quorum-1)))
		}
	}
}

func TestSkippingUpdateNeedsOverTwoFifthsOfTheTrustedKeys(t *testing.T) {
	for name, test := range map[string]struct {
		signerKeys []int
		isAccepted bool
	}{
		"5 of 10":          {[]int{0, 1, 2, 3, 9, 20, 21}, true},
		"4 of 10":          {[]int{0, 1, 2, 3, 19, 20, 21}, false},
		"4 keys, repeated": {[]int{0, 1, 2, 3, 3, 3, 3}, false},
	} {
		network := newTestNetwork(10)
		network.AppendChange(append(test.signerKeys, 4, 5, 6), 0, startTime)
		network.AppendChange(trusttest.ListNumbers(20, 10), len(test.signerKeys), startTime)
		last := network.Changes[2]
		_, _, err := NewChain(network.Genesis).ApplyUpdate((&update{0, new(Publisher).listSteps(network.Changes), last.Header, last.Certificate}).encode())
		require.Equal(t, test.isAccepted, err == nil, "%s: %v", name, err)
	}
}

func TestUpdateNeedsAQuorum(t *testing.T) {
	network := newTestNetwork(10)
	network.AppendChange(trusttest.ListNumbers(1, 10), network.Genesis.Parameters.Quorum-1, startTime)
	_, _, err := NewChain(network.Genesis).ApplyUpdate(buildUpdate(network, 0))
	require.ErrorContains(t, err, "quorum")
}

func TestDamagedUpdateAddsNothing(t *testing.T) {
	network := newTestNetwork(5)
	network.AppendValidChange([]int{0, 1, 2, 3, 4, 5}, startTime)
	network.AppendValidChange([]int{0, 6, 2, 3, 4}, startTime)
	chain, valid := NewChain(network.Genesis), buildUpdate(network, 0)
	for offset := range valid {
		damaged := slices.Clone(valid)
		damaged[offset] ^= 1 << (offset % 8)
		for _, encoded := range [][]byte{damaged, valid[:offset]} {
			_, _, err := chain.ApplyUpdate(encoded)
			require.Error(t, err, "offset %d", offset)
		}
	}
}

func TestUpdateCanOverlapTheChainButLeaveNoGap(t *testing.T) {
	network := newTestNetwork(5)
	network.AppendValidChange([]int{0, 1, 2, 3, 5}, startTime)
	chain, updates := followNetwork(t, network)
	network.AppendValidChange([]int{0, 1, 2, 6, 5}, startTime)
	for _, encoded := range [][]byte{buildUpdate(network, 0), updates[0]} {
		var err error
		chain, _, err = chain.ApplyUpdate(encoded)
		require.NoError(t, err)
		require.Equal(t, network.GetLatest().Hash, chain.GetLatest().Hash)
	}
	_, _, err := chain.BuildGenesisChain().ApplyUpdate(buildUpdate(network, 1))
	require.ErrorContains(t, err, "follows configuration 1")
}

// Each of the 400 seats leaves in one change, and is taken in another. Only the certificate that the update needs is signed.
func TestYearOfTurnoverTakesUnder200Kilobytes(t *testing.T) {
	const validatorCount, turnoverCount = 2000, 400
	network, keys := newTestNetwork(validatorCount), trusttest.ListNumbers(0, validatorCount)
	for count := range turnoverCount {
		keys[5*count] = keys[validatorCount-1]
		network.AppendChange(keys[:validatorCount-1], 0, startTime)
		if keys[validatorCount-1] = validatorCount + count; count < turnoverCount-1 {
			network.AppendChange(keys, 0, startTime)
		}
	}
	network.AppendValidChange(keys, startTime)
	chain, updates := followNetwork(t, network)
	require.Len(t, updates, 1)
	body, err := json.Marshal(UpdateResponse{chain.NetworkID, updates[0]})
	require.NoError(t, err)
	require.Less(t, len(body), 200_000)
	t.Logf("response: %d bytes, stored state: %d bytes", len(body), len(NewAnchor(chain, startTime).Encode()))
}
