package storage_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// KB1405 and KB1406: each admission gives a key another peer ID.
func TestDirectoryFollowsItsKeyToAnotherPeerID(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, _ := buildDisk(t, chain, 3)
		options := getSmallOptions(chain, files)
		options.Self, options.Membership, options.PublicKey = 9, chain.Membership, chain.Genesis.Validators[0].PublicKey
		_, recovery := storagetest.OpenStore(t, options)
		require.False(t, recovery.IsStale)
		chain.RequireRoot(t, recovery.State, 3)
	})
}

func TestDirectoryOpensWithNoOtherWireVersionOfItsGenesis(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, _ := buildDisk(t, chain, 3)
		options := getSmallOptions(chain, files)
		options.Genesis = new(*chain.Genesis)
		options.Genesis.WireVersion++
		_, _, err := storage.Open(options)
		require.ErrorContains(t, err, "for a genesis with wire version 9, and this one has 10")
	})
}
