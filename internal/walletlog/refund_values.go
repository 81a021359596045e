package walletlog

// Each value of the refunds ends with the CRC-32C of its key and itself. Damage can also hide a key, or show a page of an
// earlier transaction, so version 2 adds the tree of digest_tree.go, whose keys are the name of the bucket and the key in it.

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"go.etcd.io/bbolt"
)

func decodeValue(key, value []byte, destination any) error {
	if len(value) < crc32.Size || !hasValidCRC(slices.Concat(key, value)) {
		return errCorruptRefunds
	}
	return json.Unmarshal(value[:len(value)-crc32.Size], destination)
}

// readValue leaves destination unchanged if key is absent.
func readValue(transaction *bbolt.Tx, bucketName, key []byte, destination any) error {
	value := transaction.Bucket(bucketName).Get(key)
	if checkDigest(transaction, slices.Concat(bucketName, key), value) != nil {
		return errCorruptRefunds
	} else if value == nil {
		return nil
	}
	return decodeValue(key, value, destination)
}

func writeValue(transaction *bbolt.Tx, bucketName, key []byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode refund: %w", err)
	}
	encoded = appendCRC(slices.Concat(key, encoded), 0)[len(key):]
	return errors.Join(transaction.Bucket(bucketName).Put(key, encoded), writeDigest(transaction, slices.Concat(bucketName, key), encoded))
}

func deleteValue(transaction *bbolt.Tx, bucketName, key []byte) error {
	return errors.Join(transaction.Bucket(bucketName).Delete(key), writeDigest(transaction, slices.Concat(bucketName, key), nil))
}

// migrateRefunds adds the tree and the owner to a new file or to one of version 1, if its sums are those of its entries.
func migrateRefunds(transaction *bbolt.Tx, account owner) error {
	_, digestsError := transaction.CreateBucket(digestsBucket)
	meta, metaError := transaction.CreateBucket(metaBucket)
	if digestsError != nil || metaError != nil {
		return errCorruptRefunds
	}
	err := errors.Join(meta.Put(ownerKey, account.encode()), meta.Put(digestKey, computeNodeCRC(nil)))
	computedSums, storedSums := map[string]uint64{}, map[string]uint64{}
	importValue := func(bucketName, key, value []byte, destination any) error {
		if err := decodeValue(key, value, destination); err != nil {
			return err
		}
		return writeDigest(transaction, slices.Concat(bucketName, key), value)
	}
	err = errors.Join(err, transaction.Bucket(refundsBucket).ForEach(func(key, value []byte) error {
		var entry RefundEntry
		err := importValue(refundsBucket, key, value, &entry)
		saleKey, tillKey := entry.encodeSumKeys()
		computedSums[string(saleKey)] += entry.Amount
		computedSums[string(tillKey)] += entry.Amount
		return err
	}), transaction.Bucket(sumsBucket).ForEach(func(key, value []byte) error {
		var sum uint64
		err := importValue(sumsBucket, key, value, &sum)
		if sum != 0 {
			storedSums[string(key)] = sum
		}
		return err
	}))
	if err == nil && !maps.Equal(computedSums, storedSums) {
		return errCorruptRefunds
	}
	return err
}
