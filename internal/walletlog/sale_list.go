package walletlog

// bbolt has no page checksums, so damage can hide a key. The values of the bucket "sales" therefore form
// a linked list in the order of their keys, and a key is absent only if an intact link skips it.
//
//	value: next key 56 | record, as in the log | its CRC-32C | CRC-32C of the key and these fields
//
// The list starts at headKey, which has no record, and ends with a link to headKey.

import (
	"bytes"
	"cmp"
	"errors"
	"hash/crc32"
	"slices"

	"go.etcd.io/bbolt"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// headKey is below the key of every sale, because its reference is not zero.
var headKey = encodeSaleKey(walletstate.SaleKey{})

var errCorruptIndex = errors.New("the file is corrupt, so the wallet cannot tell which requests it has paid; " + recoveryAdvice)

type saleNode struct{ key, nextKey, record []byte }

func decodeNode(key, value []byte) (saleNode, error) {
	keySize := len(headKey)
	if len(key) != keySize || len(value) < keySize+crc32.Size {
		return saleNode{}, errCorruptIndex
	}
	block := slices.Concat(key, value)
	if !hasValidCRC(block) {
		return saleNode{}, errCorruptIndex
	}
	return saleNode{block[:keySize], block[keySize : 2*keySize], block[2*keySize : len(block)-crc32.Size]}, nil
}

func writeNode(sales *bbolt.Bucket, node saleNode) error {
	return sales.Put(node.key, appendCRC(slices.Concat(node.key, node.nextKey, node.record), 0)[len(node.key):])
}

// findPredecessor returns the node whose link reaches or skips key.
func findPredecessor(sales *bbolt.Bucket, key []byte) (saleNode, error) {
	cursor := sales.Cursor()
	readPrevious := cursor.Prev
	if found, _ := cursor.Seek(key); found == nil {
		readPrevious = cursor.Last
	}
	node, err := decodeNode(readPrevious())
	if err == nil && (bytes.Compare(node.key, key) >= 0 || bytes.Compare(node.nextKey, key) < 0 && !bytes.Equal(node.nextKey, headKey)) {
		err = errCorruptIndex
	}
	return node, err
}

func readSale(transaction *bbolt.Tx, key walletstate.SaleKey) (record walletstate.Record, isFound bool, err error) {
	sales, encodedKey := transaction.Bucket(salesBucket), encodeSaleKey(key)
	value := sales.Get(encodedKey)
	if value == nil {
		if previous, err := findPredecessor(sales, encodedKey); err != nil || !bytes.Equal(previous.nextKey, encodedKey) {
			return walletstate.Record{}, false, cmp.Or(err, checkDigest(transaction, encodedKey, nil))
		}
	}
	node, err := decodeNode(encodedKey, value)
	if err == nil {
		err = checkDigest(transaction, encodedKey, node.record)
	}
	record, isFound = decodeIndexedRecord(node.record)
	if err != nil || !isFound {
		return walletstate.Record{}, false, cmp.Or(err, errCorruptIndex)
	}
	return record, true, nil
}

// FindPayment returns the payment of the first sale in the index that has payee and amount and that isSought accepts, or nil.
func (l *Log) FindPayment(payee payment.Address, amount uint64, isSought func(*walletstate.Record) bool) (found *payment.Signed, err error) {
	start := encodeSaleKey(walletstate.SaleKey{Payee: payee, Amount: amount})
	err = l.visitRange(start, len(start)-len(payment.Reference{}), func(record walletstate.Record) bool {
		if isSought(&record) {
			found = &record.Signed
		}
		return found == nil
	})
	return found, err
}

// VisitSales calls visit for each record of the index, until it returns false.
func (l *Log) VisitSales(visit func(walletstate.Record) bool) error {
	return l.visitRange(append(bytes.Clone(headKey), 0), 0, visit)
}

// visitRange visits the keys from start on that share its first prefixSize bytes.
func (l *Log) visitRange(start []byte, prefixSize int, visit func(walletstate.Record) bool) error {
	return l.index.viewSales(func(transaction *bbolt.Tx) error {
		sales := transaction.Bucket(salesBucket)
		node, err := findPredecessor(sales, start)
		for err == nil && !bytes.Equal(node.nextKey, headKey) && bytes.HasPrefix(node.nextKey, start[:prefixSize]) {
			if node, err = decodeNode(node.nextKey, sales.Get(node.nextKey)); err == nil {
				err = checkDigest(transaction, node.key, node.record)
			}
			if record, isValid := decodeIndexedRecord(node.record); isValid && !visit(record) {
				break
			}
		}
		return err
	})
}

// getExpiryKey returns nil if the record is invalid.
func (n *saleNode) getExpiryKey() []byte {
	if record, isValid := decodeIndexedRecord(n.record); isValid {
		return encodeExpiryKey(&record)
	}
	return nil
}

func writeSale(transaction *bbolt.Tx, record *walletstate.Record) error {
	sales, expiries := transaction.Bucket(salesBucket), transaction.Bucket(expiriesBucket)
	key, encoded := encodeSaleKey(record.GetSaleKey()), appendCRC(appendRecord(nil, record), 0)
	node, err := findPredecessor(sales, key)
	if err != nil {
		return err
	}
	if !bytes.Equal(node.nextKey, key) {
		err = writeNode(sales, saleNode{node.key, key, node.record})
	} else if node, err = decodeNode(key, sales.Get(key)); err == nil {
		err = expiries.Delete(node.getExpiryKey())
	}
	if err != nil {
		return err
	}
	return errors.Join(writeNode(sales, saleNode{key, node.nextKey, encoded}), expiries.Put(encodeExpiryKey(record), nil), writeDigest(transaction, key, encoded))
}

// deleteSale requires that the transaction has deleted no lower key, because Cursor.Prev stops at an empty page.
func deleteSale(transaction *bbolt.Tx, expiryKey []byte) error {
	sales, expiries, key := transaction.Bucket(salesBucket), transaction.Bucket(expiriesBucket), expiryKey[8:]
	node, err := decodeNode(key, sales.Get(key))
	if err != nil || !bytes.Equal(node.getExpiryKey(), expiryKey) {
		return errCorruptIndex
	}
	previous, err := findPredecessor(sales, key)
	if err = cmp.Or(err, checkDigest(transaction, key, node.record)); err != nil {
		return err
	}
	previous.nextKey = node.nextKey
	return errors.Join(writeNode(sales, previous), sales.Delete(key), expiries.Delete(expiryKey), writeDigest(transaction, key, nil))
}
