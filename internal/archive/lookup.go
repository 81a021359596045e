package archive

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// lookupBatchSize is the number of candidates that a search for one payment reads at a time.
const lookupBatchSize = 256

// reportReadError logs err, if any. A lookup then has no record, which says nothing about the outcome (R6).
func (a *Archive) reportReadError(err error) (isFailed bool) {
	if err != nil {
		a.readWarningLimiter.Do(func() { a.options.Logger.Error("archived data is unreadable and is not served", "error", err) })
	}
	return err != nil
}

// lookupCache holds recently found payments by the first bytes of their IDs, because one receipt takes four lookups.
type lookupCache [2048]atomic.Pointer[lookupResult]

func (a *Archive) findApplied(id payment.ID) lookupResult {
	slot := &a.lookups[truncateHash(id)%uint64(len(a.lookups))]
	found := slot.Load()
	if found == nil || found.id != id || a.lifetime.Err() != nil {
		found = new(a.searchID(id))
	}
	if !found.isKnown || !a.confirmations.isConfirmed(found.number) {
		return lookupResult{}
	}
	slot.Store(found)
	return *found
}

func (a *Archive) searchID(id payment.ID) lookupResult {
	keys := a.view.Load().keys
	if keys == nil {
		return lookupResult{}
	}
	ctx, cancel := context.WithTimeout(a.lifetime, lookupTimeout)
	defer cancel()
	defer time.AfterFunc(stallPollInterval, func() { a.files.waitForStalledRead(ctx); cancel() }).Stop()
	found, err := runGuarded(ctx, a, func() (lookupResult, error) {
		return a.findFirst(keys, selectByID(id), 0, math.MaxUint64)
	})
	a.reportReadError(err)
	return found
}

// lookupResult is an applied payment and its position, if isKnown.
type lookupResult struct {
	fields    payment.Payment
	number    uint64
	id        payment.ID
	leafIndex int
	path      [][32]byte
	isKnown   bool
}

// findFirst returns the first selected payment from position first to last.
func (a *Archive) findFirst(keys *ledger.State, selected selector, first, last position) (result lookupResult, err error) {
	records := a.newRecordReader(keys)
	defer records.log.closeFile()
	err = records.scanPayments(selected, first, last, lookupBatchSize, func(found foundPayment) (bool, error) {
		result = lookupResult{fields: found.getRow().fields, number: found.getNumber(), leafIndex: found.getLeafIndex(), isKnown: true}
		result.id, result.path = found.getRow().id, records.appendPath([][32]byte{}, found)
		return false, nil
	})
	return result, err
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
	if !found.isKnown || !a.view.Load().hasSnapshot(found.number) {
		return 0, 0, nil, false
	}
	return found.number, found.leafIndex, found.path, true
}

// readApplied returns the payments of the checkpoint of header, in order.
func (a *Archive) readApplied(header *ledger.Header) (applied []paymentRow, isComplete bool) {
	keys := a.view.Load().keys
	if keys == nil {
		return nil, false
	}
	applied, err := runGuarded(a.lifetime, a, func() ([]paymentRow, error) {
		records := a.newRecordReader(keys)
		defer records.log.closeFile()
		return records.readRecord(header.Number)
	})
	return applied, !a.reportReadError(err) && len(applied) == int(header.PaymentCount)
}

// getNewestKeys returns the state of the newest span, which can have started since keys was read, or else keys.
func (a *Archive) getNewestKeys(keys *ledger.State) *ledger.State {
	if newest := a.view.Load().keys; newest != nil {
		return newest
	}
	return keys
}
