package ledger

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// signerFilterWords makes a filter of 512 KiB. With 100,000 replaced keys, 98% of the other payers need no lookup.
const signerFilterWords = 1 << 16

// keyRecordIndex finds the key records among the created accounts (R26). It follows from those, and is in no snapshot.
// It has one writer and concurrent readers.
type keyRecordIndex struct {
	// signerFilter has a bit for each account index with a RecordSigner, modulo its size. It is nil without any.
	signerFilter atomic.Pointer[[signerFilterWords]atomic.Uint64]

	mutex sync.RWMutex
	// latest holds the index of the last record of each subject, and previous that of the record before a record.
	latest   map[recordSubject]uint32
	previous map[uint32]uint32
}

type recordSubject struct {
	account    uint32
	recordType payment.KeyRecordType
}

// addRecord takes the records in the order of their indexes.
func (x *keyRecordIndex) addRecord(key *payment.Address, index uint32) {
	recordType, account := key.ParseKeyRecord()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.latest == nil {
		x.latest, x.previous = map[recordSubject]uint32{}, map[uint32]uint32{}
	}
	subject := recordSubject{account, recordType}
	if earlier, exists := x.latest[subject]; exists && recordType == payment.RecordFirstRecovery {
		return
	} else if exists {
		x.previous[index] = earlier
	}
	x.latest[subject] = index
	x.markSubject(subject)
}

func (x *keyRecordIndex) markSubject(subject recordSubject) {
	if subject.recordType != payment.RecordSigner {
		return
	}
	if x.signerFilter.Load() == nil {
		x.signerFilter.Store(new([signerFilterWords]atomic.Uint64))
	}
	x.signerFilter.Load()[subject.account/64%signerFilterWords].Or(1 << (subject.account % 64))
}

// findRecord returns the index of the record that counts in the snapshot with accountCount accounts.
func (x *keyRecordIndex) findRecord(subject recordSubject, accountCount uint32) (uint32, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	index, exists := x.latest[subject]
	for exists && index >= accountCount {
		index, exists = x.previous[index]
	}
	return index, exists
}

// copyFrom fills an empty value.
func (x *keyRecordIndex) copyFrom(source *keyRecordIndex) {
	x.latest, x.previous = maps.Clone(source.latest), maps.Clone(source.previous)
	for subject := range x.latest {
		x.markSubject(subject)
	}
}

// listKeyRecords returns the indexes of the key records among keys, which are accounts of header from firstIndex on.
func listKeyRecords(header *Header, firstIndex uint32, keys [][32]byte) (indexes []uint32) {
	for offset := range keys {
		index := firstIndex + uint32(offset)
		if recordType, _ := (*payment.Address)(&keys[offset]).ParseKeyRecord(); recordType != 0 && header.IsVersion2() && index >= header.KeyRecordStart {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// indexKeyRecords adds a result of listKeyRecords. Its keys must be appended.
func (s *State) indexKeyRecords(indexes []uint32) {
	for _, index := range indexes {
		s.keyRecords.addRecord(new(s.GetKey(index)), index)
	}
}

// computeKeyRecordStart returns the KeyRecordStart of a header of version 2. The batches up to epoch UpgradeNumber+1 follow a header of version 1.
func computeKeyRecordStart(previous, header *Header) uint32 {
	if header.Number <= header.UpgradeNumber+1 {
		return header.AccountCount
	}
	return previous.KeyRecordStart
}

// orderKeyRecords gives the key records that result creates their indexes in the order of the payments, so that
// "first" and "latest" follow the coins of the one account that can pay them in an epoch (R26).
// From wire version 10 on, it also marks each first recovery record that follows another, so that an account proof shows which one counts.
func (s *State) orderKeyRecords(result *executionResult) {
	previous, marksIgnored := s.GetHeader(), s.GetGovernance().Current.ProtocolVersion >= wire.Version10
	isRecord := func(key payment.Address) bool {
		recordType, _ := key.ParseKeyRecord()
		return recordType != 0
	}
	first := slices.IndexFunc(result.createdKeys, isRecord) // They have one prefix, and so are adjacent.
	if first < 0 || !previous.IsVersion2() || previous.Number == previous.UpgradeNumber {
		return
	}
	keys := result.createdKeys[first:]
	accounts, unordered := result.after.accounts[len(result.after.accounts)-len(keys):], map[payment.Address]Account{}
	for position := 0; position < len(keys) && isRecord(keys[position]); position++ {
		unordered[keys[position]] = accounts[position]
	}
	hasRecovery := map[uint32]bool{}
	for _, applied := range result.applied {
		if account, isCreated := unordered[applied.Payee]; isCreated {
			if recordType, subject := applied.Payee.ParseKeyRecord(); marksIgnored && recordType == payment.RecordFirstRecovery {
				if _, exists := s.keyRecords.findRecord(recordSubject{subject, recordType}, previous.AccountCount); exists || hasRecovery[subject] {
					account.NextSequence = payment.IgnoredRecordSequence
				}
				hasRecovery[subject] = true
			}
			keys[0], accounts[0] = applied.Payee, account
			keys, accounts = keys[1:], accounts[1:]
			delete(unordered, applied.Payee)
		}
	}
}

// matchKeyRecord reports whether the subject has a record in the snapshot with accountCount accounts, and whether that names key.
func (s *State) matchKeyRecord(subject recordSubject, key *payment.Address, accountCount uint32) (exists, isMatch bool) {
	index, exists := s.keyRecords.findRecord(subject, accountCount)
	return exists, exists && s.GetKey(index) == payment.ComputeKeyRecord(subject.recordType, s.GetKey(subject.account), subject.account, *key)
}

// IsSigner implements lane.Authorities.
func (s *State) IsSigner(account *payment.Address, index uint32, key *payment.Address, accountCount uint32) bool {
	if filter := s.keyRecords.signerFilter.Load(); filter != nil {
		if index == lane.NoIndex {
			index, _ = s.FindIndex(account)
		}
		if filter[index/64%signerFilterWords].Load()&(1<<(index%64)) != 0 {
			if exists, isMatch := s.matchKeyRecord(recordSubject{index, payment.RecordSigner}, key, accountCount); exists {
				return isMatch
			}
		}
	}
	return *key == *account
}

// WasSigner implements Ledger.
func (s *State) WasSigner(account, key *payment.Address) bool {
	if *key == *account {
		return true
	}
	index, _ := s.FindIndex(account)
	_, exists := s.FindIndex(new(payment.ComputeKeyRecord(payment.RecordSigner, *account, index, *key)))
	return exists
}

// CanCreateKeyRecord implements lane.Authorities.
func (s *State) CanCreateKeyRecord(spend *lane.Payment, accountCount uint32) bool {
	recordType, account := spend.Payee.ParseKeyRecord()
	if index, _ := s.FindIndex(&spend.Payee); index < accountCount || account >= accountCount || spend.IsOfReserve() {
		return false
	}
	address := s.GetKey(account)
	if recordType != payment.RecordSigner && spend.Payee == payment.ComputeKeyRecord(recordType, address, account, address) {
		return false // Its own key could block a replacement.
	}
	hasRecovery, isRecovery := s.matchKeyRecord(recordSubject{account, payment.RecordNextRecovery}, &spend.Payer, accountCount)
	if !hasRecovery {
		hasRecovery, isRecovery = s.matchKeyRecord(recordSubject{account, payment.RecordFirstRecovery}, &spend.Payer, accountCount)
	}
	if recordType == payment.RecordFirstRecovery {
		return !hasRecovery && spend.Payer == address
	}
	return isRecovery
}
