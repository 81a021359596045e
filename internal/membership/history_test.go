package membership

import (
	"math"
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

func TestEachEpochHasOneConfiguration(t *testing.T) {
	original := NewHistory(createGenesis(t))
	history := original
	for _, firstEpoch := range []uint64{10, 11} {
		var err error
		history, err = history.AppendConfiguration(createSuccessor(history.GetConfiguration(firstEpoch), firstEpoch))
		require.NoError(t, err)
	}
	for epoch, expectedNumber := range map[uint64]uint64{0: 0, 9: 0, 10: 1, 11: 2, math.MaxUint64: 2} {
		require.Equal(t, expectedNumber, history.GetConfiguration(epoch).Number, "epoch %d", epoch)
		require.Zero(t, original.GetConfiguration(epoch).Number, "AppendConfiguration has changed its receiver")
	}
}

func TestAppendConfigurationRejectsBrokenInvariants(t *testing.T) {
	history := NewHistory(createGenesis(t))
	for expectedError, editConfiguration := range map[string]func(*Configuration){
		"NetworkID is":            func(next *Configuration) { next.NetworkID[0]++ },
		"has Number 0":            func(next *Configuration) { next.Number = 2 },
		"FirstEpoch is 0":         func(next *Configuration) { next.FirstEpoch = 0 },
		"4 validators are listed": func(next *Configuration) { next.Validators = next.Validators[1:] },
		"the same PeerID 4":       func(next *Configuration) { next.Validators[1].PeerID = 4 },
	} {
		next := createSuccessor(history.GetConfiguration(0), 10)
		editConfiguration(next)
		_, err := history.AppendConfiguration(next)
		require.ErrorContains(t, err, expectedError)
	}
}
