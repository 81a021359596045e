package archive

// A record holds the payments of one checkpoint in the data log, with two levels of their Merkle tree.
// Its directory has the root and the extent of each block, and a block has the root of each of its groups.
// So a proof reads the directory and one block, and hashes the payments of one group.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/wire"
)

// A group and a block are the leaves under one node at these heights.
const (
	groupHeight, blockHeight = 2, 6
	groupSize, blockSize     = 1 << groupHeight, 1 << blockHeight
)

// appendRecord returns the extent of the directory.
func appendRecord(buffer *logBuffer, rows []paymentRow) extent {
	tree := buildTree(rows)
	groupRoots, blockRoots := tree.GetLevel(groupHeight), tree.GetLevel(blockHeight)
	directory := wire.AppendUvarint(nil, len(rows))
	var block, encodedRow []byte
	for blockIndex := range blockRoots {
		block = block[:0]
		for leafIndex := blockIndex * blockSize; leafIndex < min((blockIndex+1)*blockSize, len(rows)); leafIndex++ {
			if leafIndex%groupSize == 0 {
				block = append(block, groupRoots[leafIndex/groupSize][:]...)
			}
			encodedRow = rows[leafIndex].appendValue(encodedRow[:0])
			block = wire.AppendBytes(block, encodedRow)
		}
		directory = buffer.appendValue(block).appendEncoded(append(directory, blockRoots[blockIndex][:]...))
	}
	return buffer.appendValue(directory)
}

func buildTree(rows []paymentRow) merkle.Tree {
	tree, _ := merkle.NewTree(make([][32]byte, merkle.CountNodes(len(rows))), len(rows))
	for index := range rows {
		tree.GetLeaves()[index] = rows[index].fields.HashLeaf(rows[index].id)
	}
	merkle.HashLevels(tree)
	return tree
}

// recordReader reads payments by position. It keeps its last directory, block and group, so ascending positions share them.
type recordReader struct {
	log  extentReader
	keys *ledger.State

	// number is 0 until a record is selected.
	number       uint64
	paymentCount int
	readValue    func(extent) ([]byte, error)
	blockExtents []extent
	blockRoots   lazyTree

	blockIndex  int
	encodedRows [][]byte
	groupRoots  lazyTree
}

// lazyTree is built when the first path is requested.
type lazyTree struct {
	leaves [][32]byte
	tree   *merkle.Tree
}

func (t *lazyTree) clearLeaves() { t.leaves, t.tree = t.leaves[:0], nil }

func (t *lazyTree) readLeaf(reader *wire.Reader) {
	t.leaves = append(t.leaves, [32]byte{})
	reader.ReadInto(t.leaves[len(t.leaves)-1][:])
}

func (t *lazyTree) appendPath(path [][32]byte, index int) [][32]byte {
	if t.tree == nil {
		t.tree = new(merkle.Build(t.leaves))
	}
	return t.tree.AppendPath(path, index)
}

// newRecordReader returns a reader whose log the caller closes.
func (a *Archive) newRecordReader(keys *ledger.State) *recordReader {
	return &recordReader{log: a.newLogReader(), keys: keys}
}

// selectRecord reads the directory of checkpoint number. A checkpoint that is not archived has no payments.
func (r *recordReader) selectRecord(number uint64) error {
	if r.number == number {
		return nil
	}
	r.number, r.paymentCount, r.blockIndex, r.blockExtents = 0, 0, -1, r.blockExtents[:0]
	if archived, isFound := r.log.archive.view.Load().findSpan(number); !isFound || number == archived.first {
		return nil
	}
	directory, err := r.readDirectory(number)
	if err != nil {
		return fmt.Errorf("read the payments of checkpoint %d: %w", number, err)
	}
	reader := wire.NewReader(directory)
	r.number, r.paymentCount = number, reader.ReadInt(math.MaxInt32)
	for r.blockRoots.clearLeaves(); len(r.blockExtents)*blockSize < r.paymentCount && !reader.HasFailed(); {
		r.blockRoots.readLeaf(&reader)
		r.blockExtents = append(r.blockExtents, readExtent(&reader))
	}
	return reader.Finish()
}

// readDirectory also sets readValue. For a checkpoint that is not migrated yet, it builds the record in memory.
func (r *recordReader) readDirectory(number uint64) ([]byte, error) {
	archive := r.log.archive
	archive.legacyMutex.RLock()
	defer archive.legacyMutex.RUnlock()
	value, err := archive.readValue(newNumberKey(tableRecords, number))
	if errors.Is(err, pebble.ErrNotFound) {
		rows, err := archive.readLegacyRows(r.keys, number)
		if err != nil {
			return nil, err
		}
		buffer := new(logBuffer)
		r.readValue = buffer.readValue
		return r.readValue(appendRecord(buffer, rows))
	} else if err != nil {
		return nil, err
	}
	r.readValue = r.log.readValue
	return r.log.readIndirectValue(value)
}

func (r *recordReader) selectBlock(blockIndex int) error {
	if r.blockIndex == blockIndex {
		return nil
	}
	block, err := r.readValue(r.blockExtents[blockIndex])
	if err != nil {
		return err
	}
	reader := wire.NewReader(block)
	r.blockIndex, r.encodedRows = blockIndex, r.encodedRows[:0]
	r.groupRoots.clearLeaves()
	for offset := range min(blockSize, r.paymentCount-blockIndex*blockSize) {
		if offset%groupSize == 0 {
			r.groupRoots.readLeaf(&reader)
		}
		r.encodedRows = append(r.encodedRows, reader.ReadBytes())
	}
	return reader.Finish()
}

// readRows fills rows with the payments of the selected record from firstLeaf on.
func (r *recordReader) readRows(rows []paymentRow, firstLeaf int) (err error) {
	for offset := range rows {
		if err := r.selectBlock((firstLeaf + offset) / blockSize); err != nil {
			return err
		}
		if rows[offset], err = decodePaymentRow(r.encodedRows[(firstLeaf+offset)%blockSize]); err != nil {
			return err
		}
	}
	return completeRows(rows, r.log.archive.getNewestKeys(r.keys))
}

// readRecord returns the payments of checkpoint number, in order.
func (r *recordReader) readRecord(number uint64) ([]paymentRow, error) {
	if err := r.selectRecord(number); err != nil {
		return nil, err
	}
	rows := make([]paymentRow, r.paymentCount)
	return rows, r.readRows(rows, 0)
}

// foundPayment is a payment with its position and the other payments of its group.
type foundPayment struct {
	position
	groupRows []paymentRow
}

func (f foundPayment) getRow() *paymentRow { return &f.groupRows[f.getLeafIndex()%groupSize] }

// readPayment reuses the storage of found. It reports whether a payment has the position.
func (r *recordReader) readPayment(found *foundPayment, at position) (exists bool, err error) {
	if err := r.selectRecord(at.getNumber()); err != nil || at.getLeafIndex() >= r.paymentCount {
		return false, err
	}
	firstLeaf := at.getLeafIndex() / groupSize * groupSize
	found.position, found.groupRows = at, slices.Grow(found.groupRows[:0], groupSize)[:min(groupSize, r.paymentCount-firstLeaf)]
	return true, r.readRows(found.groupRows, firstLeaf)
}

// appendPath appends the Merkle path of found, which must be the last result of readPayment.
func (r *recordReader) appendPath(path [][32]byte, found foundPayment) [][32]byte {
	leafIndex := found.getLeafIndex()
	path = buildTree(found.groupRows).AppendPath(path, leafIndex%groupSize)
	return r.blockRoots.appendPath(r.groupRoots.appendPath(path, leafIndex%blockSize/groupSize), leafIndex/blockSize)
}
