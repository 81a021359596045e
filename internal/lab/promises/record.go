// Package promises records what clients send and receive through the public HTTP API, and checks the
// record against each promise in docs/reference/promises.md. It shares only decoders, and no verification code, with the SDK or with
// package history, so that one defect cannot hide another.
package promises

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/payment"
)

const (
	recordVersion = 1
	// openingBalance is that of every test wallet.
	openingBalance = 100_000
	// newWalletFlag marks the index of a wallet that the genesis does not contain.
	newWalletFlag = 1 << 31
)

// Millis is a duration, or a time relative to Record.Start, in milliseconds.
type Millis int64

// ConvertToMillis truncates a duration.
func ConvertToMillis(duration time.Duration) Millis { return Millis(duration.Milliseconds()) }

// String implements fmt.Stringer.
func (m Millis) String() string { return (time.Duration(m) * time.Millisecond).String() }

// Kind is the purpose of a payment in the workload.
type Kind uint8

// Only KindValid counts toward latency.
const (
	// KindValid is funded and has no rival.
	KindValid Kind = iota
	// KindRival is one of two payments of a coin.
	KindRival
	// KindOverdraft is one of two consecutive payments that together exceed the balance.
	KindOverdraft
	// KindExpiring expires at about the time of its submission.
	KindExpiring
	// KindSurge is excess load, which is submitted once.
	KindSurge
	// KindRepeat is one of two devices' signatures of a request.
	KindRepeat
)

// Answer is the result of one request about a payment.
type Answer struct {
	Validator          int
	SentAt, ReceivedAt Millis
	// HTTPStatus is 0 if no valid response arrived.
	HTTPStatus int
	Status     payment.Status
	Epoch      uint64
	// Configuration is the latest that the terminal had when it sent a submission.
	Configuration uint64
	// IsAttested means that the attestations meet a threshold of that configuration. IsAttestedByPrevious replaces it if the terminal
	// has learned of a later one meanwhile. It then asks again, but a terminal that has not would accept the answer.
	IsAttested, IsAttestedByPrevious bool
	// IsAudit marks a lookup after the load. The other answers are to submissions.
	IsAudit bool
}

// Payment is one signed payment and every answer about it. Payer and Payee are test wallet indexes.
type Payment struct {
	Kind             Kind
	Payer, Payee     uint32
	Sequence, Amount uint64
	ScheduledAt      Millis
	Answers          []Answer
	// Request is 0 for version 1. Otherwise Sequence is 0, and Device tells the signatures of the request apart.
	// All ranged payments of one payer have the same amount, so that its accounts can be checked without their sequence numbers.
	Request uint32
	Device  uint16

	// These fields are not stored.
	id                   payment.ID
	expiresAt, lastEpoch uint64
}

// AccountRead is a successful GET /v1/accounts/{address}.
type AccountRead struct {
	Validator             int
	SentAt, ReceivedAt    Millis
	Wallet                uint32
	Balance, NextSequence uint64
	IsAudit               bool
}

// CheckpointRead is a successful GET /v1/checkpoints/{number or latest}.
type CheckpointRead struct {
	Validator           int
	SentAt, ReceivedAt  Millis
	IsLatest            bool
	Number, TotalSupply uint64
	Cutoff              Millis
	Root                [32]byte
}

// ReceiptRead is what the header, the Merkle path and the certificate of a receipt imply.
type ReceiptRead struct {
	PaymentIndex          int
	Number                uint64
	Root                  [32]byte
	IsPathValid           bool
	HasInvalidCertificate bool
}

// Change is a certified configuration after that of the genesis.
type Change struct {
	ReceivedAt     Millis `json:"received_at_ms"`
	FirstEpoch     uint64 `json:"first_epoch"`
	ValidatorCount int    `json:"validator_count"`
}

// Record is everything that one recorder observed.
type Record struct {
	Version     int
	NetworkID   payment.NetworkID
	TotalSupply uint64
	Start       time.Time
	Duration    Millis
	// Faulty lists the validators whose answers are evidence only with attestations.
	Faulty []int

	Payments    []*Payment
	Accounts    []AccountRead
	Checkpoints []CheckpointRead
	Receipts    []ReceiptRead
	Changes     []Change
	// MaxResidentBytes is the largest process_resident_memory_bytes of an honest validator.
	MaxResidentBytes int64
	// Unmeasured lists the honest validators that never served that metric.
	Unmeasured []int
	// MissingReceipts holds the indexes of the sampled final payments whose receipt no audited validator served.
	MissingReceipts []int
	// SlowRejections holds each slow 503 of an account read that followed another. A pause of the validator delays only one.
	SlowRejections []Answer

	// AuditNumber is a checkpoint that every audited validator served before the audit began.
	AuditNumber uint64
	// Unavailable lists the honest validators that did not serve it in time.
	Unavailable []int
}

// Save writes the record as a gzipped gob.
func (r *Record) Save(path string) error {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	if err := errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close()); err != nil {
		return err
	}
	return atomicfile.Replace(path, 0o644, buffer.Bytes())
}

// LoadRecord is the inverse of Record.Save.
func LoadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	record, err := decodeRecord(file)
	if err != nil {
		return nil, fmt.Errorf("record %s: %w", path, err)
	}
	return record, nil
}

func decodeRecord(input io.Reader) (*Record, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	var record Record
	if err := gob.NewDecoder(decompressor).Decode(&record); err != nil {
		return nil, err
	}
	if record.Version != recordVersion {
		return nil, fmt.Errorf("version is %d, expected %d", record.Version, recordVersion)
	}
	for _, receipt := range record.Receipts {
		if receipt.PaymentIndex < 0 || receipt.PaymentIndex >= len(record.Payments) {
			return nil, fmt.Errorf("a receipt names payment %d of %d", receipt.PaymentIndex, len(record.Payments))
		}
	}
	return &record, nil
}
