package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"voltra.dev/voltra/internal/archive/runindex"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// baseInterval is the number of checkpoints between two full copies of a chunk that keeps changing,
// and so the most deltas that a proof reads. The chunks take turns.
const baseInterval = 1024

// rowWriter fills a batch and keeps the first error.
type rowWriter struct {
	batch      *pebble.Batch
	state      *ledger.State
	key, value []byte // scratch space
	err        error
	// isDeleting makes each setter delete the rows that it otherwise sets.
	isDeleting bool

	log        logBuffer
	replayFile replayFile
	// recordCount includes the record of this batch, which has at most one. indexEntries is nil without it.
	recordCount  uint64
	indexEntries []runindex.Entry
}

func (w *rowWriter) setRow(key, value []byte) {
	switch {
	case w.err != nil:
	case w.isDeleting:
		w.err = w.batch.Delete(key, nil)
	default:
		w.err = w.batch.Set(key, value, nil)
	}
}

// deleteNumbers deletes the rows of table from checkpoint firstNumber up to, but excluding, endNumber.
func (w *rowWriter) deleteNumbers(table byte, firstNumber, endNumber uint64) {
	if w.err == nil && firstNumber < endNumber {
		w.err = w.batch.DeleteRange(newNumberKey(table, firstNumber), newNumberKey(table, endNumber), nil)
	}
}

// writeBatch durably and atomically commits the rows that fill sets, with the values that it appends to the data log.
func (a *Archive) writeBatch(state *ledger.State, fill func(*rowWriter)) error {
	a.batchMutex.Lock()
	defer a.batchMutex.Unlock()
	end, err := a.readLogEnd()
	if err != nil {
		return err
	}
	writer := &rowWriter{batch: a.database.NewBatch(), state: state, log: logBuffer{end.address, a.logStorage[:0]}, recordCount: end.recordCount}
	if fill(writer); writer.err == nil && len(writer.log.content) > 0 {
		a.logStorage = writer.log.content
		end.address, writer.err = a.writeLog(&writer.log)
		writer.setRow([]byte{tableLogEnd}, binary.AppendUvarint(binary.AppendUvarint(nil, end.address), writer.recordCount))
	}
	if writer.err == nil {
		writer.err = a.finishReplayFile(&writer.replayFile)
	}
	if writer.err == nil {
		writer.err = writer.batch.Commit(pebble.Sync)
	}
	if writer.err == nil && writer.indexEntries != nil {
		writer.err = a.index.AddBatch(end.recordCount, writer.indexEntries)
	}
	return a.reportWriteError(errors.Join(writer.err, writer.batch.Close()))
}

func countChunks(header *ledger.Header) int {
	return (int(header.AccountCount) + ledger.AccountsPerChunk - 1) / ledger.AccountsPerChunk
}

// writeFirstSnapshot starts a span. The rows that precede the span's own row are true without it, so a crash between them is harmless.
func (a *Archive) writeFirstSnapshot(state *ledger.State, descriptor *imagefile.Descriptor) error {
	if err := a.writeExtraChunks(state); err != nil {
		return err
	}
	header := state.GetHeader()
	for chunk := range countChunks(header) {
		if err := a.writeBatch(state, func(writer *rowWriter) {
			writer.setChunkBase(chunk)
			first := uint32(chunk * ledger.AccountsPerChunk)
			writer.setCreatedKeys(max(first, a.options.Accounts.CountAccounts()), min(first+ledger.AccountsPerChunk, header.AccountCount))
		}); err != nil {
			return err
		}
	}
	return a.editView(func(edited *view) error {
		started := span{first: header.Number, last: header.Number}
		position := sort.Search(len(edited.spans), func(index int) bool { return edited.spans[index].first > started.first })
		if edited.spans = slices.Insert(edited.spans, position, started); position == len(edited.spans)-1 {
			edited.keys = state
		}
		return a.writeBatch(state, func(writer *rowWriter) {
			if writer.setSnapshot(started, descriptor.Certificate); len(descriptor.NextCertificate) > 0 {
				edited.certifiedEnds = append(edited.certifiedEnds, header.Number)
				writer.setRow(newNumberKey(tableEndCertificates, header.Number), descriptor.NextCertificate)
			}
		})
	})
}

// writeCheckpoint extends the span that ends before the checkpoint, and joins it with a span that starts there.
func (a *Archive) writeCheckpoint(state *ledger.State, transition *ledger.Transition, verified *verifiedCheckpoint) error {
	header := transition.Header
	var dueChunks []int
	for chunk := int(header.Number % baseInterval); chunk < countChunks(header); chunk += baseInterval {
		hasDeltas, err := a.hasDeltas(chunk, header.Number)
		if err != nil {
			return err
		}
		if hasDeltas {
			dueChunks = append(dueChunks, chunk)
		}
	}
	return a.editView(func(edited *view) error {
		position := slices.IndexFunc(edited.spans, func(archived span) bool { return archived.last+1 == header.Number })
		edited.spans[position].last++
		isJoined := position+1 < len(edited.spans) && edited.spans[position+1].first == header.Number
		var joinedBase uint64
		if isJoined {
			var err error
			if joinedBase, err = a.findReplayBase(edited.spans[position+1]); err != nil {
				return err
			}
			edited.spans[position].last = edited.spans[position+1].last
			edited.spans = slices.Delete(edited.spans, position+1, position+2)
		}
		err := a.writeBatch(state, func(writer *rowWriter) {
			if isJoined {
				writer.err = writer.batch.Delete(newNumberKey(tableRanges, header.Number), nil)
				writer.moveReplayBase(edited.spans[position], joinedBase)
			} else if a.setReplayValue(writer, newNumberKey(tableReplay, header.Number), verified.encoded); a.isImageNumber(header.Number - 1) {
				writer.moveReplayBase(edited.spans[position], header.Number-1)
			}
			writer.setChunkDeltas(writer.setPayments(transition.Applied))
			for _, chunk := range dueChunks {
				writer.setChunkBase(chunk) // replaces the delta of this checkpoint
			}
			if len(verified.operations) > 0 {
				writer.setRow(newNumberKey(tableOperations, header.Number), checkpoint.AppendOperations(nil, verified.operations))
			}
			writer.setCreatedKeys(header.PreviousAccountCount, header.AccountCount)
			writer.setSnapshot(edited.spans[position], verified.certificate)
		})
		if err == nil && (isJoined || a.isImageNumber(header.Number-1)) {
			err = a.removeObsoleteReplayFiles()
		}
		if err != nil {
			return err
		}
		return a.storeCheckpointCount(edited.spans)
	})
}

func (w *rowWriter) setSnapshot(extended span, certificate []byte) {
	header := w.state.GetHeader()
	w.setRow(newNumberKey(tableSnapshots, header.Number), snapshotRow{manifest: w.state.EncodeManifest(), certificate: certificate}.encode())
	w.setRow(newNumberKey(tableTimes, header.Number), binary.BigEndian.AppendUint64(nil, header.TimeMillis))
	if header.TimeMillis < header.PreviousTimeMillis {
		w.setRow(newNumberKey(tableTimeDecreases, header.Number), nil)
	}
	w.setSpan(extended)
}

func (w *rowWriter) setSpan(archived span) {
	w.setRow(newNumberKey(tableRanges, archived.first), binary.BigEndian.AppendUint64(nil, archived.last))
}

func (w *rowWriter) setCreatedKeys(firstIndex, endIndex uint32) {
	for index := firstIndex; index < endIndex; index++ {
		key := w.state.GetKey(index)
		w.key = appendIndexPrefix(w.key[:0], tableCreatedKeys, index)
		w.setRow(w.key, key[:])
	}
}

func (w *rowWriter) setChunkBase(chunk int) {
	header, first := w.state.GetHeader(), uint32(chunk*ledger.AccountsPerChunk)
	w.value = append(w.value[:0], chunkBase)
	for index := first; index < min(first+ledger.AccountsPerChunk, header.AccountCount); index++ {
		w.value = appendAccount(w.value, w.state.GetAccount(index))
	}
	w.setChunkRow(chunk, w.value)
}

func (w *rowWriter) setChunkRow(chunk int, value []byte) {
	if len(value) > maxInlineChunkBytes {
		value = w.log.appendValue(value).appendEncoded([]byte{value[0] | chunkIndirect})
	}
	w.setRow(newChunkKey(chunk, w.state.GetHeader().Number), value)
}

// setChunkDeltas sets one row for each chunk with a changed account.
func (w *rowWriter) setChunkDeltas(changed []uint32) {
	slices.Sort(changed)
	for changed = slices.Compact(changed); len(changed) > 0; {
		chunk := changed[0] / ledger.AccountsPerChunk
		w.value = append(w.value[:0], chunkDelta)
		for ; len(changed) > 0 && changed[0]/ledger.AccountsPerChunk == chunk; changed = changed[1:] {
			w.value = appendAccount(wire.AppendUvarint(w.value, changed[0]%ledger.AccountsPerChunk), w.state.GetAccount(changed[0]))
		}
		w.setChunkRow(int(chunk), w.value)
	}
}

// resolveIndex returns the index of an account of an applied payment, which always exists.
func (w *rowWriter) resolveIndex(index uint32, key *payment.Address) uint32 {
	if index == lane.NoIndex {
		index, _ = w.state.FindIndex(key)
	}
	return index
}

// setPayments sets the record of the state's last checkpoint, and returns the accounts that it can have changed.
func (w *rowWriter) setPayments(applied []*lane.Payment) (changed []uint32) {
	rows, changed := make([]paymentRow, len(applied)), make([]uint32, 0, 2*len(applied))
	for leafIndex, spend := range applied {
		payer, payee := w.resolveIndex(spend.PayerIndex, &spend.Payer), w.resolveIndex(spend.PayeeIndex, &spend.Payee)
		rows[leafIndex], changed = paymentRow{payer: payer, payee: payee, fields: spend.Payment, id: spend.ID}, append(changed, payer, payee)
		if spend.IsOfReserve() {
			if register, exists := w.state.FindIndex(new(spend.GetRegister())); exists {
				changed = append(changed, register)
			}
		}
	}
	header := w.state.GetHeader()
	if grace, exists := w.state.FindIndex(new(payment.GetCaptureGraceAddress())); exists &&
		(grace >= header.PreviousAccountCount || header.TimeMillis/1000 < w.state.GetCaptureGrace().EndsAt) { // No other checkpoint changes it.
		changed = append(changed, grace)
	}
	w.setRecord(header.Number, rows)
	return changed
}

func (w *rowWriter) setRecord(number uint64, rows []paymentRow) {
	if len(rows) > maxLeafIndex {
		w.err = fmt.Errorf("checkpoint %d has %d payments, expected at most %d", number, len(rows), maxLeafIndex)
	}
	w.setRow(newNumberKey(tableRecords, number), appendRecord(&w.log, rows).appendEncoded(nil))
	w.setRow(newNumberKey(tableRecordOrder, w.recordCount), binary.BigEndian.AppendUint64(nil, number))
	w.recordCount, w.indexEntries = w.recordCount+1, listIndexEntries(number, rows)
}
