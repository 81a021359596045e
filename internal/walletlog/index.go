package walletlog

// The index is a bbolt database beside the log. It holds the settled payments that have left the log.
//
//	sales:    payee 32 | amount u64 | reference 16 -> see sale_list.go
//	expiries: expires_at u64 | key in sales        -> empty
//	digests:  see digest_tree.go; new in version 4
//	meta:     "owner" -> network_id 32 | payer 32, "source" -> see encodeSource; the bucket's sequence is the generation
//
// The generation counts the updates. The log names the generation that holds what it dropped, so a
// missing or older index is an error and not an empty one. A newer index is valid only beside
// its source, which a crash before the rewrite of the log leaves.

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

	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/internal/walletstate"
)

// IndexSuffix follows the path of a log in the path of its index.
const IndexSuffix = ".index"

// maxPruneFactor limits the deletions of an update to this multiple of its insertions, and so its duration.
const maxPruneFactor = 2

var salesBucket, expiriesBucket, metaBucket, ownerKey = []byte("sales"), []byte("expiries"), []byte("meta"), []byte("owner")

var sourceKey = []byte("source")

func encodeSaleKey(k walletstate.SaleKey) []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clone(k.Payee[:]), k.Amount), k.Reference[:]...)
}

func encodeExpiryKey(record *walletstate.Record) []byte {
	return append(binary.BigEndian.AppendUint64(nil, record.Signed.ExpiresAt), encodeSaleKey(record.GetSaleKey())...)
}

// saleIndex has no file until its first update.
type saleIndex struct {
	path       string
	account    owner
	database   *bbolt.DB
	generation uint64
	source     []byte // as of openFile; nil in version 2
	hasDigests bool   // as of openFile; false before version 4
}

func (x *saleIndex) runGuarded(operation func() error) error {
	return runGuarded("index "+x.path, errCorruptIndex, operation)
}

// runGuarded names the file in the error of operation. bbolt reports a damaged page with a panic or a memory fault.
func runGuarded(fileName string, corruptionError error, operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%w (%v)", corruptionError, failure)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", fileName, err)
		}
	}()
	return operation()
}

func openDatabase(path string) (database *bbolt.DB, err error) {
	var file *os.File
	defer func() {
		if isPanicking := database == nil && err == nil; isPanicking && file != nil {
			_ = statefile.CloseFile(file) // bbolt panics on a damaged free list after it has locked the file.
		}
	}()
	openFile := func(path string, flags int, mode os.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(path, flags, mode)
		return file, err
	}
	// The lock of the log excludes other processes, so the timeout is never reached.
	return bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType, OpenFile: openFile})
}

// openFile opens the file if it exists, and checks that it belongs to log.
func (x *saleIndex) openFile(log *decodedLog) error {
	return x.runGuarded(func() (err error) {
		if _, err = os.Stat(x.path); err == nil {
			if x.database, err = openDatabase(x.path); err == nil {
				err = x.database.View(x.loadMeta)
			}
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		switch isVersion2 := x.database != nil && x.source == nil; {
		case err != nil:
			return err
		case x.generation < log.indexGeneration:
			return fmt.Errorf("the file is missing or older than the wallet file (generation %d, expected %d); copy both files together", x.generation, log.indexGeneration)
		case x.generation > log.indexGeneration && (isVersion2 && len(log.Records) < version2RewriteCount || !isVersion2 && !log.extendsSource(x.source)):
			return fmt.Errorf("the wallet file is missing or older than this file (generation %d, expected %d); %s", log.indexGeneration, x.generation, recoveryAdvice)
		case isVersion2:
			return x.migrateFile(encodeSource(log.indexGeneration, log.encodedRecords))
		case x.database != nil && !x.hasDigests:
			return x.migrateFile(x.source)
		}
		return nil
	})
}

func (x *saleIndex) loadMeta(transaction *bbolt.Tx) error {
	meta := transaction.Bucket(metaBucket)
	if meta == nil || len(meta.Get(ownerKey)) != len(x.account.encode()) {
		return errors.New("the file is not the index of a wallet")
	}
	x.generation, x.source = meta.Sequence(), bytes.Clone(meta.Get(sourceKey))
	digests := transaction.Bucket(digestsBucket)
	x.hasDigests = digests != nil && digests.Sequence() == x.generation
	return x.account.checkEncoded(meta.Get(ownerKey))
}

func (x *saleIndex) storeGeneration(transaction *bbolt.Tx) error {
	return errors.Join(transaction.Bucket(metaBucket).SetSequence(x.generation), transaction.Bucket(digestsBucket).SetSequence(x.generation))
}

// createFile publishes the file by a rename, so that a crash cannot leave it without its buckets.
func (x *saleIndex) createFile(source []byte, addContent func(*bbolt.DB) error) error {
	temporaryPath := x.path + ".tmp"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer func() { _ = os.Remove(temporaryPath) }() // A failed copy must not keep the disk full.
	database, err := openDatabase(temporaryPath)
	if err != nil {
		return err
	}
	defer func() { _ = database.Close() }() // addContent can panic.
	err = database.Update(func(transaction *bbolt.Tx) error {
		for _, name := range [][]byte{salesBucket, expiriesBucket, digestsBucket, metaBucket} {
			if _, err := transaction.CreateBucket(name); err != nil {
				return err
			}
		}
		meta := transaction.Bucket(metaBucket)
		return errors.Join(meta.Put(ownerKey, x.account.encode()), meta.Put(sourceKey, source), meta.Put(digestKey, computeNodeCRC(nil)),
			writeNode(transaction.Bucket(salesBucket), saleNode{key: headKey, nextKey: headKey}))
	})
	if err == nil {
		err = addContent(database)
	}
	if err == nil { // The generation comes last, because bbolt falls back to the previous transaction after damage.
		err = database.Update(x.storeGeneration)
	}
	if err = errors.Join(err, database.Close(), x.closeFile()); err == nil {
		err = os.Rename(temporaryPath, x.path)
	}
	if err == nil {
		x.database, err = openDatabase(x.path)
	}
	return err
}

// checkGeneration detects a copy onto the open file, which bbolt reads through a mapping.
func (x *saleIndex) checkGeneration(transaction *bbolt.Tx) error {
	if generation := transaction.Bucket(metaBucket).Sequence(); generation != x.generation {
		return fmt.Errorf("the file was replaced while it was open (generation %d, expected %d); %s", generation, x.generation, recoveryAdvice)
	}
	return nil
}

// viewSales does not call read if there is no file.
func (x *saleIndex) viewSales(read func(*bbolt.Tx) error) error {
	if x.database == nil {
		return nil
	}
	return x.runGuarded(func() error {
		return x.database.View(func(transaction *bbolt.Tx) error {
			if err := x.checkGeneration(transaction); err != nil {
				return err
			}
			return read(transaction)
		})
	})
}

func (x *saleIndex) findSale(key walletstate.SaleKey) (record walletstate.Record, isFound bool, err error) {
	err = x.viewSales(func(transaction *bbolt.Tx) (err error) {
		record, isFound, err = readSale(transaction, key)
		return err
	})
	return record, isFound, err
}

// addSales durably stores records, and deletes some that expired before the Unix time cutoff.
func (x *saleIndex) addSales(records []walletstate.Record, cutoff uint64, source []byte) error {
	if len(records) == 0 {
		return nil
	}
	return x.runGuarded(func() error {
		if x.database == nil {
			if err := x.createFile(source, func(*bbolt.DB) error { return nil }); err != nil {
				return err
			}
		}
		return x.database.Update(func(transaction *bbolt.Tx) error {
			if err := x.checkGeneration(transaction); err != nil {
				return err
			}
			for index := range records {
				if err := writeSale(transaction, &records[index]); err != nil {
					return err
				}
			}
			if err := pruneSales(transaction, cutoff, maxPruneFactor*len(records)); err != nil {
				return err
			}
			x.generation++
			return errors.Join(x.storeGeneration(transaction), transaction.Bucket(metaBucket).Put(sourceKey, source))
		})
	})
}

func pruneSales(transaction *bbolt.Tx, cutoff uint64, maxCount int) error {
	var expiredKeys [][]byte
	cursor := transaction.Bucket(expiriesBucket).Cursor()
	for key, _ := cursor.First(); key != nil && len(expiredKeys) < maxCount && binary.BigEndian.Uint64(key) < cutoff; key, _ = cursor.Next() {
		expiredKeys = append(expiredKeys, bytes.Clone(key))
	}
	slices.SortFunc(expiredKeys, func(left, right []byte) int { return bytes.Compare(right[8:], left[8:]) })
	for _, key := range expiredKeys {
		if err := deleteSale(transaction, key); err != nil {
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
