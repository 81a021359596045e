package walletlog

// A page of an earlier generation has valid checksums and links, and a wrong page number or a lost write can
// put it in the path of a lookup. So a tree of checksums ties the presence and the record of each sale to the generation.
//
//	digests: depth u8 | the first depth bytes of the SHA-256 of a key in "sales" -> node
//	node:    256 x CRC-32C of a child, or at leafDepth, for each sale: that SHA-256, cut to 16 bytes | CRC-32C of its record
//
// An absent node is empty, so its CRC is 0. The CRC of the root is "digest" in the bucket "meta", on the page that holds the generation.
// The sequence of the bucket "digests" is the generation that the tree describes. A writer of version 3 leaves it behind.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"go.etcd.io/bbolt"
)

const (
	leafDepth     = 2
	innerNodeSize = 256 * crc32.Size
	keyHashSize   = 16
	leafEntrySize = keyHashSize + crc32.Size
)

var digestsBucket, digestKey = []byte("digests"), []byte("digest")

// digestPath holds verified copies of the nodes from the root to the leaf of one sale.
type digestPath struct {
	keyHash [sha256.Size]byte
	nodes   [leafDepth + 1][]byte
}

func computeNodeCRC(node []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Checksum(node, crcTable))
}

func (p *digestPath) getNodeKey(depth int) []byte {
	return append([]byte{byte(depth)}, p.keyHash[:depth]...)
}

func (p *digestPath) getChildCRC(depth int) []byte {
	return p.nodes[depth][crc32.Size*int(p.keyHash[depth]):][:crc32.Size]
}

func readDigestPath(transaction *bbolt.Tx, key []byte) (*digestPath, error) {
	path, expectedCRC := &digestPath{keyHash: sha256.Sum256(key)}, transaction.Bucket(metaBucket).Get(digestKey)
	for depth := range path.nodes {
		path.nodes[depth] = bytes.Clone(transaction.Bucket(digestsBucket).Get(path.getNodeKey(depth)))
		if !bytes.Equal(computeNodeCRC(path.nodes[depth]), expectedCRC) {
			return nil, errCorruptIndex
		}
		if depth < leafDepth {
			if len(path.nodes[depth]) == 0 {
				path.nodes[depth] = make([]byte, innerNodeSize)
			}
			expectedCRC = path.getChildCRC(depth)
		}
	}
	return path, nil
}

// findEntry returns the bounds of the sale's entry in the leaf. They are equal if it has none.
func (p *digestPath) findEntry() (start, end int) {
	for entry := range slices.Chunk(p.nodes[leafDepth], leafEntrySize) {
		if bytes.HasPrefix(entry, p.keyHash[:keyHashSize]) {
			return start, start + leafEntrySize
		}
		start += leafEntrySize
	}
	return start, start
}

func (p *digestPath) encodeEntry(record []byte) []byte {
	if record == nil {
		return nil
	}
	return slices.Concat(p.keyHash[:keyHashSize], record[len(record)-crc32.Size:])
}

// checkDigest returns an error unless the encoded record is the current one of key. A nil record stands for an absent sale.
func checkDigest(transaction *bbolt.Tx, key, record []byte) error {
	path, err := readDigestPath(transaction, key)
	if err != nil {
		return err
	}
	if start, end := path.findEntry(); !bytes.Equal(path.nodes[leafDepth][start:end], path.encodeEntry(record)) {
		return errCorruptIndex
	}
	return nil
}

// writeDigest makes the encoded record the current one of key. A nil record deletes the entry.
func writeDigest(transaction *bbolt.Tx, key, record []byte) error {
	path, err := readDigestPath(transaction, key)
	if err != nil {
		return err
	}
	start, end := path.findEntry()
	path.nodes[leafDepth] = slices.Replace(path.nodes[leafDepth], start, end, path.encodeEntry(record)...)
	for depth, node := range slices.Backward(path.nodes[:]) {
		if depth > 0 {
			copy(path.getChildCRC(depth-1), computeNodeCRC(node))
		}
		err = errors.Join(err, transaction.Bucket(digestsBucket).Put(path.getNodeKey(depth), node))
	}
	return errors.Join(err, transaction.Bucket(metaBucket).Put(digestKey, computeNodeCRC(path.nodes[0])))
}
