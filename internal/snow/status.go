package snow

import (
	"encoding/binary"
	"math/bits"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
)

// A status is its kind, three uvarints (the applied checkpoint, the highest certificate minus that,
// four times the view of the next checkpoint plus 2 if IsRefresh plus 1 if IsConfirmed), the clock (4 bytes), and then one section for each lane that it covers:
//
//	byte      the lane, plus 0x80 for the open epoch, plus 0x40 if the chain hash is omitted
//	uvarint   the chain length, at least 1
//	24 bytes  a prefix of the chain hash at that length, unless it is omitted
//	bytes     runs, from height 0; a missing tail has no claim
//
// A run is one byte: a batch count in the high 4 bits, and the confidence plus 1 in the low 4. Count 0
// is one batch with exceptions, which follow as uvarint(size*2 + isBitmap) and size bytes. A list has
// uvarint(gap*16 + confidence+1) for each exception. A bitmap has a set bit for each entry without a claim.
const (
	// ChainHashSize keeps a chain hash collision resistant to 2^96 operations (R3).
	ChainHashSize = 24
	openEpochFlag = 0x80
	omitsHashFlag = 0x40
	maxRunLength  = 15
)

// StatusHeader is the part of a status that is not about entries.
type StatusHeader struct {
	Applied            uint64 // the live epochs are Applied+1 and Applied+2
	HighestCertificate uint64
	View               uint32
	// IsConfirmed means that other validators have recently confirmed Applied (R13).
	IsConfirmed bool
	// IsRefresh means that the status covers every lane.
	IsRefresh bool
	// ClockMillis advances with the sender's time. Only its differences have a meaning.
	ClockMillis uint32
}

// Exception is the confidence in one entry where it differs from that of the batch.
type Exception struct {
	Index      int
	Confidence Confidence
}

// Claim is a validator's confidence in every entry of one batch.
type Claim struct {
	Confidence Confidence
	Exceptions []Exception // ascending Index
	// IsBitmap makes the encoding shrink every exception to None.
	IsBitmap bool
}

// LaneStatus is one section of a status.
type LaneStatus struct {
	Epoch     uint64
	Lane      int
	ChainHash [ChainHashSize]byte
	// OmitsHash leaves the claims bound by the sender's earlier chain hashes only.
	OmitsHash bool
	Claims    []Claim // one for each batch of the chain
}

// Status is a validator's answer to every lease.
type Status struct {
	StatusHeader
	Lanes []LaneStatus
}

// Encode returns the status as a message.
func (s *Status) Encode() []byte {
	flaggedView := uint64(s.View) << 2
	if s.IsRefresh {
		flaggedView += 2
	}
	if s.IsConfirmed {
		flaggedView++
	}
	message := append(make([]byte, 0, 32+64*len(s.Lanes)), wire.NewMessage(wire.KindStatus, s.Applied, s.HighestCertificate-s.Applied, flaggedView)...)
	message = binary.BigEndian.AppendUint32(message, s.ClockMillis)
	var runs []byte
	for index := range s.Lanes {
		section := &s.Lanes[index]
		tag, chainHash := byte(section.Lane)|byte(section.Epoch-s.Applied-1)*openEpochFlag, section.ChainHash[:]
		if section.OmitsHash {
			tag, chainHash = tag|omitsHashFlag, nil
		}
		message = append(wire.AppendUvarint(append(message, tag), len(section.Claims)), chainHash...)
		runs = appendRuns(runs[:0], section.Claims)
		message = wire.AppendBytes(message, runs)
	}
	return message
}

func appendRuns(buffer []byte, claims []Claim) []byte {
	for height := 0; height < len(claims); {
		first := &claims[height]
		if len(first.Exceptions) > 0 {
			buffer = first.appendExceptions(append(buffer, byte(first.Confidence+1)))
			height++
			continue
		}
		length := 1
		for length < maxRunLength && height+length < len(claims) &&
			claims[height+length].Confidence == first.Confidence && len(claims[height+length].Exceptions) == 0 {
			length++
		}
		buffer = append(buffer, byte(length<<4)|byte(first.Confidence+1))
		height += length
	}
	return buffer
}

func (c *Claim) getBitmapSize() int { return c.Exceptions[len(c.Exceptions)-1].Index/8 + 1 }

func (c *Claim) getListSize() int {
	size, next := 0, 0
	for _, exception := range c.Exceptions {
		size += (bits.Len(uint((exception.Index-next)<<4|1)) + 6) / 7
		next = exception.Index + 1
	}
	return size
}

func (c *Claim) appendExceptions(buffer []byte) []byte {
	if c.IsBitmap {
		size := c.getBitmapSize()
		buffer = append(wire.AppendUvarint(buffer, size<<1|1), make([]byte, size)...)
		for _, exception := range c.Exceptions {
			buffer[len(buffer)-size+exception.Index/8] |= 1 << (exception.Index % 8)
		}
		return buffer
	}
	buffer = wire.AppendUvarint(buffer, c.getListSize()<<1)
	next := 0
	for _, exception := range c.Exceptions {
		buffer = wire.AppendUvarint(buffer, (exception.Index-next)<<4|int(exception.Confidence+1))
		next = exception.Index + 1
	}
	return buffer
}

// section is a LaneStatus whose runs are not decoded yet.
type section struct {
	epoch     uint64
	lane      int
	length    int
	chainHash []byte // nil if it is omitted
	runs      []byte
}

// run is a confidence in batchCount consecutive batches. Only a run of one batch has exceptions.
type run struct {
	batchCount int
	confidence Confidence
	exceptions []byte
	isBitmap   bool
	// limit is the highest confidence for which the run and its exceptions count. It is not part of the encoding.
	limit Confidence
}

func readStatusHeader(reader *wire.Reader) StatusHeader {
	const maxNumber = 1 << 60
	applied := uint64(reader.ReadInt(maxNumber))
	lead, flaggedView := uint64(reader.ReadInt(maxNumber)), reader.ReadUvarint()
	var clock [4]byte
	reader.ReadInto(clock[:])
	return StatusHeader{
		Applied: applied, HighestCertificate: applied + lead, View: uint32(flaggedView >> 2),
		IsConfirmed: flaggedView&1 != 0, IsRefresh: flaggedView&2 != 0, ClockMillis: binary.BigEndian.Uint32(clock[:]),
	}
}

func (s *section) read(reader *wire.Reader, applied uint64) {
	tag := reader.ReadUint8()
	s.epoch, s.lane, s.chainHash = applied+1+uint64(tag/openEpochFlag), int(tag%omitsHashFlag), nil
	if s.length = reader.ReadInt(lane.MaxHeight); s.length == 0 {
		reader.Fail()
	}
	if tag&omitsHashFlag == 0 {
		s.chainHash = reader.ReadFixed(ChainHashSize)
	}
	s.runs = reader.ReadBytes()
}

func (r *run) read(reader *wire.Reader) {
	tag := reader.ReadUint8()
	r.batchCount, r.confidence, r.exceptions, r.isBitmap = int(tag>>4), Confidence(tag&15)-1, nil, false
	if r.batchCount == 0 {
		size := reader.ReadInt(8 * lane.MaxPaymentCount)
		r.batchCount, r.exceptions, r.isBitmap = 1, reader.ReadFixed(size>>1), size&1 == 1
	}
}

// decodeExceptions appends the exceptions of the run. It returns false if one is malformed
// or has an index of paymentCount or more.
func (r *run) decodeExceptions(exceptions []Exception, paymentCount int) ([]Exception, bool) {
	if r.isBitmap {
		for offset, octet := range r.exceptions {
			for ; octet != 0; octet &= octet - 1 {
				index := 8*offset + bits.TrailingZeros8(octet)
				if index >= paymentCount {
					return exceptions, false
				}
				exceptions = append(exceptions, Exception{Index: index, Confidence: None})
			}
		}
		return exceptions, true
	}
	reader := wire.NewReader(r.exceptions)
	for next := 0; reader.CountRemaining() > 0; {
		value := reader.ReadInt(lane.MaxPaymentCount << 4)
		index := next + value>>4
		if reader.HasFailed() || index >= paymentCount {
			return exceptions, false
		}
		exceptions = append(exceptions, Exception{Index: index, Confidence: Confidence(value&15) - 1})
		next = index + 1
	}
	return exceptions, true
}

// DecodeStatus is the inverse of Status.Encode. The Voter counts statuses without it, to avoid allocation.
func DecodeStatus(message []byte) (*Status, error) {
	reader := wire.NewReader(message)
	if wire.Kind(reader.ReadUint8()) != wire.KindStatus {
		return nil, wire.ErrMalformed
	}
	status := &Status{StatusHeader: readStatusHeader(&reader)}
	for reader.CountRemaining() > 0 {
		var parsed section
		if parsed.read(&reader, status.Applied); reader.HasFailed() || len(status.Lanes) == 2*lane.MaxLaneCount {
			return nil, wire.ErrMalformed
		}
		decoded := LaneStatus{Epoch: parsed.epoch, Lane: parsed.lane, OmitsHash: parsed.chainHash == nil}
		copy(decoded.ChainHash[:], parsed.chainHash)
		for runs := wire.NewReader(parsed.runs); runs.CountRemaining() > 0; {
			var next run
			next.read(&runs)
			exceptions, isValid := next.decodeExceptions(nil, lane.MaxPaymentCount)
			if !isValid || runs.HasFailed() || len(decoded.Claims)+next.batchCount > parsed.length {
				return nil, wire.ErrMalformed
			}
			for range next.batchCount {
				decoded.Claims = append(decoded.Claims, Claim{Confidence: next.confidence, Exceptions: exceptions, IsBitmap: next.isBitmap})
			}
		}
		for len(decoded.Claims) < parsed.length {
			decoded.Claims = append(decoded.Claims, Claim{Confidence: None})
		}
		status.Lanes = append(status.Lanes, decoded)
	}
	return status, reader.Finish()
}
