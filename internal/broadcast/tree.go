package broadcast

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// nodeBytes is short, because a path is in every shard. It resists second preimages, and the header in every
// hash prevents an attack on many trees at once. It need not resist collisions: those give the origin nothing
// that a second root does not. A forged shard would make one origin look faulty, which no safety rule excludes.
const nodeBytes = 9

// treeNode is a truncated SHA-256 in the complete binary tree over the shards of one payload.
// The root has position 1, and the children of position p are 2p and 2p+1. A missing leaf is zero.
type treeNode = [nodeBytes]byte

func getTreeDepth(leafCount int) int { return bits.Len(uint(leafCount - 1)) }

// hashLeaf returns the leaf of a message's header, shard index and data.
func hashLeaf(content []byte) treeNode {
	digest := sha256.Sum256(content)
	return treeNode(digest[:])
}

// hashChildren returns the node at position. No shard index equals the position that it hashes.
func hashChildren(header []byte, position int, left, right *treeNode) treeNode {
	var storage [sha256.BlockSize]byte
	input := binary.AppendUvarint(append(storage[:0], header...), uint64(1<<maxTreeDepth+position))
	return hashLeaf(append(append(input, left[:]...), right[:]...))
}

// buildTree returns the nodes by position.
func buildTree(header []byte, leaves []treeNode) []treeNode {
	width := 1 << getTreeDepth(len(leaves))
	nodes := make([]treeNode, 2*width)
	copy(nodes[width:], leaves)
	for position := width - 1; position >= 1; position-- {
		nodes[position] = hashChildren(header, position, &nodes[2*position], &nodes[2*position+1])
	}
	return nodes
}

// appendPath appends the siblings of a leaf, from the leaf up.
func appendPath(message []byte, nodes []treeNode, leafIndex int) []byte {
	for position := len(nodes)/2 + leafIndex; position > 1; position /= 2 {
		message = append(message, nodes[position^1][:]...)
	}
	return message
}

// computeRoot returns the root that path implies for a leaf.
func computeRoot(header []byte, node treeNode, leafIndex int, path []byte) treeNode {
	for position := 1<<(len(path)/nodeBytes) + leafIndex; position > 1; position, path = position/2, path[nodeBytes:] {
		if sibling := (*treeNode)(path); position%2 == 0 {
			node = hashChildren(header, position/2, &node, sibling)
		} else {
			node = hashChildren(header, position/2, sibling, &node)
		}
	}
	return node
}
