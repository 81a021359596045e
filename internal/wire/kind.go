// Package wire defines the message and record kinds, and the primitives of their binary encodings.
package wire

// Kind is the first byte of a message. Each kind has a row in kindSpecs.
type Kind uint8

// Messages on the voting path.
const (
	KindStatus Kind = 1 + iota
	KindLease
	KindLeaseAck
	KindShard
	KindBatchRequest
	KindBatch
	KindForward
	KindAttestationRequest
	KindAttestations
	KindEntryAttestationRequest
	KindLaneShard
	KindSampleShard
	KindSpendProof
	KindReadPoll
	KindReadPollReply
	KindEchoRequest
	KindEcho
	KindBatchStatement
	KindBatchCertificateRequest
	KindBatchSignatures
)

// Messages that form one checkpoint. The epoch follows the kind, as a uvarint.
// Package checkpoint assigns the kinds from KindFirstCheckpoint to KindLastCheckpoint.
const (
	KindFirstCheckpoint Kind = 32
	KindLastCheckpoint  Kind = 63
)

// Messages of restart and catch-up.
const (
	KindProgressRequest Kind = 64 + iota
	KindProgress
	KindCertificateRequest
	KindCertificate
	KindBundleRequest
	KindBundle
	KindBundleNotice
	KindReservation
	KindReservationAck
	KindReservationTableRequest
	KindReservationTable
	// KindReturnNotice exists from Version10 on.
	KindReturnNotice
)

// Messages of replica.Supervisor.
const (
	// KindScoped holds a configuration number and another message.
	KindScoped Kind = 88 + iota
	KindChangeNotice
	KindChangeRequest
	KindChange
	KindOperations
)

// Messages of state sync, which package statesync assigns and the replica never sees.
const (
	KindFirstStateSync Kind = 96
	KindLastStateSync  Kind = 111
)

// Messages of package linksurvey, which the replica never sees.
const (
	KindSurveyRequest Kind = 112 + iota
	KindSurveyReply
)

// KindLab carries the messages between the faulty validators of an experiment. Honest validators ignore it.
const KindLab Kind = 200

// IsCheckpoint reports whether package checkpoint assigns k.
func (k Kind) IsCheckpoint() bool { return KindFirstCheckpoint <= k && k <= KindLastCheckpoint }

// IsStateSync reports whether package statesync assigns k.
func (k Kind) IsStateSync() bool { return KindFirstStateSync <= k && k <= KindLastStateSync }

// RecordKind is the type of a write-ahead log record.
type RecordKind uint8

// Records of the voting path.
const (
	RecordStart RecordKind = 1 + iota
	RecordBatch
	RecordConfidence
	RecordFreeze
	RecordReservation
	RecordProvisional
	RecordEarlierReply
	// RecordStamp holds a value of the fencing register (R19).
	RecordStamp
	// RecordScoped holds a configuration number, and the kind and payload of another record.
	RecordScoped
	// RecordChain names the checkpoint on which the following votes were made. Only package storage reads it.
	RecordChain
	// RecordSteadyClock holds what a steady clock has observed of its confirmation period (R11). It is no vote.
	RecordSteadyClock
)

// IsScoped reports whether a RecordScoped wraps the records of kind k after configuration 0 (R20). None of them is a vote.
func (k RecordKind) IsScoped() bool { return k == RecordReservation || k == RecordEarlierReply }

// Records of one checkpoint, which package checkpoint assigns.
const (
	RecordFirstCheckpoint RecordKind = 32
	RecordLastCheckpoint  RecordKind = 63
)
