package checkpoint

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// The version of a proposal is baseVersion, plus accusingFlag if it ends with an
	// invalid batch, plus aggregatedFlag if its reports' signatures are half-aggregated, plus balancingFlag for BalancesLanes.
	// It has provisionalFlag if its table ends with provisional entries, lockFlag for RequiresLocks, and closingFlag for ClosesLanes.
	// It has upgradeFlag for UpgradesHeader.
	baseVersion, accusingFlag, aggregatedFlag, balancingFlag, provisionalFlag, lockFlag, closingFlag, upgradeFlag = 1, 1, 2, 4, 8, 16, 32, 64

	maxVersion = baseVersion + accusingFlag + aggregatedFlag + balancingFlag + provisionalFlag + lockFlag + closingFlag + upgradeFlag

	maxHeaderCount   = 1 << 20
	maxHeaderSize    = 1 + 3 + 32 + 3 // lane, parent distance, body hash, payment count
	maxForkProofSize = 2 * (10 + 1 + 3 + 64 + 3 + 64)
)

// ForkProof is two signed headers of one epoch, lane and height with different hashes.
type ForkProof = [2]lane.SignedHeader

// Draft is the content of a proposal, valid or not.
type Draft struct {
	Epoch        uint64
	PreviousRoot protocol.Hash   // the root of snapshot Epoch-1 (R12)
	Reports      []*SignedReport // ascending by signer
	Headers      []ChainHeader   // of every reported chain, each once, after its parent
	ForkProofs   []ForkProof
	InvalidBatch *lane.Sealed // or nil
	// Response is nil unless the signatures of Reports are half-aggregated.
	Response *protocol.Response
	// BalancesLanes makes the checkpoint replace the batchers of unbalanced lanes (R12).
	BalancesLanes bool
	// ClosesLanes makes the checkpoint also ban a batcher that no validator can replace. Its lane then stays empty (R12).
	ClosesLanes bool
	// UpgradesHeader gives the snapshot a header of version 2, with a time floor. Only such a proposal holds the reports' steady clocks (R11).
	UpgradesHeader bool
	// RequiresLocks excludes the entries on which no report has a lock, whatever their votes (R8).
	RequiresLocks bool
	provisional   map[int]entryBitmap // by index in Headers (R15)
	// Operations holds encoded governance operations, valid or not. Only a proposal with UpgradesHeader has any.
	Operations [][]byte
}

// AggregateSignatures sets Response. Reports must have their whole signatures.
func (d *Draft) AggregateSignatures(network payment.NetworkID, keyring protocol.Keyring) {
	d.Response = keyring.Aggregate(d.listSignatures(network))
}

func (d *Draft) listSignatures(network payment.NetworkID) []protocol.SignedDigest {
	signatures := make([]protocol.SignedDigest, len(d.Reports))
	for index, report := range d.Reports {
		signatures[index] = report.getSignedDigest(network, d.Epoch)
	}
	return signatures
}

// The constructors fail only on invalid options. EncodeAll and DecodeAll start no goroutine.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(broadcast.MaxPayloadBytes))
		return decoder
	})
)

// getMaxProposalSize returns the largest size in bytes of a proposal, before and after compression.
// Its envelope fits one broadcast, because every later leader must publish a locked proposal again.
func getMaxProposalSize(members *membership.Configuration) int {
	perValidator := getMaxReportSize(members) + members.LaneCount*(3+members.MaxEpochBatches*maxHeaderSize)
	return min(broadcast.MaxPayloadBytes-getMaxEnvelopeOverhead(members), 1024+maxOperationsSize+getMaxForkProofCount(members)*maxForkProofSize+getMaxBatchSize(members)+getMaxProvisionalSize(members)+len(members.Validators)*perValidator)
}

// getMaxEnvelopeOverhead returns the most bytes that an Envelope adds to its proposal.
func getMaxEnvelopeOverhead(members *membership.Configuration) int {
	return 16 + 2*agreement.GetMaxCertificateSize(len(members.Validators))
}

// getMaxForkProofCount allows one proof per lane for each of the two live epochs.
func getMaxForkProofCount(members *membership.Configuration) int { return 2 * members.LaneCount }

// Encode returns the proposal. Identical sections are stored once, and zstd stores the others as differences.
func (d *Draft) Encode() []byte { return d.encodeWithTable(d.encodeTable()) }

// encodeWithBatchIfItFits sets InvalidBatch, which can be nil, unless the reports need its space.
func (d *Draft) encodeWithBatchIfItFits(members *membership.Configuration, invalidBatch *lane.Sealed) []byte {
	table := d.encodeTable()
	d.InvalidBatch = invalidBatch
	if encoded := d.encodeWithTable(table); len(encoded) <= getMaxProposalSize(members) {
		return encoded
	}
	d.InvalidBatch = nil
	return d.encodeWithTable(table)
}

// encodeTable returns the compressible part: headers, signers, clocks, sections and provisional entries.
func (d *Draft) encodeTable() []byte {
	table := wire.AppendUvarint(nil, len(d.Headers))
	headerIndexes := make(map[protocol.Hash]int, len(d.Headers))
	for index, header := range d.Headers {
		headerIndexes[header.Hash] = index
		parentDistance := 0
		if header.Height > 0 {
			parentDistance = index - headerIndexes[header.PreviousHash]
		}
		table = wire.AppendUvarint(wire.AppendUvarint(table, header.Lane), parentDistance)
		table = wire.AppendUvarint(append(table, header.BodyHash[:]...), header.PaymentCount)
	}
	table = wire.AppendUvarint(table, len(d.Reports))
	nextSigner := 0
	for _, report := range d.Reports {
		table, nextSigner = wire.AppendUvarint(table, int(report.Signer)-nextSigner), int(report.Signer)+1
	}
	for _, report := range d.Reports {
		table = wire.AppendUvarint(table, report.ClockMillis)
		if d.UpgradesHeader {
			table = wire.AppendUvarint(table, report.encodeSteadyField())
		}
	}
	// A section reference is 0 followed by the section at its first use, then 1 + its index in the lane.
	sections, indexes := deduplicateSections(d.Reports)
	var laneStart, nextIndex int32
	for position, index := range indexes {
		if position%len(d.Reports) == 0 {
			laneStart = nextIndex
		}
		if index < nextIndex {
			table = wire.AppendUvarint(table, 1+index-laneStart)
			continue
		}
		table = wire.AppendBytes(append(table, 0), sections[index].encoded)
		nextIndex++
	}
	return AppendOperations(d.appendProvisional(table), d.Operations)
}

func (d *Draft) encodeWithTable(table []byte) []byte {
	encoded := append(wire.AppendUvarint([]byte{baseVersion}, d.Epoch), d.PreviousRoot[:]...)
	encoded = wire.AppendBytes(wire.AppendUvarint(encoded, len(table)), getCompressor().EncodeAll(table, nil))
	encoded = appendForkProofs(encoded, d.ForkProofs)
	if d.BalancesLanes {
		encoded[0] += balancingFlag
	}
	if len(d.provisional) > 0 {
		encoded[0] += provisionalFlag
	}
	if d.ClosesLanes {
		encoded[0] += closingFlag
	}
	if d.UpgradesHeader {
		encoded[0] += upgradeFlag
	}
	if d.RequiresLocks {
		encoded[0] += lockFlag
	}
	if d.Response != nil {
		encoded[0] += aggregatedFlag
		encoded = append(encoded, d.Response[:]...)
	}
	for _, report := range d.Reports {
		encoded = agreement.AppendSignature(encoded, &report.Signature, d.Response)
	}
	if d.InvalidBatch != nil {
		encoded[0] += accusingFlag
		encoded = append(encoded, d.InvalidBatch.Encoded...)
	}
	return encoded
}

// DecodeDraft is the inverse of Draft.Encode. It checks the limits of members, but no signature and no count.
func DecodeDraft(members *membership.Configuration, encoded []byte) (*Draft, error) {
	maxSize := getMaxProposalSize(members)
	reader := wire.NewReader(encoded)
	version := reader.ReadUint8()
	if version < baseVersion || version > maxVersion || len(encoded) > maxSize {
		return nil, fmt.Errorf("proposal has version %d and %d bytes, expected version %d to %d and at most %d bytes",
			version, len(encoded), baseVersion, maxVersion, maxSize)
	}
	flags := version - baseVersion
	draft := &Draft{Epoch: reader.ReadUvarint(), UpgradesHeader: flags&upgradeFlag != 0}
	reader.ReadInto(draft.PreviousRoot[:])
	tableSize := reader.ReadInt(maxSize)
	table, err := getDecompressor().DecodeAll(reader.ReadBytes(), make([]byte, 0, tableSize))
	if err != nil || len(table) != tableSize {
		return nil, fmt.Errorf("decompress proposal table of %d bytes: %w", tableSize, wire.ErrMalformed)
	}
	tableReader := wire.NewReader(table)
	draft.Headers = readHeaders(members, &tableReader, draft.Epoch)
	draft.Reports = readReports(members, &tableReader, draft.UpgradesHeader)
	draft.ForkProofs = readForkProofs(&reader, getMaxForkProofCount(members))
	draft.BalancesLanes, draft.RequiresLocks, draft.ClosesLanes = flags&balancingFlag != 0, flags&lockFlag != 0, flags&closingFlag != 0
	if flags&provisionalFlag != 0 {
		draft.provisional = readProvisional(members, &tableReader, draft.Headers)
	}
	if draft.UpgradesHeader {
		draft.Operations = ReadOperations(&tableReader)
	}
	if flags&aggregatedFlag != 0 {
		draft.Response = agreement.ReadResponse(&reader)
	}
	for _, report := range draft.Reports {
		agreement.ReadSignature(&reader, &report.Signature, draft.Response)
	}
	if flags&accusingFlag != 0 {
		if draft.InvalidBatch, err = lane.ParseSealed(members.NetworkID, reader.ReadRemaining()); err != nil || len(draft.InvalidBatch.Encoded) > getMaxBatchSize(members) {
			reader.Fail()
		}
	}
	if tableReader.Finish() != nil || reader.Finish() != nil {
		return nil, fmt.Errorf("decode proposal: %w", wire.ErrMalformed)
	}
	return draft, nil
}

func readHeaders(members *membership.Configuration, reader *wire.Reader, epoch uint64) []ChainHeader {
	headers := make([]ChainHeader, reader.ReadInt(min(maxHeaderCount, reader.CountRemaining()/35)))
	for index := range headers {
		laneIndex, parentDistance := reader.ReadInt(members.LaneCount-1), reader.ReadInt(index)
		var parent *ChainHeader
		if parentDistance > 0 {
			parent = &headers[index-parentDistance]
		}
		if headers[index] = readChainLink(members, reader, epoch, laneIndex, parent); reader.HasFailed() {
			return nil
		}
	}
	return headers
}

// readChainLink reads a body hash and a payment count, and returns the header that follows parent,
// which is nil at height 0. A chain hash commits to all of them, so they need no signature.
func readChainLink(members *membership.Configuration, reader *wire.Reader, epoch uint64, laneIndex int, parent *ChainHeader) ChainHeader {
	header := lane.Header{Epoch: epoch, Lane: laneIndex}
	if parent != nil {
		header.Height, header.PreviousHash = parent.Height+1, parent.Hash
		if parent.Lane != laneIndex || header.Height >= members.MaxEpochBatches {
			reader.Fail()
		}
	}
	reader.ReadInto(header.BodyHash[:])
	header.PaymentCount = reader.ReadInt(members.MaxBatchPayments)
	return ChainHeader{Header: header, Hash: header.ComputeHash(members.NetworkID)}
}

// readReports reads reports without their signatures. The encoding makes the signers distinct (R8).
func readReports(members *membership.Configuration, reader *wire.Reader, hasSteadyClocks bool) []*SignedReport {
	reportCount := reader.ReadInt(len(members.Validators))
	storage, sections := make([]SignedReport, reportCount), make([]*Section, reportCount*members.LaneCount)
	reports := make([]*SignedReport, reportCount)
	nextSigner := 0
	for index := range reports {
		signer := nextSigner + reader.ReadInt(len(members.Validators)-1-nextSigner)
		storage[index] = SignedReport{Signer: protocol.ValidatorIndex(signer), Sections: sections[index*members.LaneCount:][:members.LaneCount:members.LaneCount]}
		reports[index], nextSigner = &storage[index], signer+1
	}
	for _, report := range reports {
		report.ClockMillis = reader.ReadUvarint()
		if hasSteadyClocks {
			report.decodeSteadyField(members, reader.ReadUvarint())
		}
	}
	for laneIndex := range members.LaneCount {
		var distinct []*Section
		for _, report := range reports {
			reference := reader.ReadInt(len(distinct))
			if reference == 0 {
				distinct = append(distinct, readSection(members, reader))
				reference = len(distinct)
			}
			if reader.HasFailed() {
				return nil
			}
			report.Sections[laneIndex] = distinct[reference-1]
		}
	}
	return reports
}

func appendForkProofs(buffer []byte, proofs []ForkProof) []byte {
	buffer = wire.AppendUvarint(buffer, len(proofs))
	for _, proof := range proofs {
		buffer = proof[1].Append(proof[0].Append(buffer))
	}
	return buffer
}

func readForkProofs(reader *wire.Reader, maxCount int) []ForkProof {
	var proofs []ForkProof
	for range reader.ReadInt(min(maxCount, reader.CountRemaining()/(2*len(payment.Signature{})))) {
		proofs = append(proofs, ForkProof{lane.ReadSignedHeader(reader), lane.ReadSignedHeader(reader)})
	}
	return proofs
}
