package archive

import (
	"encoding/binary"
	"math"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const formatVersion = 3

// The first byte of a key selects its table. docs/formats/storage.md lists the keys and values.
// Integers in keys are big-endian, so keys sort by them.
const (
	tableIdentity        = 'i'
	tableRanges          = 'g'
	tableSnapshots       = 's'
	tableTimes           = 't'
	tableChunks          = 'c'
	tableCreatedKeys     = 'k'
	tablePayments        = 'p'
	tableReferences      = 'r'
	tableLeaves          = 'l'
	tableIDs             = 'd'
	tableMigration       = 'm'
	tableReplay          = 'b'
	tableExtraChunks     = 'x'
	tableEndCertificates = 'e'
	tableTimeDecreases   = 'f'
)

// idPrefixSize is the part of a payment ID that a key of tableIDs has. A lookup compares the whole ID.
const idPrefixSize = 8

// positionSize is the length of a checkpoint number followed by a leaf index.
const positionSize = 8 + 4

// The first byte of a value in tableChunks.
const (
	chunkDelta = iota // the accounts that one checkpoint changed
	chunkBase         // all accounts
)

// Bits of paymentRow.roles.
const (
	rolePayer = 1 << iota
	rolePayee
)

func newNumberKey(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, number)
}

func appendIndexPrefix(buffer []byte, table byte, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, table), index)
}

func newChunkKey(chunk int, number uint64) []byte {
	return binary.BigEndian.AppendUint64(appendIndexPrefix(nil, tableChunks, uint32(chunk)), number)
}

func appendPosition(buffer []byte, number uint64, leafIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, number), leafIndex)
}

// paymentRow is a payment as one of its accounts sees it. The payment ID follows from these fields.
type paymentRow struct {
	roles        uint8
	counterparty uint32 // account index
	// The addresses of fields are not stored.
	fields payment.Payment
}

// appendValue omits the extension of a payment of version 1, whose row thus has the same bytes in every format version.
func (r *paymentRow) appendValue(buffer []byte) []byte {
	buffer = append(buffer, r.roles)
	for _, field := range [...]uint64{uint64(r.counterparty), r.fields.Sequence, r.fields.Amount, r.fields.ExpiresAt} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	if buffer = append(buffer, r.fields.Reference[:]...); r.fields.IsRanged() {
		buffer = r.fields.AppendExtension(buffer)
	}
	return buffer
}

func decodePaymentRow(value []byte) (row paymentRow, err error) {
	reader := wire.NewReader(value)
	row = paymentRow{
		roles: reader.ReadUint8(), counterparty: uint32(reader.ReadInt(math.MaxUint32)),
		fields: payment.Payment{Sequence: reader.ReadUvarint(), Amount: reader.ReadUvarint(), ExpiresAt: reader.ReadUvarint()},
	}
	reader.ReadInto(row.fields.Reference[:])
	if rest := reader.ReadRemaining(); len(rest) > 0 {
		if rest, err = row.fields.DecodeExtension(rest); err != nil || len(rest) > 0 {
			reader.Fail()
		}
	}
	return row, reader.Finish()
}

// getFields returns the payment of a row that is in the list of account owner.
func (r *paymentRow) getFields(keys *ledger.State, owner uint32) (payment.Payment, error) {
	if max(owner, r.counterparty) >= keys.GetHeader().AccountCount {
		return payment.Payment{}, wire.ErrMalformed
	}
	fields := r.fields
	fields.Payer, fields.Payee = keys.GetKey(owner), keys.GetKey(r.counterparty)
	if r.roles == rolePayee {
		fields.Payer, fields.Payee = fields.Payee, fields.Payer
	}
	return fields, nil
}

// appendAccount appends an account in the encoding of an image chunk.
func appendAccount(buffer []byte, account ledger.Account) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, account.Balance), account.NextSequence)
}

// applyChunkValue writes the accounts of a value in tableChunks to accounts.
func applyChunkValue(accounts []ledger.Account, value []byte) error {
	reader := wire.NewReader(value)
	isBase := reader.ReadInt(chunkBase) == chunkBase
	for offset := 0; reader.CountRemaining() > 0; offset++ {
		if !isBase {
			offset = reader.ReadInt(ledger.AccountsPerChunk)
		}
		if offset >= len(accounts) {
			return wire.ErrMalformed
		}
		accounts[offset] = ledger.Account{Balance: reader.ReadUvarint(), NextSequence: reader.ReadUvarint()}
	}
	return reader.Finish()
}

// snapshotRow is the manifest of a snapshot and the certificate with the same number.
type snapshotRow struct{ manifest, certificate []byte }

func (r snapshotRow) encode() []byte {
	return append(wire.AppendBytes(nil, r.manifest), r.certificate...)
}

func decodeSnapshotRow(value []byte) (snapshotRow, error) {
	reader := wire.NewReader(value)
	row := snapshotRow{manifest: reader.ReadBytes(), certificate: reader.ReadRemaining()}
	return row, reader.Finish()
}
