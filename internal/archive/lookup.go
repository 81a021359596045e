package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// migrationBatchRows is the number of rows of tablePayments that one step of the migration reads.
const migrationBatchRows = 100_000

// treeCache holds the last tree of payments. Its mutex limits receipts to one core, apart from that of balance proofs.
type treeCache struct {
	mutex  sync.Mutex
	number uint64
	tree   merkle.Tree
}

func decodeLeaf(keys *ledger.State, value []byte) (payment.Payment, error) {
	if len(value) < 4 {
		return payment.Payment{}, wire.ErrMalformed
	}
	row, err := decodePaymentRow(value[4:])
	if err != nil {
		return payment.Payment{}, err
	}
	return row.getFields(keys, binary.BigEndian.Uint32(value))
}

// reportReadError logs err, if any. A lookup then has no record, which says nothing about the outcome (R6).
func (a *Archive) reportReadError(err error) (isFailed bool) {
	if err != nil {
		a.readWarningLimiter.Do(func() { a.options.Logger.Error("archived data is unreadable and is not served", "error", err) })
	}
	return err != nil
}

func (a *Archive) findApplied(id payment.ID) lookupResult {
	keys := a.view.Load().keys
	if keys == nil {
		return lookupResult{}
	}
	ctx, cancel := context.WithTimeout(a.lifetime, lookupTimeout)
	defer cancel()
	defer time.AfterFunc(stallPollInterval, func() { a.files.waitForStalledRead(ctx); cancel() }).Stop()
	found, err := runGuarded(ctx, a, func() (lookupResult, error) { return a.searchIDs(keys, id) })
	a.reportReadError(err)
	found.isKnown = found.isKnown && a.confirmations.isConfirmed(found.number)
	return found
}

// lookupResult is an applied payment and its position, if isKnown.
type lookupResult struct {
	fields    payment.Payment
	number    uint64
	leafIndex int
	isKnown   bool
}

func (a *Archive) searchIDs(keys *ledger.State, id payment.ID) (found lookupResult, err error) {
	prefix := append([]byte{tableIDs}, id[:idPrefixSize]...)
	err = a.scanRows(prefix, slices.Concat(prefix, []byte{0xff}), func(key, _ []byte) (bool, error) {
		position := key[len(prefix):]
		value, err := a.readValue(slices.Concat([]byte{tableLeaves}, position))
		if err != nil {
			return false, err
		}
		fields, err := decodeLeaf(keys, value)
		if err == nil && fields.ComputeID(a.options.Genesis.NetworkID) == id {
			found = lookupResult{fields: fields, number: binary.BigEndian.Uint64(position), leafIndex: int(binary.BigEndian.Uint32(position[8:])), isKnown: true}
		}
		return !found.isKnown, err
	})
	return found, err
}

// FindPayment returns the checkpoint that applied the payment.
func (a *Archive) FindPayment(id payment.ID) (epoch uint64, isKnown bool) {
	found := a.findApplied(id)
	return found.number, found.isKnown
}

// FindLeafSequence returns the sequence number that an applied ranged payment has spent, or nil.
func (a *Archive) FindLeafSequence(id payment.ID) *uint64 {
	if found := a.findApplied(id); found.isKnown {
		return found.fields.GetLeafSequence()
	}
	return nil
}

// GetCertifiedHeader returns the header of snapshot number and certificate number+1, which certifies it.
func (a *Archive) GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool) {
	if !a.view.Load().hasSnapshot(number) || !a.confirmations.isConfirmed(number) {
		return nil, nil, false
	}
	manifest, descriptor, err := a.readCertifiedManifest(number)
	if a.reportReadError(err) {
		return nil, nil, false
	}
	return manifest.GetHeader(), descriptor.NextCertificate, true
}

// GetPaymentPath returns the leaf index and the Merkle path of the payment under the PaymentsRoot of header epoch.
func (a *Archive) GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool) {
	found := a.findApplied(id)
	if epoch, index = found.number, found.leafIndex; !found.isKnown {
		return 0, 0, nil, false
	}
	a.trees.mutex.Lock()
	defer a.trees.mutex.Unlock()
	if a.trees.number != epoch {
		header, _, isCertified := a.GetCertifiedHeader(epoch)
		if !isCertified {
			return 0, 0, nil, false
		}
		applied, isComplete := a.readApplied(header)
		if !isComplete {
			return 0, 0, nil, false
		}
		a.trees.number, a.trees.tree = epoch, a.buildPaymentsTree(applied)
	}
	return epoch, index, a.trees.tree.GetPath(index), true
}

// readApplied returns the payments of the checkpoint of header, in order.
func (a *Archive) readApplied(header *ledger.Header) (applied []payment.Payment, isComplete bool) {
	keys := a.view.Load().keys
	if keys == nil {
		return nil, false
	}
	applied, err := runGuarded(a.lifetime, a, func() (applied []payment.Payment, err error) {
		err = a.scanRows(newNumberKey(tableLeaves, header.Number), newNumberKey(tableLeaves, header.Number+1), func(_, value []byte) (bool, error) {
			fields, err := decodeLeaf(keys, value)
			applied = append(applied, fields)
			return true, err
		})
		if err == nil && len(applied) != int(header.PaymentCount) {
			return a.rebuildApplied(keys, header)
		}
		return applied, err
	})
	return applied, !a.reportReadError(err)
}

func (a *Archive) buildPaymentsTree(applied []payment.Payment) merkle.Tree {
	leaves := make([][32]byte, len(applied))
	for index := range applied {
		leaves[index] = applied[index].HashLeaf(applied[index].ComputeID(a.options.Genesis.NetworkID))
	}
	return merkle.Build(leaves)
}

// migrateRows derives tableLeaves and tableIDs, which format version 1 lacks, from the next rows of tablePayments.
// The row of tableMigration has the first key that is not migrated.
func (a *Archive) migrateRows(keys *ledger.State, maxRowCount int) (isDone bool, err error) {
	start, err := a.readValue([]byte{tableMigration})
	if errors.Is(err, pebble.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return false, a.writeBatch(keys, func(writer *rowWriter) {
		rowCount := 0
		scanErr := a.scanRows(start, []byte{tablePayments + 1}, func(key, value []byte) (bool, error) {
			if rowCount++; rowCount > maxRowCount {
				writer.setRow([]byte{tableMigration}, key)
				return false, nil
			}
			row, err := decodePaymentRow(value)
			if err != nil || len(key) != 1+4+positionSize {
				return false, fmt.Errorf("migrate row %x: %w", key, wire.ErrMalformed)
			}
			if row.roles&rolePayer == 0 {
				return true, nil
			}
			payer := binary.BigEndian.Uint32(key[1:])
			fields, err := row.getFields(a.getNewestKeys(keys), payer)
			id := fields.ComputeID(a.options.Genesis.NetworkID)
			writer.setLeaf(binary.BigEndian.Uint64(key[5:]), binary.BigEndian.Uint32(key[13:]), &id, payer, &row)
			return true, err
		})
		if writer.err = errors.Join(writer.err, scanErr); writer.err == nil && rowCount <= maxRowCount {
			writer.err = writer.batch.Delete([]byte{tableMigration}, nil)
		}
	})
}

// getNewestKeys returns the state of the newest span, which can have started since keys was read, or else keys.
func (a *Archive) getNewestKeys(keys *ledger.State) *ledger.State {
	if newest := a.view.Load().keys; newest != nil {
		return newest
	}
	return keys
}
