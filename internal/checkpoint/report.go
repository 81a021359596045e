// Package checkpoint forms one checkpoint: it signs and collects reports (R7), builds and recounts
// proposals (R8), drives package agreement (R9), and derives the checkpoint's time (R11) and schedule (R12).
//
// A Coordinator handles one epoch. docs/formats/checkpoint.md has the byte formats.
package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const reportDomain = "voltra/report/1"

// Level is what a report states about an entry.
type Level uint8

// Levels, in ascending order. A lock is also a vote.
const (
	LevelNone Level = iota
	LevelVote
	LevelLock
	levelCount
)

// Exception is an entry whose level differs from that of its batch.
type Exception struct {
	Index int
	Level Level
}

// BatchReport gives Level to every entry of a batch except those in Exceptions, which ascend by Index.
// Level also counts for the batch itself, so an empty batch shows that its batcher is active.
type BatchReport struct {
	Level      Level
	Exceptions []Exception
}

// LaneReport covers the first len(Batches) batches of the reporter's chain of one lane.
type LaneReport struct {
	ChainHash protocol.Hash // of the last batch
	Batches   []BatchReport
}

// Report holds a validator's frozen votes and locks of one epoch, by lane (R7).
type Report struct {
	// ClockMillis counts for the checkpoint's time, and SteadyClockMillis for its time floor (R11).
	ClockMillis, SteadyClockMillis uint64
	// CanLackVotes means that the reporter was vouched for, so an absent vote shows nothing (R15).
	CanLackVotes bool
	// CanBeImage means that the reporter has recovery.Permissions.CanBeImage (R15). It exists from wire.Version10 on.
	CanBeImage bool
	Lanes      []LaneReport
}

// SignedReport is an immutable report in its encoded form, with one section per lane.
type SignedReport struct {
	Signer      protocol.ValidatorIndex
	ClockMillis uint64
	// SteadyClockMillis is 0 in a report from a log record of version 1, whose signature omits the field.
	SteadyClockMillis uint64
	CanLackVotes      bool
	CanBeImage        bool
	Sections          []*Section
	Signature         payment.Signature
}

// SignReport encodes and signs report as validator signer. Lanes that report omits are empty.
func SignReport(members *membership.Configuration, keyring protocol.Keyring, signer protocol.ValidatorIndex, epoch uint64, report Report) *SignedReport {
	signed := &SignedReport{Signer: signer, ClockMillis: report.ClockMillis, SteadyClockMillis: report.SteadyClockMillis, CanLackVotes: report.CanLackVotes, Sections: make([]*Section, members.LaneCount)}
	signed.CanBeImage = report.CanBeImage && members.ProtocolVersion >= wire.Version10
	for laneIndex := range signed.Sections {
		var laneReport LaneReport
		if laneIndex < len(report.Lanes) {
			laneReport = report.Lanes[laneIndex]
		}
		signed.Sections[laneIndex] = encodeSection(laneReport)
	}
	signed.Signature = keyring.Sign(signed.getSignedDigest(members.NetworkID, epoch).Digest)
	return signed
}

// canBeImageBit of the steady field is above twice any clock before the year 6400.
const canBeImageBit = 1 << 48

func (r *SignedReport) encodeSteadyField() uint64 {
	field := r.SteadyClockMillis << 1
	if r.CanLackVotes {
		field |= 1
	}
	if r.CanBeImage {
		field |= canBeImageBit
	}
	return field
}

func (r *SignedReport) decodeSteadyField(members *membership.Configuration, field uint64) {
	if members.ProtocolVersion >= wire.Version10 {
		r.CanBeImage, field = field&canBeImageBit != 0, field&^canBeImageBit
	}
	r.SteadyClockMillis, r.CanLackVotes = field>>1, field&1 != 0
}

func (r *SignedReport) getSignedDigest(network payment.NetworkID, epoch uint64) protocol.SignedDigest {
	var storage [24 + 8*sha256.Size]byte
	fields := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(storage[:0], epoch), r.ClockMillis)
	if field := r.encodeSteadyField(); field != 0 {
		fields = binary.BigEndian.AppendUint64(fields, field)
	}
	for _, section := range r.Sections {
		fields = append(fields, section.hash[:]...)
	}
	fieldsHash := sha256.Sum256(fields)
	return protocol.SignedDigest{Signer: r.Signer, Digest: protocol.ComputeDigest(reportDomain, network, fieldsHash[:]), Signature: r.Signature}
}

// appendTo appends every field except Signer, which is the sender of the message or the owner of the log.
func (r *SignedReport) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, r.encodeSteadyField())
	buffer = append(wire.AppendUvarint(buffer, r.ClockMillis), r.Signature[:]...)
	for _, section := range r.Sections {
		buffer = wire.AppendBytes(buffer, section.encoded)
	}
	return buffer
}

func readSignedReport(members *membership.Configuration, reader *wire.Reader, signer protocol.ValidatorIndex) *SignedReport {
	steadyField := reader.ReadUvarint()
	report := readVersion1Report(members, reader, signer)
	report.decodeSteadyField(members, steadyField)
	return report
}

// readVersion1Report reads the fields that follow SteadyClockMillis.
func readVersion1Report(members *membership.Configuration, reader *wire.Reader, signer protocol.ValidatorIndex) *SignedReport {
	report := &SignedReport{Signer: signer, ClockMillis: reader.ReadUvarint(), Sections: make([]*Section, members.LaneCount)}
	reader.ReadInto(report.Signature[:])
	for laneIndex := range report.Sections {
		report.Sections[laneIndex] = readSection(members, reader)
	}
	return report
}

// getMaxReportSize returns the largest size in bytes of a report within the limits of members.
func getMaxReportSize(members *membership.Configuration) int {
	return 80 + members.LaneCount*(48+members.MaxEpochBatches*(4+getDenseSize(members.MaxBatchPayments)))
}
