package walletlog

// The refunds of a wallet are a bbolt database beside the log. refund_values.go has the checksums.
//
//	refunds: sale's reference 16 | refund ID -> RefundEntry as JSON; the bucket's sequence counts the reservations
//	sums:    "s" | sale ID 32, or "t" | Unix day u64 | till -> the reserved and paid amount, as JSON
//	digests: see digest_tree.go; new in version 2
//	meta:    "owner" -> network_id 32 | payer 32, "digest" -> the root of the digests,
//	         "transaction" -> the ID u64 of the last transaction of version 2; new in version 2
//
// An amount is reserved before its payment is signed, and is released only once no payment of it can apply.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"voltra.dev/voltra/payment"
)

// RefundsSuffix follows the path of a log in the path of its refunds.
const RefundsSuffix = ".refunds"

var refundsBucket, sumsBucket = []byte("refunds"), []byte("sums")

var transactionKey = []byte("transaction")

func encodeTransactionID(id int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(id)) }

var errCorruptRefunds = errors.New("the file is corrupt, so the wallet cannot tell which refunds it has paid; restore a current copy")

var errReplacedRefunds = errors.New("the file was moved, deleted or replaced while it was open; no refund is signed until the wallet is opened again with a current copy")

// RefundEntry is one reserved or paid refund.
type RefundEntry struct {
	SaleReference payment.Reference `json:"sale_reference"`
	SaleID        payment.ID        `json:"sale_id"`
	ID            string            `json:"id"`
	Amount        uint64            `json:"amount"`
	Till          string            `json:"till,omitempty"`
	ReservedAt    time.Time         `json:"reserved_at"`
	// Paid is nil until the payment is verified as final.
	Paid *PaidRefund `json:"paid,omitempty"`
}

// PaidRefund is the final payment of a refund.
type PaidRefund struct {
	Payment payment.Signed `json:"payment"`
	Epoch   uint64         `json:"epoch"`
	PaidAt  time.Time      `json:"paid_at"`
}

// RefundSums holds the reserved and paid amounts of the sale of an entry, and of its till on its UTC day.
type RefundSums struct{ Sale, Till uint64 }

func (e *RefundEntry) encodeKey() []byte { return slices.Concat(e.SaleReference[:], []byte(e.ID)) }

func (e *RefundEntry) encodeSumKeys() (sale, till []byte) {
	day := binary.BigEndian.AppendUint64([]byte("t"), uint64(e.ReservedAt.Unix()/(24*60*60)))
	return append([]byte("s"), e.SaleID[:]...), append(day, e.Till...)
}

// Refunds is an open file. It is safe for concurrent use, and each change is durable when its method returns.
type Refunds struct {
	path     string
	database *bbolt.DB
	log      *Log

	mutex sync.Mutex // serializes the transactions, and guards the following fields
	// fileInfo and transactionID describe the file after the last transaction. bbolt reads it through a mapping, so it would follow a copy onto it.
	fileInfo      os.FileInfo
	transactionID int
	failure       error
}

// OpenRefunds opens or creates the refunds of the log, whose lock covers them.
func (l *Log) OpenRefunds() (*Refunds, error) {
	r := &Refunds{path: l.path + RefundsSuffix, log: l}
	err := r.runGuarded(func() (err error) {
		if r.database, err = openDatabase(r.path); err != nil {
			return err
		}
		return r.commitUpdate(func(transaction *bbolt.Tx) error {
			refunds, refundsError := transaction.CreateBucketIfNotExists(refundsBucket)
			_, sumsError := transaction.CreateBucketIfNotExists(sumsBucket)
			if refundsError == nil && refunds.Sequence() < l.refundCount.Load() {
				return fmt.Errorf("the file is missing or older than the wallet file (%d refunds, expected %d); copy both files together", refunds.Sequence(), l.refundCount.Load())
			}
			if err := errors.Join(refundsError, sumsError); err != nil {
				return err
			}
			meta := transaction.Bucket(metaBucket)
			if meta == nil {
				return migrateRefunds(transaction, l.account)
			} else if len(meta.Get(ownerKey)) != ownerSize {
				return errCorruptRefunds
			}
			if err := l.account.checkEncoded(meta.Get(ownerKey)); err != nil || bytes.Equal(meta.Get(transactionKey), encodeTransactionID(transaction.ID()-1)) {
				return err
			}
			// A writer of version 1 has committed since, and has not updated the digests.
			if errors.Join(transaction.DeleteBucket(digestsBucket), transaction.DeleteBucket(metaBucket)) != nil {
				return errCorruptRefunds
			}
			return migrateRefunds(transaction, l.account)
		})
	})
	if err != nil && r.database != nil {
		return nil, errors.Join(err, r.Close())
	} else if err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Refunds) runGuarded(operation func() error) error {
	return runGuarded("refunds "+r.path, errCorruptRefunds, operation)
}

// FindRefund returns the entry with the SaleReference and the ID of selected, or nil, and the sums of selected.
func (r *Refunds) FindRefund(selected *RefundEntry) (stored *RefundEntry, sums RefundSums, err error) {
	err = r.runChecked(func() error {
		return r.database.View(func(transaction *bbolt.Tx) error {
			var sumsError error
			sums, sumsError = readSums(transaction, selected)
			return errors.Join(sumsError, readValue(transaction, refundsBucket, selected.encodeKey(), &stored))
		})
	})
	return stored, sums, err
}

// ReserveRefund adds an entry that FindRefund has not found, unless isAllowed rejects the sums without it.
func (r *Refunds) ReserveRefund(added *RefundEntry, isAllowed func(RefundSums) bool) error {
	return r.updateFile(func(transaction *bbolt.Tx) error {
		sums, err := readSums(transaction, added)
		if err != nil || !isAllowed(sums) {
			return err
		}
		sums = RefundSums{sums.Sale + added.Amount, sums.Till + added.Amount}
		count, err := transaction.Bucket(refundsBucket).NextSequence()
		transaction.OnCommit(func() { r.log.refundCount.Store(count) })
		return errors.Join(err, writeSums(transaction, added, sums), writeValue(transaction, refundsBucket, added.encodeKey(), added))
	})
}

// RecordPayment stores the field Paid of a reserved entry.
func (r *Refunds) RecordPayment(paid *RefundEntry) error {
	return r.updateFile(func(transaction *bbolt.Tx) error {
		return writeValue(transaction, refundsBucket, paid.encodeKey(), paid)
	})
}

// ReleaseRefund removes a reserved entry.
func (r *Refunds) ReleaseRefund(released *RefundEntry) error {
	return r.updateFile(func(transaction *bbolt.Tx) error {
		sums, err := readSums(transaction, released)
		sums = RefundSums{sums.Sale - released.Amount, sums.Till - released.Amount}
		return errors.Join(err, writeSums(transaction, released, sums), deleteValue(transaction, refundsBucket, released.encodeKey()))
	})
}

func (r *Refunds) updateFile(update func(*bbolt.Tx) error) error {
	return r.runChecked(func() error { return r.commitUpdate(update) })
}

func (r *Refunds) commitUpdate(update func(*bbolt.Tx) error) error {
	err := r.database.Update(func(transaction *bbolt.Tx) error {
		id := transaction.ID()
		transaction.OnCommit(func() { r.transactionID = id })
		if err := update(transaction); err != nil {
			return err
		}
		return transaction.Bucket(metaBucket).Put(transactionKey, encodeTransactionID(id))
	})
	if err != nil {
		return err
	}
	info, err := os.Stat(r.path)
	if err == nil && (r.fileInfo == nil || os.SameFile(info, r.fileInfo)) {
		r.fileInfo = info
	}
	return err
}

// runChecked runs operation unless the file has ever differed from the one that the last transaction has left.
func (r *Refunds) runChecked(operation func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.runGuarded(func() error {
		if r.failure != nil {
			return r.failure
		}
		r.failure = errReplacedRefunds
		if info, err := os.Stat(r.path); err != nil || !os.SameFile(info, r.fileInfo) || info.Size() < r.fileInfo.Size() {
			return r.failure
		}
		if r.failure = r.database.View(r.checkTransactionID); r.failure != nil {
			return r.failure
		}
		r.failure = errCorruptRefunds // It stays after a panic, which can leave the locks of bbolt held.
		err := operation()
		r.failure = nil
		return err
	})
}

func (r *Refunds) checkTransactionID(transaction *bbolt.Tx) error {
	if transaction.ID() != r.transactionID {
		return errReplacedRefunds
	}
	return nil
}

// Close closes the file.
func (r *Refunds) Close() error { return r.database.Close() }

func readSums(transaction *bbolt.Tx, entry *RefundEntry) (sums RefundSums, err error) {
	saleKey, tillKey := entry.encodeSumKeys()
	err = errors.Join(readValue(transaction, sumsBucket, saleKey, &sums.Sale), readValue(transaction, sumsBucket, tillKey, &sums.Till))
	return sums, err
}

func writeSums(transaction *bbolt.Tx, entry *RefundEntry, sums RefundSums) error {
	saleKey, tillKey := entry.encodeSumKeys()
	return errors.Join(writeValue(transaction, sumsBucket, saleKey, sums.Sale), writeValue(transaction, sumsBucket, tillKey, sums.Till))
}
