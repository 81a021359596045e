package membership

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
)

func createGenesis(t *testing.T) *genesis.Genesis {
	validators := make([]genesis.Validator, 5)
	for index := range validators {
		validators[index].PublicKey[0] = byte(index)
	}
	network, err := genesis.NewWithTestWallets(genesis.Options{Validators: validators}, 1)
	require.NoError(t, err)
	return network
}

// createSuccessor returns a configuration with the validators of previous in reverse order.
func createSuccessor(previous *Configuration, firstEpoch uint64) *Configuration {
	next := *previous
	next.Number, next.FirstEpoch, next.Validators = previous.Number+1, firstEpoch, slices.Clone(previous.Validators)
	slices.Reverse(next.Validators)
	next.PreviousHash = previous.Hash
	next.UpdateDerivedFields()
	return &next
}

func TestGenesisConfigurationIsACopyWithIndexesAsPeerIDs(t *testing.T) {
	network := createGenesis(t)
	members, expectedKeys := NewGenesisConfiguration(network), network.GetPublicKeys()
	require.Equal(t, network.Parameters, members.Parameters)
	clear(network.Validators)
	clear(network.AttestationThresholds)
	require.Equal(t, expectedKeys, members.GetPublicKeys())
	require.NotZero(t, members.AttestationThresholds[0])
	for index, validator := range members.Validators {
		require.Equal(t, PeerID(index), validator.PeerID)
	}
}

func saveNothing(*Change) error { return nil }

func TestEachEpochHasOneConfiguration(t *testing.T) {
	original := NewHistory(createGenesis(t))
	history := original.Clone()
	for _, firstEpoch := range []uint64{10, 11} {
		change := &Change{Configuration: createSuccessor(history.GetLatest(), firstEpoch)}
		require.NoError(t, history.AppendChange(change, saveNothing))
		require.NoError(t, history.AppendChange(change, nil), "a known change is not saved again")
	}
	for epoch, expectedNumber := range map[uint64]uint64{0: 0, 9: 0, 10: 1, 11: 2, math.MaxUint64: 2} {
		require.Equal(t, expectedNumber, history.GetConfiguration(epoch).Number, "epoch %d", epoch)
		require.Zero(t, original.GetConfiguration(epoch).Number, "AppendChange has changed the original of a clone")
	}
}

func TestHistoryAppendsOnlyADurableSuccessor(t *testing.T) {
	history := NewHistory(createGenesis(t))
	for _, editConfiguration := range []func(*Configuration){
		func(next *Configuration) { next.NetworkID[0]++ },
		func(next *Configuration) { next.Number = 2 },
		func(next *Configuration) { next.FirstEpoch = 0 },
		func(next *Configuration) { next.PreviousHash[0]++ },
	} {
		next := createSuccessor(history.GetLatest(), 10)
		editConfiguration(next)
		require.ErrorContains(t, history.AppendChange(&Change{Configuration: next}, saveNothing), "does not follow configuration 0")
	}
	change := &Change{Configuration: createSuccessor(history.GetLatest(), 10)}
	require.ErrorIs(t, history.AppendChange(change, func(*Change) error { return io.ErrShortWrite }), io.ErrShortWrite)
	require.Zero(t, history.GetLatest().Number)
}

func TestHashCoversEveryByteOfAConfiguration(t *testing.T) {
	members := createSuccessor(NewGenesisConfiguration(createGenesis(t)), 10)
	change := &Change{Configuration: members, Header: []byte{1}, Certificate: []byte{2}}
	decoded, err := DecodeChange(members.NetworkID, change.Encode())
	require.NoError(t, err)
	require.Equal(t, change, decoded)
	for offset := range members.Encode() {
		modified := members.Encode()
		modified[offset] ^= 1
		if other, err := DecodeConfiguration(members.NetworkID, modified); err == nil {
			require.NotEqual(t, members.Hash, other.Hash, "offset %d", offset)
		}
		_, err = DecodeConfiguration(members.NetworkID, modified[:offset])
		require.Error(t, err)
	}
}

func TestHistoryRestoresEarlierChangesFromTheirDifferences(t *testing.T) {
	const changeCount = 200
	history, random := NewHistory(createGenesis(t)), rand.New(rand.NewPCG(1, 0))
	expected, maxCount := []*Change{history.GetChange(0)}, 0
	for number := range uint64(changeCount) {
		next := createSuccessor(history.GetLatest(), number+1)
		slices.Reverse(next.Validators)
		if index := random.IntN(len(next.Validators) + 2); index >= len(next.Validators) {
			next.Validators = append(next.Validators, Validator{PeerID: PeerID(number)})
		} else if next.Validators[index].SeatID++; index > 2 && random.IntN(3) == 0 {
			next.Validators = next.Validators[:len(next.Validators)-1]
		}
		next.Parameters.ValidatorCount, maxCount = len(next.Validators), max(maxCount, len(next.Validators))
		next.UpdateDerivedFields()
		expected = append(expected, &Change{Configuration: next, Header: []byte{byte(number)}})
		require.NoError(t, history.AppendChange(expected[number+1], saveNothing))
	}
	storedCount := 0
	for number, stored := range *history.changes.Load() {
		require.Equal(t, expected[number], history.GetChange(uint64(number)))
		require.Same(t, history.GetChange(uint64(number)).Configuration, history.GetConfiguration(uint64(number)))
		storedCount += len(stored.Configuration.Validators) + len(stored.differences)
	}
	require.LessOrEqual(t, storedCount, changeCount+(1+completeChangeCount)*maxCount)
	require.Equal(t, maxCount, history.GetMaxValidatorCount())
}
