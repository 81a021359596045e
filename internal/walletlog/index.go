package walletlog

// The index is a bbolt database beside the log. It holds the settled payments that have left the log.
//
//	sales:    payee 32 | amount u64 | reference 16 -> record, as in the log
//	expiries: expires_at u64 | key in sales        -> empty
//	meta:     "owner" -> network_id 32 | payer 32; the bucket's sequence is the generation
//
// The generation counts the updates. The log names the generation that holds what it dropped, so a
// missing or older index is an error and not an empty one.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"voltra.dev/voltra/payment"
)

// IndexSuffix follows the path of a log in the path of its index.
const IndexSuffix = ".index"

// maxPruneFactor limits the deletions of an update to this multiple of its insertions, and so its duration.
const maxPruneFactor = 2

var salesBucket, expiriesBucket, metaBucket, ownerKey = []byte("sales"), []byte("expiries"), []byte("meta"), []byte("owner")

// SaleKey identifies the request of a payment.
type SaleKey struct {
	Payee     payment.Address
	Amount    uint64
	Reference payment.Reference
}

// GetSaleKey returns the key of the request that fields pay.
func GetSaleKey(fields *payment.Payment) SaleKey {
	return SaleKey{fields.Payee, fields.Amount, fields.Reference}
}

func (k SaleKey) encode() []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clone(k.Payee[:]), k.Amount), k.Reference[:]...)
}

func encodeExpiryKey(record *Record) []byte {
	return append(binary.BigEndian.AppendUint64(nil, record.Signed.ExpiresAt), GetSaleKey(&record.Signed.Payment).encode()...)
}

// saleIndex has no file until its first update.
type saleIndex struct {
	path       string
	account    owner
	database   *bbolt.DB
	generation uint64
}

// runGuarded names the file in the error of operation. bbolt reports a damaged page with a panic or a memory fault.
func (x *saleIndex) runGuarded(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("the file is corrupt: %v", failure)
		}
		if err != nil {
			err = fmt.Errorf("index %s: %w", x.path, err)
		}
	}()
	return operation()
}

func openDatabase(path string) (*bbolt.DB, error) {
	// The lock of the log excludes other processes, so the timeout is never reached.
	return bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType})
}

// openFile opens the file if it exists, and checks that it has at least minGeneration.
func (x *saleIndex) openFile(minGeneration uint64) error {
	return x.runGuarded(func() (err error) {
		if _, err = os.Stat(x.path); err == nil {
			if x.database, err = openDatabase(x.path); err == nil {
				err = x.database.View(x.loadMeta)
			}
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		if err == nil && x.generation < minGeneration {
			err = fmt.Errorf("the file is missing or older than the wallet file (generation %d, expected %d); copy both files together", x.generation, minGeneration)
		}
		return err
	})
}

func (x *saleIndex) loadMeta(transaction *bbolt.Tx) error {
	meta := transaction.Bucket(metaBucket)
	if meta == nil || len(meta.Get(ownerKey)) != len(x.account.encode()) {
		return errors.New("the file is not the index of a wallet")
	}
	x.generation = meta.Sequence()
	return x.account.checkEncoded(meta.Get(ownerKey))
}

// createFile publishes the file by a rename, so that a crash cannot leave it without its buckets.
func (x *saleIndex) createFile() error {
	temporaryPath := x.path + ".tmp"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	database, err := openDatabase(temporaryPath)
	if err != nil {
		return err
	}
	err = database.Update(func(transaction *bbolt.Tx) error {
		for _, name := range [][]byte{salesBucket, expiriesBucket, metaBucket} {
			if _, err := transaction.CreateBucket(name); err != nil {
				return err
			}
		}
		return transaction.Bucket(metaBucket).Put(ownerKey, x.account.encode())
	})
	if err = errors.Join(err, database.Close()); err == nil {
		err = os.Rename(temporaryPath, x.path)
	}
	if err == nil {
		x.database, err = openDatabase(x.path)
	}
	return err
}

func readSale(sales *bbolt.Bucket, key SaleKey) (record Record, isFound bool, err error) {
	block := sales.Get(key.encode())
	if block == nil {
		return Record{}, false, nil
	}
	if len(block) != recordSize || !hasValidCRC(block) {
		return Record{}, false, fmt.Errorf("the record of reference %s is corrupt", key.Reference)
	}
	return decodeRecord(block), true, nil
}

func (x *saleIndex) findSale(key SaleKey) (record Record, isFound bool, err error) {
	if x.database == nil {
		return Record{}, false, nil
	}
	err = x.runGuarded(func() error {
		return x.database.View(func(transaction *bbolt.Tx) (err error) {
			record, isFound, err = readSale(transaction.Bucket(salesBucket), key)
			return err
		})
	})
	return record, isFound, err
}

// addSales durably stores records, and deletes some that expired before the Unix time cutoff.
func (x *saleIndex) addSales(records []Record, cutoff uint64) error {
	if len(records) == 0 {
		return nil
	}
	return x.runGuarded(func() error {
		if x.database == nil {
			if err := x.createFile(); err != nil {
				return err
			}
		}
		return x.database.Update(func(transaction *bbolt.Tx) (err error) {
			sales, expiries := transaction.Bucket(salesBucket), transaction.Bucket(expiriesBucket)
			for index := range records {
				if err := writeSale(sales, expiries, &records[index]); err != nil {
					return err
				}
			}
			if err := pruneSales(sales, expiries, cutoff, maxPruneFactor*len(records)); err != nil {
				return err
			}
			x.generation, err = transaction.Bucket(metaBucket).NextSequence()
			return err
		})
	})
}

func writeSale(sales, expiries *bbolt.Bucket, record *Record) error {
	key := GetSaleKey(&record.Signed.Payment)
	previous, isReplaced, err := readSale(sales, key)
	if isReplaced {
		err = expiries.Delete(encodeExpiryKey(&previous))
	}
	return errors.Join(err, sales.Put(key.encode(), appendRecord(nil, record)), expiries.Put(encodeExpiryKey(record), nil))
}

func pruneSales(sales, expiries *bbolt.Bucket, cutoff uint64, maxCount int) error {
	var expiredKeys [][]byte
	cursor := expiries.Cursor()
	for key, _ := cursor.First(); key != nil && len(expiredKeys) < maxCount && binary.BigEndian.Uint64(key) < cutoff; key, _ = cursor.Next() {
		expiredKeys = append(expiredKeys, bytes.Clone(key))
	}
	for _, key := range expiredKeys {
		if err := errors.Join(sales.Delete(key[8:]), expiries.Delete(key)); err != nil {
			return err
		}
	}
	return nil
}

func (x *saleIndex) closeFile() error {
	if x.database == nil {
		return nil
	}
	return x.database.Close()
}
