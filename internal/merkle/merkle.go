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

// Tree holds every level of a tree in one slice, leaves first.
type Tree struct {
	nodes     [][32]byte
	leafCount int
}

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

// CountNodes returns the storage that a tree of leafCount leaves needs.
func CountNodes(leafCount int) int {
	count := leafCount
	for width := leafCount; width > 1; count += width {
		width = (width + 1) / 2
	}
	return count
}

// NewTree returns a tree in the first CountNodes(leafCount) elements of storage, and the other elements.
// The caller fills GetLeaves and then calls HashLevels.
func NewTree(storage [][32]byte, leafCount int) (tree Tree, rest [][32]byte) {
	count := CountNodes(leafCount)
	return Tree{nodes: storage[:count], leafCount: leafCount}, storage[count:]
}

// GetLeaves returns the lowest level.
func (t Tree) GetLeaves() [][32]byte { return t.nodes[:t.leafCount] }

// GetLevel returns the root of each run of 2^height leaves. The last run can be shorter.
func (t Tree) GetLevel(height int) [][32]byte {
	for ; height > 0 && t.leafCount > 1; height-- {
		t = t.dropLeaves()
	}
	return t.GetLeaves()
}

// dropLeaves returns the tree whose leaves are the second level of t, which has at least 2 leaves.
func (t Tree) dropLeaves() Tree {
	return Tree{nodes: t.nodes[t.leafCount:], leafCount: (t.leafCount + 1) / 2}
}

// HashLevels computes the inner nodes of the trees. Small trees share the lanes of the hasher.
func HashLevels(trees ...Tree) {
	hasher := nodeHasherPool.Get().(*sha256batch.Hasher)
	defer nodeHasherPool.Put(hasher)
	var storage [16]Tree
	for remaining := append(storage[:0], trees...); len(remaining) > 0; hasher.FlushQueue() {
		remaining = slices.DeleteFunc(remaining, func(tree Tree) bool { return tree.leafCount <= 1 })
		for index, tree := range remaining {
			remaining[index] = tree.dropLeaves()
			queueParents(hasher, remaining[index].GetLeaves(), tree.GetLeaves())
		}
	}
}

// queueParents queues HashNode of each pair of children.
func queueParents(hasher *sha256batch.Hasher, parents, children [][32]byte) {
	for index := range len(children) / 2 {
		input := (*[nodeInputSize]byte)(hasher.QueueMessage(&parents[index]))
		input[0], *(*[32]byte)(input[1:]), *(*[32]byte)(input[33:]) = 1, children[2*index], children[2*index+1]
	}
	if len(children)%2 == 1 {
		parents[len(parents)-1] = children[len(children)-1]
	}
}

// Build returns the tree over the given leaf hashes.
func Build(leaves [][32]byte) Tree {
	tree, _ := NewTree(make([][32]byte, CountNodes(len(leaves))), len(leaves))
	copy(tree.GetLeaves(), leaves)
	HashLevels(tree)
	return tree
}

// GetRoot returns the root, which is zero for a tree without leaves.
func (t Tree) GetRoot() [32]byte {
	if t.leafCount == 0 {
		return [32]byte{}
	}
	return t.nodes[len(t.nodes)-1]
}

// GetHeight returns the length of the longest path.
func (t Tree) GetHeight() int { return bits.Len(uint(max(t.leafCount, 1) - 1)) }

// GetPath returns the siblings of leaf index, from the leaf level up.
func (t Tree) GetPath(index int) [][32]byte {
	return t.AppendPath(make([][32]byte, 0, t.GetHeight()), index)
}

// GetSides returns a bit for each sibling of GetPath(index), lowest first: 1 if it is a left child.
func (t Tree) GetSides(index int) (sides int) {
	siblingCount := 0
	for ; t.leafCount > 1; t, index = t.dropLeaves(), index/2 {
		if index^1 < t.leafCount {
			sides |= index & 1 << siblingCount
			siblingCount++
		}
	}
	return sides
}

// AppendPath appends GetPath(index) to path.
func (t Tree) AppendPath(path [][32]byte, index int) [][32]byte {
	for ; t.leafCount > 1; t, index = t.dropLeaves(), index/2 {
		if index^1 < t.leafCount {
			path = append(path, t.nodes[index^1])
		}
	}
	return path
}

// ComputeRoot returns the root that path implies for a leaf at index in a tree of leafCount leaves.
// It returns false if index is out of range or path has the wrong length.
func ComputeRoot(leaf [32]byte, index, leafCount int, path [][32]byte) ([32]byte, bool) {
	return (*NodeCache)(nil).ComputeRoot(leaf, index, leafCount, path)
}

// NodeCache holds the last result of HashNode at each depth, so the paths of nearby leaves hash their common nodes once. It can be nil.
type NodeCache [32]struct {
	left, right, parent [32]byte
	isSet               bool
}

func (c *NodeCache) hashNode(depth int, left, right [32]byte) [32]byte {
	if c == nil || depth >= len(c) {
		return HashNode(left, right)
	}
	last := &c[depth]
	if !last.isSet || last.left != left || last.right != right {
		last.left, last.right, last.parent, last.isSet = left, right, HashNode(left, right), true
	}
	return last.parent
}

// ComputeRoot returns the same results as the function ComputeRoot.
func (c *NodeCache) ComputeRoot(leaf [32]byte, index, leafCount int, path [][32]byte) ([32]byte, bool) {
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
			leaf = c.hashNode(len(path), leaf, path[0])
		default:
			leaf = c.hashNode(len(path), path[0], leaf)
		}
		path = path[1:]
	}
	return leaf, len(path) == 0
}
