package payment

import (
	"crypto/sha256"
	"slices"
)

const (
	creationRecordDomain = "voltra/creation-record/1"
	// creationRecordPrefix starts the address of a creation record. 24 bytes of a hash follow.
	creationRecordPrefix = keyRecordPrefix + "\x04"
)

// ComputeCreationRecord returns the address that must have an account before a payment can create account, once the network has no free accounts left (R27).
// A payment of the minimum first deposit creates the record. Nobody can spend that amount.
func ComputeCreationRecord(account Address) Address {
	hash := sha256.Sum256(slices.Concat([]byte(creationRecordDomain), account[:]))
	return Address(append([]byte(creationRecordPrefix), hash[:]...))
}

// IsRecord reports whether the address is that of a key record or a creation record. Neither needs a creation record.
func (a *Address) IsRecord() bool {
	recordType, _ := a.ParseKeyRecord()
	return recordType != 0 || string(a[:len(creationRecordPrefix)]) == creationRecordPrefix
}
