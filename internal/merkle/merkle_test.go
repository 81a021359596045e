package merkle

import (
	"crypto/sha256"
	"math/bits"
	"testing"
)

// computeReferenceRoot is the recursive definition of RFC 6962.
func computeReferenceRoot(leaves [][32]byte) [32]byte {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return HashNode(computeReferenceRoot(leaves[:split]), computeReferenceRoot(leaves[split:]))
}

func TestEveryPathLeadsToTheReferenceRoot(t *testing.T) {
	var leaves [][32]byte
	for leafCount := 1; leafCount <= 40; leafCount++ {
		leaves = append(leaves, HashLeaf([]byte{byte(leafCount)}))
		tree, expected := Build(leaves), computeReferenceRoot(leaves)
		if tree.GetRoot() != expected {
			t.Fatalf("%d leaves: the root differs from RFC 6962", leafCount)
		}
		for index, leaf := range leaves {
			path := tree.GetPath(index)
			if root, isValid := ComputeRoot(leaf, index, leafCount, path); !isValid || root != expected {
				t.Fatalf("%d leaves: the path of leaf %d does not verify", leafCount, index)
			}
			if _, isValid := ComputeRoot(leaf, index, leafCount, append(path, leaf)); isValid {
				t.Fatalf("%d leaves: a path with an extra node is accepted", leafCount)
			}
			if root, isValid := ComputeRoot(leaf, index+1, leafCount, path); isValid && root == expected {
				t.Fatalf("%d leaves: leaf %d verifies at index %d", leafCount, index, index+1)
			}
		}
	}
}

func TestTreesHashedTogetherHaveTheReferenceRoots(t *testing.T) {
	var trees []Tree
	storage := make([][32]byte, 2000)
	for _, leafCount := range []int{1, 32, 3, 2, 21, 7, 1, 12, 33, 5, 100, 6, 9, 4, 17, 31, 15, 8} {
		var tree Tree
		tree, storage = NewTree(storage, leafCount)
		for index := range tree.GetLeaves() {
			tree.GetLeaves()[index] = [32]byte{byte(len(trees)), byte(index)}
		}
		trees = append(trees, tree)
	}
	HashLevels(trees...)
	for index, tree := range trees {
		if tree.GetRoot() != computeReferenceRoot(tree.GetLeaves()) || tree.GetHeight() != len(tree.GetPath(0)) {
			t.Errorf("tree %d with %d leaves has a wrong root or the wrong height %d", index, len(tree.GetLeaves()), tree.GetHeight())
		}
	}
}

func TestHashLeafPrefixesZeroAtEveryLength(t *testing.T) {
	for _, size := range []int{0, 126, 127, 128, 129, 1000} {
		data := make([]byte, size)
		for index := range data {
			data[index] = byte(index + 1)
		}
		if HashLeaf(data) != sha256.Sum256(append([]byte{0}, data...)) {
			t.Errorf("HashLeaf of %d bytes is not SHA-256(0x00 || data)", size)
		}
	}
}
