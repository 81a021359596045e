package walletlog

// Versions 1 to 3 have records of a fixed size.
//
//	header: "voltra/wallet/3\n" | network_id 32 | payer 32 | spent_count u64 | index_generation u64 | reported_count u64 | synced_count u64 | crc
//	record: state u8 | payment fields 104 | signature 64 | handed_over_at u64 | epoch u64 | reason u8 | flags u8 | crc
//
// Version 2 lacks the last two counts. Version 1 also lacks index_generation and the fields after the signature.

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

const (
	version1RecordSize = 1 + payment.FieldsSize + len(payment.Signature{}) + crc32.Size
	version2RecordSize = version1RecordSize + 8 + 8 + 1 + 1
)

// The bits of the byte "flags" in versions 2 and 3.
const (
	legacyVerified = 1 << iota
	legacyCancelling
	legacyCancelledByPayer
	legacyFiller
	legacyDeclined
)

var legacyLayouts = map[string]struct{ version, headerFieldCount, recordSize int }{
	"voltra/wallet/1\n": {1, 1, version1RecordSize},
	"voltra/wallet/2\n": {2, 2, version2RecordSize},
	"voltra/wallet/3\n": {3, 4, version2RecordSize},
}

func decodeLegacyLog(encoded []byte, account owner) (decodedLog, error) {
	layout, isKnown := legacyLayouts[string(encoded[:min(len(encoded), len(magic))])]
	if !isKnown {
		return decodedLog{}, errCorruptHeader
	}
	fields, records, err := decodeHeader(encoded, account, layout.headerFieldCount)
	if err != nil {
		return decodedLog{}, err
	}
	fields = append(fields, 0, 0, 0)
	decoded, reportedCount, syncedCount := decodedLog{version: layout.version, indexGeneration: fields[1]}, fields[2], fields[3]
	decoded.SpentCount = fields[0]
	isTorn, isCorrupt := false, false
	for block := range slices.Chunk(records, layout.recordSize) {
		switch state := walletstate.State(block[0]); {
		case len(block) < layout.recordSize || !hasValidCRC(block):
			isTorn = true
		case state < walletstate.StatePending || state > walletstate.StateDiscarded || isTorn && layout.version < 3:
			isTorn, isCorrupt = true, true
		case !isTorn:
			decoded.Records = append(decoded.Records, decodeLegacyRecord(block))
		}
	}
	if isCorrupt || uint64(len(decoded.Records)) < syncedCount {
		return decodedLog{}, newCorruptRecordError(len(decoded.Records))
	}
	decoded.encodedRecords = records[:layout.recordSize*len(decoded.Records)]
	if layout.version < 3 {
		reportedCount = deriveVersion3Fields(decoded.Records, layout.version)
	}
	deriveSkipTime(&decoded.Content, reportedCount)
	deriveCounts(&decoded.Content, reportedCount)
	return decoded, nil
}

// decodeLegacyRecord requires a block of version1RecordSize or version2RecordSize bytes.
func decodeLegacyRecord(block []byte) walletstate.Record {
	record := walletstate.Record{State: walletstate.State(block[0]), Signed: payment.Signed{
		Payment:   payment.DecodeFields((*[payment.FieldsSize]byte)(block[1:])),
		Signature: payment.Signature(block[1+payment.FieldsSize:]),
	}}
	isPending, isCancellationDue := record.State == walletstate.StatePending, true // Version 1 does not tell whether a shop has seen the payment fail.
	if len(block) == version2RecordSize {
		suffix := block[version1RecordSize-crc32.Size:]
		record.HandedOverAtMillis, record.Epoch = int64(binary.BigEndian.Uint64(suffix)), binary.BigEndian.Uint64(suffix[8:])
		flags := suffix[17]
		record.Reason, record.IsVerified, record.IsFiller = payment.Reason(suffix[16]), flags&legacyVerified != 0, flags&legacyFiller != 0
		record.IsCancelledByPayer, isCancellationDue = flags&legacyCancelledByPayer != 0 || isPending && flags&legacyCancelling != 0, flags&legacyDeclined != 0
	}
	if isPending && isCancellationDue {
		record.HandedOverAtMillis = cmp.Or(record.HandedOverAtMillis, walletstate.UnknownHandOverMillis)
	}
	return record
}

// deriveVersion3Fields sets IsFiller and returns reported_count, the first coin that the file assumes to be unspent.
func deriveVersion3Fields(records []walletstate.Record, version int) (reportedCount uint64) {
	isPending := map[payment.Signed]bool{}
	for index := range records {
		record := &records[index]
		signed := record.Signed
		record.IsFiller = version == 2 && record.HandedOverAtMillis == 0 && record.GetSaleKey() == walletstate.SaleKey{Payee: signed.Payer, Amount: 1}
		switch isPending[signed] = record.State == walletstate.StatePending; {
		case isPending[signed]:
			reportedCount = max(reportedCount, signed.Sequence)
		case record.State == walletstate.StateDeclined || record.Reason == payment.ReasonExpired:
			reportedCount = min(reportedCount, signed.Sequence)
		case record.State == walletstate.StateDiscarded || record.Reason == payment.ReasonConflict:
			reportedCount = max(reportedCount, signed.Sequence+1)
		}
	}
	hasPending := map[uint64]bool{}
	for signed := range isPending {
		if isPending[signed] { // Each lower coin is spent or has a pending payment too.
			reportedCount, hasPending[signed.Sequence] = max(reportedCount, signed.Sequence), true
		}
	}
	for reportedCount > 0 && hasPending[reportedCount-1] {
		reportedCount--
	}
	return reportedCount
}

// deriveSkipTime sets SkippedAtMillis if the file has passed a coin that it had not signed, or whose payment had expired.
func deriveSkipTime(content *walletstate.Content, reportedCount uint64) {
	nowMillis, passedCount := time.Now().UnixMilli(), reportedCount
	expiries := map[uint64]uint64{} // by the sequence numbers that the file's payments can have spent
	content.Records = slices.DeleteFunc(content.Records, func(record walletstate.Record) bool {
		if record.Signed.Amount == 0 { // Version 3 stores the time of a skip in a record without a payment.
			content.SkippedAtMillis = record.HandedOverAtMillis
			return true
		}
		sequence := record.Signed.Sequence
		if expiries[sequence] = record.Signed.ExpiresAt; record.State == walletstate.StateRefused && record.Reason != payment.ReasonConflict {
			delete(expiries, sequence)
		} else if record.State == walletstate.StateFinal {
			passedCount = max(passedCount, sequence+1)
		}
		return false
	})
	for skipMillis := nowMillis; passedCount > content.SpentCount; passedCount-- {
		expiresAt, isSigned := expiries[passedCount-1]
		if !isSigned {
			content.SkippedAtMillis = max(content.SkippedAtMillis, skipMillis)
			return
		}
		skipMillis = min(int64(expiresAt)*1000, nowMillis) // A skip precedes the expiry of the next payment.
	}
}

// deriveCounts takes only final payments for the lower bound, because reportedCount has no proof.
func deriveCounts(content *walletstate.Content, reportedCount uint64) {
	pendingSequences := map[payment.Signature]uint64{}
	for _, record := range content.Records {
		content.HighestEpoch = max(content.HighestEpoch, record.Epoch)
		delete(pendingSequences, record.Signed.Signature)
		if record.State == walletstate.StatePending {
			pendingSequences[record.Signed.Signature] = record.Signed.Sequence
		}
		if record.State == walletstate.StateFinal {
			content.SpentCount = max(content.SpentCount, record.Signed.Sequence+1)
		}
	}
	assumedCount := max(content.SpentCount, reportedCount)
	content.BaseCount, content.ExplainedCount, content.AssumedCount = content.SpentCount, assumedCount, reportedCount
	for _, sequence := range pendingSequences {
		if sequence < assumedCount && content.ExplainedCount > 0 {
			content.ExplainedCount--
		}
	}
}
