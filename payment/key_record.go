package payment

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	keyRecordDomain = "voltra/key-record/1"
	// keyRecordPrefix starts the address of a key record. The type, the account index and 20 bytes of a hash follow.
	keyRecordPrefix = "voltra/"
)

// KeyRecordType is what a key record says about its account (R26).
type KeyRecordType uint8

// The numeric values are part of the address.
const (
	// RecordFirstRecovery names the recovery account. The account itself pays it, and only the first one counts.
	RecordFirstRecovery KeyRecordType = 1 + iota
	// RecordNextRecovery replaces the recovery account, which pays it.
	RecordNextRecovery
	// RecordSigner replaces the signing key. The recovery account pays it.
	RecordSigner
)

// ComputeKeyRecord returns the address of the record that assigns key to account, whose index is accountIndex.
// A payment of the minimum first deposit creates the record. Nobody can spend that amount.
func ComputeKeyRecord(recordType KeyRecordType, account Address, accountIndex uint32, key Address) Address {
	hash := sha256.Sum256(slices.Concat([]byte(keyRecordDomain), account[:], key[:]))
	return Address(append(binary.BigEndian.AppendUint32(append([]byte(keyRecordPrefix), byte(recordType)), accountIndex), hash[:]...))
}

// ParseKeyRecord returns the type and the account index of a key record. The type is 0 for any other address.
func (a *Address) ParseKeyRecord() (recordType KeyRecordType, accountIndex uint32) {
	recordType = KeyRecordType(a[len(keyRecordPrefix)])
	if string(a[:len(keyRecordPrefix)]) != keyRecordPrefix || recordType > RecordSigner {
		return 0, 0
	}
	return recordType, binary.BigEndian.Uint32(a[len(keyRecordPrefix)+1:])
}

// IgnoredRecordSequence is the next sequence number of a RecordFirstRecovery that has no effect, because the account had an earlier one.
const IgnoredRecordSequence = 1
