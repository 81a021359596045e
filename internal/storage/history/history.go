// Package history answers lookups about recently applied checkpoints: a payment by its ID, the
// spender of a coin, the settlement of a request, a payment's Merkle path, and headers with their certificates.
//
// Every answer comes from checksummed bytes on disk. The in-memory index only proposes rows, so a
// damaged file can make a payment unknown but never gives a wrong answer (R6).
package history

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/storage/checkpointlog"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/payment"
)

// maxCachedTrees is the number of payment trees that are kept for receipts; each is about 2 MB at peak load.
const maxCachedTrees = 3

// numberRange holds the checkpoints from first to next-1.
type numberRange struct{ first, next uint64 }

type cachedTree struct {
	number uint64
	tree   merkle.Tree
}

// History is safe for concurrent use, except that the caller serializes Append and the pruning of the log.
type History struct {
	log            *checkpointlog.Log
	logger         *slog.Logger
	warningLimiter rate.Sometimes
	entryBuffer    []byte // only Append uses it

	indexMutex sync.RWMutex
	index      keyIndex
	// indexed is the newest range of checkpoints of which index has received every request, from undamaged keys.
	indexed numberRange

	treeMutex sync.Mutex // held while a tree is built, so receipts use one core at most
	trees     []cachedTree
}

// Open opens the history and rebuilds an index of at most indexBytes.
// It skips damaged entries, which no vote depends on, and changes no segment. The caller resumes the log before Append.
func Open(options checkpointlog.Options, indexBytes int, logger *slog.Logger) (*History, error) {
	log, damages, err := checkpointlog.Open(options)
	if err != nil {
		return nil, err
	}
	history := &History{
		log: log, logger: logger, warningLimiter: rate.Sometimes{Interval: time.Minute},
		index: newKeyIndex(indexBytes),
	}
	for _, damage := range damages {
		history.reportReadError(damage.Cause)
	}
	if err := history.rebuildIndex(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return history, nil
}

// rebuildIndex reads the keys of as many of the newest checkpoints as the index holds.
func (h *History) rebuildIndex() error {
	type indexedEntry struct {
		number uint64
		sizes  layout
	}
	var entries []indexedEntry // newest first
	freeCount := h.index.maxGenerations * h.index.generationPayments
	for _, stored := range slices.Backward(h.log.ListRanges()) {
		for number := stored.Next; number > stored.First && freeCount > 0; number-- {
			sizes, err := h.readLayout(number - 1)
			if err = h.ignoreDamage(err); err != nil {
				return err
			}
			if freeCount -= sizes.paymentCount; freeCount >= 0 && sizes.summarySize > 0 {
				entries = append(entries, indexedEntry{number - 1, sizes})
			}
		}
	}
	for _, entry := range slices.Backward(entries) {
		keys, err := h.log.ReadPart(entry.number, prefixSize, entry.sizes.getKeysSize())
		if err == nil && entry.sizes.isRanged { // A damaged key would hide a paid request (R6).
			_, err = verifyChecksum(keys, entry.number)
		}
		if err == nil {
			h.indexEntry(entry.number, entry.sizes, keys, func(row int) []byte {
				return h.readRow(location{number: entry.number, row: row, sizes: entry.sizes})
			})
		} else if err = h.ignoreDamage(err); err != nil {
			return err
		}
	}
	return nil
}

// indexEntry adds a checkpoint after all indexed ones. readRow returns nil for a damaged row, which the index then lacks.
func (h *History) indexEntry(number uint64, sizes layout, keys []byte, readRow func(row int) []byte) {
	if number != h.indexed.next {
		h.indexed.first = number
	}
	if h.indexed.next = number + 1; sizes.isSummaryOnly {
		h.indexed.first = h.indexed.next
	}
	h.index.insertKeys(number, sizes, keys, func(index int) []byte {
		row := readRow(index)
		if row == nil {
			h.indexed.first = number + 1
		}
		return row
	})
}

func (h *History) ignoreDamage(err error) error {
	if errors.Is(err, disk.ErrDamaged) {
		h.reportReadError(err)
		return nil
	}
	return err
}

func (h *History) reportReadError(err error) {
	if !errors.Is(err, checkpointlog.ErrNotStored) {
		h.warningLimiter.Do(func() {
			h.logger.Warn("part of the payment history is unreadable; lookups in it answer that the payment is not known", "error", err)
		})
	}
}

func (h *History) readLayout(number uint64) (layout, error) {
	prefix, err := h.log.ReadPart(number, 0, prefixSize)
	if err != nil {
		return layout{}, err
	}
	return decodeLayout(prefix, number)
}

// GetLog returns the underlying log, for pruning and accounting.
func (h *History) GetLog() *checkpointlog.Log { return h.log }

// GetFirstIndexedNumber returns the checkpoint before which the index has discarded all payments, or 0.
func (h *History) GetFirstIndexedNumber() uint64 {
	h.indexMutex.RLock()
	defer h.indexMutex.RUnlock()
	return h.index.getFirstNumber()
}

// Append durably adds checkpoint number. It has no effect if that or a later checkpoint is stored.
func (h *History) Append(number uint64, summary Summary, applied []*lane.Payment) error {
	return h.appendEntry(number, summary, applied, false)
}

// AppendSummary is Append for a checkpoint whose payments are unknown, such as that of a downloaded image.
func (h *History) AppendSummary(number uint64, summary Summary) error {
	return h.appendEntry(number, summary, nil, true)
}

func (h *History) appendEntry(number uint64, summary Summary, applied []*lane.Payment, isSummaryOnly bool) error {
	if number < h.log.GetNextNumber() {
		return nil
	}
	entry, sizes := encodeEntry(h.entryBuffer, number, summary, applied)
	h.entryBuffer, sizes.isSummaryOnly = entry, isSummaryOnly
	sizes.appendPrefix(entry[:0], number)
	if err := h.log.Append(number, entry); err != nil {
		return err
	}
	h.indexMutex.Lock()
	defer h.indexMutex.Unlock()
	h.indexEntry(number, sizes, entry[prefixSize:], func(row int) []byte { return entry[sizes.getRowOffset(row):] })
	return nil
}

// DiscardFrom durably removes the checkpoints from number on. It must not run concurrently with a lookup.
func (h *History) DiscardFrom(number uint64) error {
	if number >= h.log.GetNextNumber() {
		return nil
	}
	if err := h.log.Resume(number); err != nil {
		return err
	}
	h.index.generations, h.indexed = nil, numberRange{}
	return h.rebuildIndex()
}

// readRow returns nil for a row that is damaged or pruned.
func (h *History) readRow(stored location) []byte {
	row, err := h.log.ReadPart(stored.number, stored.sizes.getRowOffset(stored.row), stored.sizes.getRowSize())
	if err == nil {
		row, err = verifyChecksum(row, stored.number)
	}
	if err != nil {
		h.reportReadError(err)
		return nil
	}
	return row
}

// findRow returns the row whose field of the given kind equals field. If that is nil, the checkpoints of searched have no such request.
func (h *History) findRow(kind keyKind, field []byte) (row []byte, found location, searched numberRange) {
	h.indexMutex.RLock()
	candidates := h.index.findCandidates(kind, field)
	searched = numberRange{max(h.indexed.first, h.index.discardedNumber+1), h.indexed.next}
	h.indexMutex.RUnlock()
	for _, candidate := range candidates {
		if row := h.readRow(candidate); row == nil {
			searched.first = max(searched.first, candidate.number+1)
		} else if bytes.Equal(getRowField(row, kind), field) {
			return row, candidate, searched
		}
	}
	return nil, location{}, searched
}

// FindPayment returns the checkpoint that applied the payment.
func (h *History) FindPayment(id payment.ID) (epoch uint64, isKnown bool) {
	row, found, _ := h.findRow(keyKindID, id[:])
	return found.number, row != nil
}

// FindSpend returns the applied payment that spent coin, and its checkpoint.
func (h *History) FindSpend(coin payment.Coin) (id payment.ID, epoch uint64, isKnown bool) {
	digest := computeCoinDigest(coin)
	row, found, _ := h.findRow(keyKindCoin, digest[:])
	copy(id[:], row)
	return id, found.number, row != nil
}

// GetPaymentPath returns the position and the Merkle path of the payment under the payments root of its checkpoint.
func (h *History) GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool) {
	row, found, _ := h.findRow(keyKindID, id[:])
	if row == nil {
		return 0, 0, nil, false
	}
	tree, err := h.loadTree(found.number, found.sizes)
	if err != nil {
		h.reportReadError(err)
		return 0, 0, nil, false
	}
	return found.number, found.row, tree.GetPath(found.row), true
}

func (h *History) loadTree(number uint64, sizes layout) (merkle.Tree, error) {
	h.treeMutex.Lock()
	defer h.treeMutex.Unlock()
	for _, cached := range h.trees {
		if cached.number == number {
			return cached.tree, nil
		}
	}
	leaves, err := h.readLeaves(number, sizes)
	if err != nil {
		return merkle.Tree{}, err
	}
	if len(h.trees) == maxCachedTrees {
		h.trees = slices.Delete(h.trees, 0, 1)
	}
	tree := merkle.Build(leaves)
	h.trees = append(h.trees, cachedTree{number: number, tree: tree})
	return tree, nil
}

func (h *History) readLeaves(number uint64, sizes layout) ([][32]byte, error) {
	rows, err := h.log.ReadPart(number, sizes.getRowOffset(0), sizes.paymentCount*sizes.getRowSize())
	if err != nil {
		return nil, err
	}
	leaves := make([][32]byte, 0, sizes.paymentCount)
	for row := range slices.Chunk(rows, sizes.getRowSize()) {
		if _, err := verifyChecksum(row, number); err != nil {
			return nil, err
		}
		leaves = append(leaves, payment.HashPaymentLeaf(payment.ID(row), getLeafSequence(row)))
	}
	return leaves, nil
}

// ListPaymentLeaves returns the results of HashLeaf for the payments that checkpoint number applied.
func (h *History) ListPaymentLeaves(number uint64) (leaves [][32]byte, isKnown bool) {
	sizes, err := h.readLayout(number)
	if err == nil {
		leaves, err = h.readLeaves(number, sizes)
	}
	if err != nil {
		h.reportReadError(err)
	}
	return leaves, err == nil
}

// GetSummary returns the header and the certificate of checkpoint number.
func (h *History) GetSummary(number uint64) (Summary, bool) {
	summary, err := h.readSummary(number)
	if err != nil {
		h.reportReadError(err)
	}
	return summary, err == nil
}

func (h *History) readSummary(number uint64) (Summary, error) {
	sizes, err := h.readLayout(number)
	if err != nil {
		return Summary{}, err
	}
	encoded, err := h.log.ReadPart(number, sizes.getRowOffset(sizes.paymentCount), sizes.summarySize)
	if err != nil {
		return Summary{}, err
	}
	return decodeSummary(encoded, number)
}

// Close closes the files. Later lookups find nothing.
func (h *History) Close() error { return h.log.Close() }
