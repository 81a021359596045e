package walletlog

import (
	"bytes"

	"go.etcd.io/bbolt"
)

const (
	// version2RewriteCount is the fewest records that a log of version 2 had when its index was updated.
	version2RewriteCount = 1 << 12
	// migrationBatchSize limits the sales of one transaction, and so the memory of a migration.
	migrationBatchSize = 1 << 14
)

// migrateFile replaces an index of version 2, whose values are bare records, or of version 3, which has no digests.
func (x *saleIndex) migrateFile(source []byte) error {
	previous := x.database
	return x.createFile(source, func(database *bbolt.DB) error {
		return previous.View(func(transaction *bbolt.Tx) error { return copySales(transaction, database, x.source != nil) })
	})
}

// copySales detects a hidden sale by the links, if there are any, and by a comparison with the bucket "expiries".
func copySales(source *bbolt.Tx, target *bbolt.DB, hasLinks bool) error {
	cursor, expiries, saleCount := source.Bucket(salesBucket).Cursor(), source.Bucket(expiriesBucket), 0
	key, value := cursor.First()
	node := saleNode{nextKey: headKey}
	followLink := func() (err error) {
		if !bytes.Equal(key, node.nextKey) {
			return errCorruptIndex
		}
		node, err = decodeNode(key, value)
		value = node.record
		return err
	}
	if hasLinks { // The first node is the head of the list.
		if err := followLink(); err != nil {
			return err
		}
		key, value = cursor.Next()
	}
	for key != nil {
		err := target.Update(func(transaction *bbolt.Tx) error {
			for end := saleCount + migrationBatchSize; key != nil && saleCount < end; key, value = cursor.Next() {
				if hasLinks {
					if err := followLink(); err != nil {
						return err
					}
				}
				saleCount++
				record, isValid := decodeIndexedRecord(value)
				if !isValid || !bytes.Equal(key, encodeSaleKey(record.GetSaleKey())) || expiries.Get(encodeExpiryKey(&record)) == nil {
					return errCorruptIndex
				}
				if err := writeSale(transaction, &record); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if saleCount != expiries.Stats().KeyN || !bytes.Equal(node.nextKey, headKey) {
		return errCorruptIndex
	}
	return nil
}
