package merkle

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeCacheChangesNoRoot(t *testing.T) {
	var cache NodeCache
	random := rand.New(rand.NewPCG(1, 2))
	drawNode := func() [32]byte { return [32]byte{31: byte(random.IntN(2))} }
	leaf, index, path := [32]byte{}, 0, make([][32]byte, 3)
	for range 1000 {
		expected, _ := ComputeRoot(leaf, index, 8, path)
		root, isValid := cache.ComputeRoot(leaf, index, 8, path)
		require.True(t, isValid && root == expected)
		leaf, index, path[random.IntN(3)] = drawNode(), random.IntN(8), drawNode()
	}
}
