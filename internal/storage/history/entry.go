package history

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/sha256batch"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// An entry is a prefix, the keys, the rows and the summary; see docs/formats/storage.md. Lookups
// read one part of it, so each part that an answer depends on has a checksum of its own.
const (
	checksumSize   = 4
	prefixSize     = 4 + 4 + checksumSize
	coinSize       = len(payment.Address{}) + 8
	coinDigestSize = 20
	rowSize        = len(payment.ID{}) + coinDigestSize + checksumSize
	keySize        = 4
	// rangedFlag is set in the summary size of an entry with a ranged payment. It has longer rows, a third key, and a checksum of the keys.
	rangedFlag = 1 << 31
	// summaryOnlyFlag is set there for a checkpoint whose payments this validator has not seen.
	summaryOnlyFlag = 1 << 30
)

// keyKind selects one of the lookups.
type keyKind int

const (
	keyKindID keyKind = iota
	keyKindCoin
	keyKindRequest
	keyKindCount
)

// rowFieldOffsets locates the field of a row that each lookup matches. Its first keySize bytes are the key.
var rowFieldOffsets = [keyKindCount]int{0, len(payment.ID{}), requestOffset}

// getRowField returns nil if row is nil.
func getRowField(row []byte, kind keyKind) []byte {
	if row == nil {
		return nil
	}
	fieldSizes := [keyKindCount]int{len(payment.ID{}), coinDigestSize, len(payment.RequestID{})}
	return row[rowFieldOffsets[kind]:][:fieldSizes[kind]]
}

func appendCoin(buffer []byte, coin payment.Coin) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, coin.Payer[:]...), coin.Sequence)
}

func computeCoinDigest(coin payment.Coin) [coinDigestSize]byte {
	var storage [coinSize]byte
	digest := sha256.Sum256(appendCoin(storage[:0], coin))
	return [coinDigestSize]byte(digest[:])
}

// appendChecksum appends the checksum of buffer[start:], which binds those bytes to checkpoint number.
func appendChecksum(buffer []byte, start int, number uint64) []byte {
	return binary.LittleEndian.AppendUint32(buffer, segment.ComputeChecksum(uint32(number), buffer[start:]))
}

// verifyChecksum is the inverse of appendChecksum.
func verifyChecksum(part []byte, number uint64) ([]byte, error) {
	end := len(part) - checksumSize
	if end < 0 || binary.LittleEndian.Uint32(part[end:]) != segment.ComputeChecksum(uint32(number), part[:end]) {
		return nil, fmt.Errorf("history of checkpoint %d has a checksum mismatch: %w", number, disk.ErrDamaged)
	}
	return part[:end], nil
}

// layout is the content of the prefix.
type layout struct {
	paymentCount, summarySize int
	isRanged, isSummaryOnly   bool
}

func (l layout) countKeyKinds() int {
	if l.isRanged {
		return int(keyKindCount)
	}
	return int(keyKindRequest)
}

func (l layout) getRowSize() int {
	if l.isRanged {
		return rangedRowSize
	}
	return rowSize
}

// getKeysSize includes the checksum of the keys, if they have one.
func (l layout) getKeysSize() int {
	size := l.paymentCount * l.countKeyKinds() * keySize
	if l.isRanged {
		size += checksumSize
	}
	return size
}

func (l layout) getRowOffset(index int) int {
	return prefixSize + l.getKeysSize() + index*l.getRowSize()
}

func decodeLayout(prefix []byte, number uint64) (layout, error) {
	fields, err := verifyChecksum(prefix, number)
	if err != nil {
		return layout{}, err
	}
	summarySize := binary.LittleEndian.Uint32(fields[4:])
	return layout{
		paymentCount: int(binary.LittleEndian.Uint32(fields)), summarySize: int(summarySize &^ (rangedFlag | summaryOnlyFlag)),
		isRanged: summarySize&rangedFlag != 0, isSummaryOnly: summarySize&summaryOnlyFlag != 0,
	}, nil
}

// Summary holds the encoded header of a snapshot and the encoded certificate with the same number.
type Summary struct{ Header, Certificate []byte }

func decodeSummary(encoded []byte, number uint64) (Summary, error) {
	fields, err := verifyChecksum(encoded, number)
	if err != nil {
		return Summary{}, err
	}
	reader := wire.NewReader(fields)
	summary := Summary{Header: reader.ReadBytes(), Certificate: reader.ReadBytes()}
	return summary, reader.Finish()
}

func (l layout) appendPrefix(buffer []byte, number uint64) []byte {
	summarySize := uint32(l.summarySize)
	if l.isRanged {
		summarySize |= rangedFlag
	}
	if l.isSummaryOnly {
		summarySize |= summaryOnlyFlag
	}
	return appendChecksum(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(l.paymentCount)), summarySize), 0, number)
}

// encodeEntry returns the entry, which reuses buffer if that is large enough, and its layout.
func encodeEntry(buffer []byte, number uint64, summary Summary, applied []*lane.Payment) (entry []byte, sizes layout) {
	encodedSummary := appendChecksum(wire.AppendBytes(wire.AppendBytes(nil, summary.Header), summary.Certificate), 0, number)
	sizes = layout{paymentCount: len(applied), summarySize: len(encodedSummary), isRanged: slices.ContainsFunc(applied, (*lane.Payment).IsRanged)}
	rowsEnd, kindCount, rowSize := sizes.getRowOffset(len(applied)), sizes.countKeyKinds(), sizes.getRowSize()
	entry = sizes.appendPrefix(slices.Grow(buffer[:0], rowsEnd+sizes.summarySize), number)
	rows := entry[sizes.getRowOffset(0):rowsEnd]
	clear(rows)
	fillRows(rows, rowSize, applied)
	for row := range slices.Chunk(rows, rowSize) {
		appendChecksum(row[:rowSize-checksumSize], 0, number)
		for _, offset := range rowFieldOffsets[:kindCount] {
			entry = binary.LittleEndian.AppendUint32(entry, binary.LittleEndian.Uint32(row[offset:]))
		}
	}
	if sizes.isRanged {
		entry = appendChecksum(entry, prefixSize, number)
	}
	return append(entry[:rowsEnd], encodedSummary...), sizes
}

// fillRows writes all of each zeroed row but its checksum.
func fillRows(rows []byte, rowSize int, applied []*lane.Payment) {
	hasher := sha256batch.New(coinSize)
	for block := range lane.PrefetchBlocks(applied) {
		for group := range slices.Chunk(block, sha256batch.LaneCount) {
			for index, spend := range group {
				coin := (*[coinSize]byte)(hasher.GetMessage(index))
				*(*payment.Address)(coin[:]), *(*payment.ID)(rows[index*rowSize:]) = spend.Payer, spend.ID
				binary.BigEndian.PutUint64(coin[len(spend.Payer):], spend.Sequence)
				if spend.IsRanged() {
					fillRequestFields(rows[index*rowSize:], spend)
				}
			}
			for _, digest := range hasher.ComputeDigests(len(group)) {
				*(*[coinDigestSize]byte)(rows[len(payment.ID{}):]) = [coinDigestSize]byte(digest[:])
				rows = rows[rowSize:]
			}
		}
	}
}
