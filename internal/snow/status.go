package snow

import (
	"encoding/binary"
	"math"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
)

// A status is its kind, three uvarints (the applied checkpoint, the result of encodeProgress,
// 16 times the view of the next checkpoint plus 8 if IsInterim plus 4 if ObservesOutage plus 2 if IsRefresh plus 1 if IsConfirmed), the clock (4 bytes),
// RepeatMillis (1 byte), ProcessorDelay and LinkDelay (1 byte each), the salt (12 bytes), and then one section for each lane that it covers:
//
//	byte      the lane, plus 0x80 for the open epoch, plus 0x40 if the chain hash is omitted
//	uvarints  0 and the zigzag-encoded LockCorrection, unless that is 0
//	uvarint   the chain length, at least 1
//	12 bytes  the salted chain hash at that length, unless it is omitted
//	bytes     the claims, as claims.go describes
//
// receivedMarker can follow, and then the first byte and the length of each ReceivedChain.
const (
	openEpochFlag = 0x80
	omitsHashFlag = 0x40
	// receivedMarker starts no valid section.
	receivedMarker = "\x00\x00\x00"
)

// StatusHeader is the part of a status that is not about entries.
type StatusHeader struct {
	Applied            uint64 // the live epochs are Applied+1 and Applied+2
	HighestCertificate uint64
	// LockRank is 1 plus the view of the sender's lock for checkpoint Applied+1, or 0. A later certificate replaces it.
	LockRank uint32
	View     uint32
	// IsConfirmed means that other validators have recently confirmed Applied (R13).
	IsConfirmed bool
	// ObservesOutage is the result of peerhealth.Detector.ObservesOutage.
	ObservesOutage bool
	// IsRefresh means that the status covers every lane.
	IsRefresh bool
	// IsInterim means that the status follows a StepBetweenRounds.
	IsInterim bool
	// ClockMillis advances with the sender's time. Only its differences have a meaning.
	ClockMillis uint32
	// RepeatMillis is the time before ClockMillis for which the status repeats every new lock.
	RepeatMillis uint8
	// ProcessorDelay and LinkDelay are the sender's queue delays, for admission. Each is rounded down to at most 255 times queueDelayUnit.
	ProcessorDelay, LinkDelay time.Duration
	// Salt must be new and unpredictable in each status (R3).
	Salt Salt
}

const queueDelayUnit = 10 * time.Millisecond

func encodeQueueDelay(delay time.Duration) uint8 {
	return uint8(min(delay/queueDelayUnit, math.MaxUint8))
}

// encodeProgress returns twice the lead of HighestCertificate less 1 if it has a lead, and otherwise twice LockRank.
func (h *StatusHeader) encodeProgress() uint64 {
	if lead := h.HighestCertificate - h.Applied; lead > 0 {
		return 2*lead - 1
	}
	return 2 * uint64(h.LockRank)
}

// LaneStatus is one section of a status.
type LaneStatus struct {
	Epoch     uint64
	Lane      int
	ChainHash SaltedHash
	// OmitsHash leaves the claims bound by the sender's earlier chain hashes only.
	OmitsHash bool
	Claims    []Claim // one for each batch of the chain
	// LockCorrection is the chain length up to the sender's last locked entry, less that up to the last of Claims
	// with the lock confidence. They differ because of omitted claims, exceptions and empty batches.
	LockCorrection int
}

// ReceivedChain says that the sender has received a chain of Length batches, whose last ones wait for their verification.
// It is no claim, and affects only the time of a first vote.
type ReceivedChain struct {
	Epoch        uint64
	Lane, Length int
}

// Status is a validator's answer to every lease.
type Status struct {
	StatusHeader
	Lanes    []LaneStatus
	Received []ReceivedChain
}

// Encode returns the status as a message.
func (s *Status) Encode() []byte { return s.appendTo(make([]byte, 0, 32+64*len(s.Lanes))) }

func (s *Status) appendTo(message []byte) []byte {
	flaggedView := uint64(s.View) << 4
	if s.IsInterim {
		flaggedView += 8
	}
	if s.ObservesOutage {
		flaggedView += 4
	}
	if s.IsRefresh {
		flaggedView += 2
	}
	if s.IsConfirmed {
		flaggedView++
	}
	message = append(message, wire.NewMessage(wire.KindStatus, s.Applied, s.encodeProgress(), flaggedView)...)
	message = append(append(binary.BigEndian.AppendUint32(message, s.ClockMillis), s.RepeatMillis, encodeQueueDelay(s.ProcessorDelay), encodeQueueDelay(s.LinkDelay)), s.Salt[:]...)
	claims := make([]byte, 0, 256)
	for index := range s.Lanes {
		section := &s.Lanes[index]
		tag, chainHash := encodeLane(s.Applied, section.Epoch, section.Lane), section.ChainHash[:]
		if section.OmitsHash {
			tag, chainHash = tag|omitsHashFlag, nil
		}
		if message = append(message, tag); section.LockCorrection != 0 {
			message = binary.AppendVarint(append(message, 0), int64(section.LockCorrection))
		}
		message = append(wire.AppendUvarint(message, len(section.Claims)), chainHash...)
		claims = encodeClaims(claims, section.Claims)
		message = wire.AppendBytes(message, claims)
	}
	if len(s.Received) > 0 {
		message = append(message, receivedMarker...)
	}
	for _, received := range s.Received {
		message = wire.AppendUvarint(append(message, encodeLane(s.Applied, received.Epoch, received.Lane)), received.Length)
	}
	return message
}

func encodeLane(applied, epoch uint64, laneIndex int) byte {
	return byte(laneIndex) | byte(epoch-applied-1)*openEpochFlag
}

func decodeLane(applied uint64, tag byte) (epoch uint64, laneIndex int) {
	return applied + 1 + uint64(tag/openEpochFlag), int(tag % omitsHashFlag)
}

// hasSection reports whether a section follows. If receivedMarker follows instead, it reads that.
func hasSection(reader *wire.Reader) bool {
	if ahead := *reader; ahead.CountRemaining() > len(receivedMarker) && string(ahead.ReadFixed(len(receivedMarker))) == receivedMarker {
		*reader = ahead
		return false
	}
	return reader.CountRemaining() > 0
}

func readReceivedChain(reader *wire.Reader, applied uint64) (received ReceivedChain) {
	received.Epoch, received.Lane = decodeLane(applied, reader.ReadUint8())
	received.Length = reader.ReadInt(lane.MaxHeight)
	return received
}

// section is a LaneStatus whose claims are not decoded yet.
type section struct {
	epoch     uint64
	lane      int
	length    int
	chainHash []byte // nil if it is omitted
	salt      Salt   // of the status
	claims    []byte

	lockCorrection int
}

func readStatusHeader(reader *wire.Reader) StatusHeader {
	const maxNumber = 1 << 60
	applied := uint64(reader.ReadInt(maxNumber))
	progress, flaggedView := uint64(reader.ReadInt(maxNumber)), reader.ReadUvarint()
	lead, lockRank := uint64(0), uint32(progress/2)
	if progress%2 == 1 {
		lead, lockRank = progress/2+1, 0
	}
	var clock [4]byte
	var salt Salt
	reader.ReadInto(clock[:])
	repeatMillis, processorUnits, linkUnits := reader.ReadUint8(), reader.ReadUint8(), reader.ReadUint8()
	reader.ReadInto(salt[:])
	return StatusHeader{
		Applied: applied, HighestCertificate: applied + lead, LockRank: lockRank, View: uint32(flaggedView >> 4), IsInterim: flaggedView&8 != 0, ObservesOutage: flaggedView&4 != 0,
		IsConfirmed: flaggedView&1 != 0, IsRefresh: flaggedView&2 != 0, ClockMillis: binary.BigEndian.Uint32(clock[:]), RepeatMillis: repeatMillis, Salt: salt,
		ProcessorDelay: time.Duration(processorUnits) * queueDelayUnit, LinkDelay: time.Duration(linkUnits) * queueDelayUnit,
	}
}

func (s *section) read(reader *wire.Reader, applied uint64) {
	tag := reader.ReadUint8()
	s.epoch, s.lane = decodeLane(applied, tag)
	s.chainHash = nil
	if s.length, s.lockCorrection = reader.ReadInt(lane.MaxHeight), 0; s.length == 0 {
		zigzag := reader.ReadInt(2 * lane.MaxHeight)
		if s.lockCorrection, s.length = zigzag>>1^-(zigzag&1), reader.ReadInt(lane.MaxHeight); zigzag == 0 || s.length == 0 {
			reader.Fail()
		}
	}
	if tag&omitsHashFlag == 0 {
		s.chainHash = reader.ReadFixed(ChainHashSize)
	}
	s.claims = reader.ReadBytes()
}

// DecodeStatus is the inverse of Status.Encode. The Voter counts statuses without it, to avoid allocation.
func DecodeStatus(message []byte) (*Status, error) {
	reader := wire.NewReader(message)
	if wire.Kind(reader.ReadUint8()) != wire.KindStatus {
		return nil, wire.ErrMalformed
	}
	status := &Status{StatusHeader: readStatusHeader(&reader)}
	for hasSection(&reader) {
		var parsed section
		if parsed.read(&reader, status.Applied); reader.HasFailed() || len(status.Lanes) == 2*lane.MaxLaneCount {
			return nil, wire.ErrMalformed
		}
		decoded := LaneStatus{Epoch: parsed.epoch, Lane: parsed.lane, OmitsHash: parsed.chainHash == nil, LockCorrection: parsed.lockCorrection}
		copy(decoded.ChainHash[:], parsed.chainHash)
		var isValid bool
		if decoded.Claims, isValid = decodeClaims(parsed.claims, parsed.length); !isValid {
			return nil, wire.ErrMalformed
		}
		status.Lanes = append(status.Lanes, decoded)
	}
	for reader.CountRemaining() > 0 && len(status.Received) < 2*lane.MaxLaneCount {
		status.Received = append(status.Received, readReceivedChain(&reader, status.Applied))
	}
	return status, reader.Finish()
}
