// Package merkle implements a binary SHA-256 Merkle tree.
//
// A leaf is SHA-256(0x00 || data) and an inner node is SHA-256(0x01 || left || right). The last node
// of a level with an odd node count moves up unchanged, which gives the tree shape of RFC 6962.
package merkle

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"sync"

	"voltra.dev/voltra/internal/sha256batch"
)

const nodeInputSize = 1 + 2*sha256.Size

var nodeHasherPool = sync.Pool{New: func() any { return sha256batch.New(nodeInputSize) }}

// Tree holds every level of a tree, leaves first.
type Tree struct{ levels [][][32]byte }

// HashLeaf returns the leaf hash of data.
func HashLeaf(data []byte) [32]byte {
	var storage [128]byte
	if len(data) < len(storage) {
		return sha256.Sum256(append(storage[:1], data...))
	}
	hasher := sha256.New()
	hasher.Write(storage[:1])
	hasher.Write(data)
	return [32]byte(hasher.Sum(storage[:0]))
}

// HashNode returns the parent of two nodes.
func HashNode(left, right [32]byte) [32]byte {
	input := [nodeInputSize]byte{1}
	copy(input[1:], left[:])
	copy(input[33:], right[:])
	return sha256.Sum256(input[:])
}

// Build returns the tree over the given leaf hashes. The tree retains leaves.
func Build(leaves [][32]byte) Tree {
	hasher := nodeHasherPool.Get().(*sha256batch.Hasher)
	defer nodeHasherPool.Put(hasher)
	tree := Tree{levels: append(make([][][32]byte, 0, 1+bits.Len(uint(len(leaves)))), leaves)}
	for level := leaves; len(level) > 1; {
		parents, pairedCount := make([][32]byte, 0, (len(level)+1)/2), len(level)&^1
		for children := range slices.Chunk(level[:pairedCount], 2*sha256batch.LaneCount) {
			for lane := range len(children) / 2 { // HashNode of each pair
				input := (*[nodeInputSize]byte)(hasher.GetMessage(lane))
				input[0], *(*[32]byte)(input[1:]), *(*[32]byte)(input[33:]) = 1, children[2*lane], children[2*lane+1]
			}
			parents = append(parents, hasher.ComputeDigests(len(children)/2)...)
		}
		parents = append(parents, level[pairedCount:]...)
		tree.levels = append(tree.levels, parents)
		level = parents
	}
	return tree
}

// GetRoot returns the root, which is zero for a tree without leaves.
func (t Tree) GetRoot() [32]byte {
	top := t.levels[len(t.levels)-1]
	if len(top) == 0 {
		return [32]byte{}
	}
	return top[0]
}

// GetHeight returns the length of the longest path.
func (t Tree) GetHeight() int { return len(t.levels) - 1 }

// GetPath returns the siblings of leaf index, from the leaf level up.
func (t Tree) GetPath(index int) [][32]byte {
	return t.AppendPath(make([][32]byte, 0, t.GetHeight()), index)
}

// GetSides returns a bit for each sibling of GetPath(index), lowest first: 1 if it is a left child.
func (t Tree) GetSides(index int) (sides int) {
	siblingCount := 0
	for _, level := range t.levels {
		if index^1 < len(level) {
			sides |= index & 1 << siblingCount
			siblingCount++
		}
		index /= 2
	}
	return sides
}

// AppendPath appends GetPath(index) to path.
func (t Tree) AppendPath(path [][32]byte, index int) [][32]byte {
	for _, level := range t.levels {
		if index^1 < len(level) {
			path = append(path, level[index^1])
		}
		index /= 2
	}
	return path
}

// ComputeRoot returns the root that path implies for a leaf at index in a tree of leafCount leaves.
// It returns false if index is out of range or path has the wrong length.
func ComputeRoot(leaf [32]byte, index, leafCount int, path [][32]byte) ([32]byte, bool) {
	if index < 0 || index >= leafCount {
		return [32]byte{}, false
	}
	for width := leafCount; width > 1; index, width = index/2, (width+1)/2 {
		switch {
		case index^1 >= width:
			continue
		case len(path) == 0:
			return [32]byte{}, false
		case index&1 == 0:
			leaf = HashNode(leaf, path[0])
		default:
			leaf = HashNode(path[0], leaf)
		}
		path = path[1:]
	}
	return leaf, len(path) == 0
}
