// Package history answers lookups about recently applied checkpoints: a payment by its ID, the
// spender of a coin, a payment's Merkle path, and headers with their certificates.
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
		number       uint64
		paymentCount int
	}
	var entries []indexedEntry // newest first
	freeCount := h.index.maxGenerations * h.index.generationPayments
	for _, stored := range slices.Backward(h.log.ListRanges()) {
		for number := stored.Next; number > stored.First && freeCount > 0; number-- {
			sizes, err := h.readLayout(number - 1)
			if err = h.ignoreDamage(err); err != nil {
				return err
			}
			if freeCount -= sizes.paymentCount; freeCount >= 0 && sizes.paymentCount > 0 {
				entries = append(entries, indexedEntry{number - 1, sizes.paymentCount})
			}
		}
	}
	for _, entry := range slices.Backward(entries) {
		keys, err := h.log.ReadPart(entry.number, prefixSize, entry.paymentCount*keysSize)
		if err == nil {
			h.index.insertKeys(entry.number, keys, func(row int) []byte {
				return h.readRow(location{number: entry.number, row: row, paymentCount: entry.paymentCount})
			})
		} else if err = h.ignoreDamage(err); err != nil {
			return err
		}
	}
	return nil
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
	if number < h.log.GetNextNumber() {
		return nil
	}
	entry, keys := encodeEntry(h.entryBuffer, number, summary, applied)
	h.entryBuffer = entry
	if err := h.log.Append(number, entry); err != nil {
		return err
	}
	h.indexMutex.Lock()
	defer h.indexMutex.Unlock()
	h.index.insertKeys(number, keys, func(row int) []byte { return entry[layout{paymentCount: len(applied)}.getRowOffset(row):] })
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
	h.index.generations = nil
	return h.rebuildIndex()
}

// readRow returns nil for a row that is damaged or pruned.
func (h *History) readRow(stored location) []byte {
	row, err := h.log.ReadPart(stored.number, layout{paymentCount: stored.paymentCount}.getRowOffset(stored.row), rowSize)
	if err == nil {
		row, err = verifyChecksum(row, stored.number)
	}
	if err != nil {
		h.reportReadError(err)
		return nil
	}
	return row
}

// findRow returns the payment of the row whose field of the given kind equals field.
func (h *History) findRow(kind keyKind, field []byte) (payment.ID, location, bool) {
	h.indexMutex.RLock()
	candidates := h.index.findCandidates(kind, field)
	h.indexMutex.RUnlock()
	for _, candidate := range candidates {
		if row := h.readRow(candidate); bytes.Equal(getRowField(row, kind), field) {
			return payment.ID(row), candidate, true
		}
	}
	return payment.ID{}, location{}, false
}

// FindPayment returns the checkpoint that applied the payment.
func (h *History) FindPayment(id payment.ID) (epoch uint64, isKnown bool) {
	_, found, isKnown := h.findRow(keyKindID, id[:])
	return found.number, isKnown
}

// FindSpend returns the applied payment that spent coin, and its checkpoint.
func (h *History) FindSpend(coin payment.Coin) (id payment.ID, epoch uint64, isKnown bool) {
	digest := computeCoinDigest(coin)
	id, found, isKnown := h.findRow(keyKindCoin, digest[:])
	return id, found.number, isKnown
}

// GetPaymentPath returns the position and the Merkle path of the payment under the payments root of its checkpoint.
func (h *History) GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool) {
	_, found, isKnown := h.findRow(keyKindID, id[:])
	if !isKnown {
		return 0, 0, nil, false
	}
	tree, err := h.loadTree(found.number, found.paymentCount)
	if err != nil {
		h.reportReadError(err)
		return 0, 0, nil, false
	}
	return found.number, found.row, tree.GetPath(found.row), true
}

func (h *History) loadTree(number uint64, paymentCount int) (merkle.Tree, error) {
	h.treeMutex.Lock()
	defer h.treeMutex.Unlock()
	for _, cached := range h.trees {
		if cached.number == number {
			return cached.tree, nil
		}
	}
	ids, err := h.readIDs(number, paymentCount)
	if err != nil {
		return merkle.Tree{}, err
	}
	leaves := make([][32]byte, len(ids))
	for index := range ids {
		leaves[index] = merkle.HashLeaf(ids[index][:])
	}
	if len(h.trees) == maxCachedTrees {
		h.trees = slices.Delete(h.trees, 0, 1)
	}
	tree := merkle.Build(leaves)
	h.trees = append(h.trees, cachedTree{number: number, tree: tree})
	return tree, nil
}

func (h *History) readIDs(number uint64, paymentCount int) ([]payment.ID, error) {
	rows, err := h.log.ReadPart(number, layout{paymentCount: paymentCount}.getRowOffset(0), paymentCount*rowSize)
	if err != nil {
		return nil, err
	}
	ids := make([]payment.ID, 0, paymentCount)
	for row := range slices.Chunk(rows, rowSize) {
		if _, err := verifyChecksum(row, number); err != nil {
			return nil, err
		}
		ids = append(ids, payment.ID(row))
	}
	return ids, nil
}

// ListPaymentIDs returns the IDs of the payments that checkpoint number applied.
func (h *History) ListPaymentIDs(number uint64) (ids []payment.ID, isKnown bool) {
	found, err := h.readLayout(number)
	if err == nil {
		ids, err = h.readIDs(number, found.paymentCount)
	}
	if err != nil {
		h.reportReadError(err)
	}
	return ids, err == nil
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
