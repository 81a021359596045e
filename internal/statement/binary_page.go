package statement

import (
	"encoding/binary"
	"math"

	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// MaxBinaryPageSize is the largest number of entries in the binary form of a Page.
	MaxBinaryPageSize = 4000
	maxPathLength     = 32
	// typicalEntrySize is the encoded size of an entry of a busy account.
	typicalEntrySize = 384
)

// EncodeBinary returns the binary form of a page with proofs. Each path omits the upper nodes that it shares with the previous one.
func (p *Page) EncodeBinary() []byte {
	buffer := make([]byte, 0, typicalEntrySize*len(p.Payments))
	buffer = wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(buffer, p.FirstCheckpoint), p.LastCheckpoint), []byte(p.NextCursor))
	buffer = wire.AppendUvarint(buffer, len(p.Checkpoints))
	for _, certified := range p.Checkpoints {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, certified.Header), certified.Certificate)
	}
	buffer = wire.AppendUvarint(buffer, len(p.Payments))
	var previousPath []payment.Hash
	for index := range p.Payments {
		entry := &p.Payments[index]
		path, sharedCount := entry.Proof.Path, 0
		for sharedCount < min(len(path), len(previousPath)) && path[len(path)-1-sharedCount] == previousPath[len(previousPath)-1-sharedCount] {
			sharedCount++
		}
		fields, _ := entry.GetFields() // Invalid fields fail the receiver's verification.
		var storage [payment.MaxEncodedSize]byte
		buffer = append(wire.AppendBytes(buffer, fields.AppendEncoded(storage[:0])), entry.PaymentID[:]...)
		for _, field := range [...]uint64{entry.Checkpoint, uint64(entry.Time.UnixMilli()), uint64(entry.Proof.LeafIndex), uint64(len(path)), uint64(sharedCount)} {
			buffer = binary.AppendUvarint(buffer, field)
		}
		for height := range len(path) - sharedCount {
			buffer = append(buffer, path[height][:]...)
		}
		previousPath = path
	}
	return buffer
}

// DecodeBinaryPage is the inverse of Page.EncodeBinary.
func DecodeBinaryPage(encoded []byte) (*Page, error) {
	reader := wire.NewReader(encoded)
	page := &Page{Range: Range{FirstCheckpoint: reader.ReadUvarint(), LastCheckpoint: reader.ReadUvarint()}, NextCursor: string(reader.ReadBytes())}
	for range reader.ReadInt(MaxBinaryPageSize) {
		page.Checkpoints = append(page.Checkpoints, CertifiedHeader{Header: reader.ReadBytes(), Certificate: reader.ReadBytes()})
	}
	page.Payments = make([]Entry, reader.ReadInt(MaxBinaryPageSize))
	var previousPath []payment.Hash
	for index := range page.Payments {
		fields, rest, err := payment.DecodePayment(reader.ReadBytes())
		if err != nil || len(rest) > 0 {
			return nil, newVerificationError("entry %d of a page is malformed", index)
		}
		var id payment.ID
		reader.ReadInto(id[:])
		entry := NewEntry(id, reader.ReadUvarint(), &fields)
		entry.Time = convertMillis(reader.ReadUvarint())
		entry.Proof = &EntryProof{LeafIndex: uint32(reader.ReadInt(min(math.MaxUint32, math.MaxInt))), Path: make([]payment.Hash, reader.ReadInt(maxPathLength))}
		path := entry.Proof.Path
		sharedCount := reader.ReadInt(min(len(path), len(previousPath)))
		for height := range len(path) - sharedCount {
			reader.ReadInto(path[height][:])
		}
		copy(path[len(path)-sharedCount:], previousPath[len(previousPath)-sharedCount:])
		page.Payments[index], previousPath = entry, path
	}
	if err := reader.Finish(); err != nil {
		return nil, newVerificationError("a page: %w", err)
	}
	return page, nil
}
