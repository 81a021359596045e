package checkpoint

import (
	"fmt"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// Message kinds. The epoch follows the kind.
const (
	// KindReport carries a report to the leader of a view.
	KindReport wire.Kind = wire.KindFirstCheckpoint + iota
	// KindVote carries a vote to the leader of its view.
	KindVote
	// KindVoteRequest is a leader's request to a validator whose report or vote has not arrived.
	KindVoteRequest
	// KindEnvelopeRequest asks a leader for the Envelope of its view.
	KindEnvelopeRequest
	// KindEnvelope carries an Envelope from its leader.
	KindEnvelope
	// KindLockRequest asks for a lock of at least a given view.
	KindLockRequest
	// KindLock carries a prepare certificate.
	KindLock
	// KindProposalRequest asks for the proposal that a quorum certificate names.
	KindProposalRequest
	// KindProposal carries a proposal.
	KindProposal
	// KindChainRequest asks a reporter for the headers of a reported chain.
	KindChainRequest
	// KindChain carries the body hashes and payment counts of a chain.
	KindChain
	// KindEligibleRequest asks for eligible batches.
	KindEligibleRequest
	// KindEligible carries one eligible batch.
	KindEligible
	// KindInvalidBatch carries a signed invalid batch to the leader of a view.
	KindInvalidBatch
	// KindApprovalRequest is sent by a validator with lost votes (R16). Package replica handles it and its answer.
	KindApprovalRequest
	// KindApproval names the proposal that keeps the sender's final payments.
	KindApproval
	// KindSignedVotesRequest is sent by a cosigner (R13), or by the holder of a lock on a rival (R15). Package replica handles it and its answer.
	KindSignedVotesRequest
	// KindSignedVotes carries the SignedVotes of a voting validator.
	KindSignedVotes
)

// Broadcast topic kinds. Topic.Index is the view, and the origin is its leader.
const (
	TopicEnvelope    = 2 + iota // an Envelope
	TopicLock                   // a prepare certificate
	TopicCertificate            // a commit certificate
)

// Record kinds.
const (
	recordReport   wire.RecordKind = wire.RecordFirstCheckpoint + iota
	recordVoter                    // the state of agreement.Voter
	recordEnvelope                 // an envelope of which this validator is the leader
	recordProposal                 // another leader's proposal
	recordBatch                    // an eligible batch outside this validator's chains
)

// These are the first bytes of recordReport and recordEnvelope. A proposal has its own version.
const reportRecordVersion, envelopeRecordVersion = 2, 1

// Envelope is a leader's proposal for one view, with the certificates that justify it.
// The broadcast or the transport authenticates the leader.
type Envelope struct {
	View       uint32
	ViewChange *agreement.Certificate // a quorum of view-change votes for View; nil in view 0
	Lock       *agreement.Certificate // of an earlier view, for Proposal; nil for a new proposal
	Proposal   []byte
}

// Encode returns the payload of TopicEnvelope.
func (e *Envelope) Encode() []byte {
	encoded := agreement.AppendOptional(wire.AppendUvarint(nil, e.View), e.ViewChange)
	return append(agreement.AppendOptional(encoded, e.Lock), e.Proposal...)
}

// DecodeEnvelope is the inverse of Envelope.Encode. It verifies nothing.
func DecodeEnvelope(encoded []byte) (*Envelope, error) {
	reader := wire.NewReader(encoded)
	envelope := &Envelope{View: readView(&reader), ViewChange: agreement.ReadOptional(&reader), Lock: agreement.ReadOptional(&reader), Proposal: reader.ReadRemaining()}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode envelope: %w", err)
	}
	return envelope, nil
}

func readView(reader *wire.Reader) uint32 { return uint32(reader.ReadInt(agreement.MaxView)) }

// ReportMessage is the content of KindReport.
type ReportMessage struct {
	Epoch      uint64
	View       uint32
	Report     *SignedReport
	ForkProofs []ForkProof // at most one; the report's signature does not cover it
}

// Encode returns the message.
func (m *ReportMessage) Encode() []byte {
	return appendForkProofs(m.Report.appendTo(wire.NewMessage(KindReport, m.Epoch, uint64(m.View))), m.ForkProofs)
}

// DecodeReportMessage is the inverse of ReportMessage.Encode, for a message from signer. It verifies no signature.
func DecodeReportMessage(members *membership.Configuration, signer protocol.ValidatorIndex, message []byte) (*ReportMessage, error) {
	reader := wire.NewReader(message)
	if wire.Kind(reader.ReadUint8()) != KindReport {
		reader.Fail()
	}
	decoded := &ReportMessage{Epoch: reader.ReadUvarint(), View: readView(&reader), Report: readSignedReport(members, &reader, signer), ForkProofs: readForkProofs(&reader, 1)}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode report of validator %d: %w", signer, err)
	}
	return decoded, nil
}

// EncodeVoteMessage returns a message of KindVote. lockRank is the sender's unproven claim
// to hold a lock of view lockRank-1, or 0 for none; only view-change votes use it.
func EncodeVoteMessage(epoch uint64, vote agreement.Vote, lockRank uint32) []byte {
	return append(wire.NewMessage(KindVote, epoch, uint64(vote.View), uint64(vote.Phase), uint64(lockRank)), vote.Signature[:]...)
}

// getLockRank orders locks by view, with 0 for no lock.
func getLockRank(lock *agreement.Certificate) uint32 {
	if lock == nil {
		return 0
	}
	return lock.View + 1
}
