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
	tableRecords         = 'n'
	tableRecordOrder     = 'o'
	tableLogEnd          = 'w'
	tableMigration       = 'm'
	tableReplay          = 'b'
	tableOperations      = 'v'
	tableExtraChunks     = 'x'
	tableEndCertificates = 'e'
	tableTimeDecreases   = 'f'
)

// positionSize is the length of a checkpoint number followed by a leaf index.
const positionSize = 8 + 4

// The first byte of a value in tableChunks.
const (
	chunkDelta = iota // the accounts that one checkpoint changed
	chunkBase         // all accounts
)

// chunkIndirect is added to that byte if the rest of the row is the extent of the value. That is so above maxInlineChunkBytes.
const (
	chunkIndirect       = 2
	maxInlineChunkBytes = 32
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

// paymentRow is an applied payment with the indexes of its accounts.
type paymentRow struct {
	payer, payee uint32
	// id and the addresses of fields are not stored. completeRows derives them.
	fields payment.Payment
	id     payment.ID
}

func (r *paymentRow) hasAccount(account uint32) bool { return r.payer == account || r.payee == account }

func (r *paymentRow) appendValue(buffer []byte) []byte {
	return r.appendFields(wire.AppendUvarint(wire.AppendUvarint(buffer, r.payer), r.payee))
}

// appendFields appends what follows the accounts in every format version.
func (r *paymentRow) appendFields(buffer []byte) []byte {
	for _, field := range [...]uint64{r.fields.Sequence, r.fields.Amount, r.fields.ExpiresAt} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	if buffer = append(buffer, r.fields.Reference[:]...); r.fields.IsRanged() {
		buffer = r.fields.AppendExtension(buffer)
	}
	return buffer
}

func decodePaymentRow(value []byte) (paymentRow, error) {
	reader := wire.NewReader(value)
	row := paymentRow{payer: uint32(reader.ReadInt(math.MaxUint32)), payee: uint32(reader.ReadInt(math.MaxUint32))}
	err := row.readFields(&reader)
	return row, err
}

func (r *paymentRow) readFields(reader *wire.Reader) error {
	r.fields = payment.Payment{Sequence: reader.ReadUvarint(), Amount: reader.ReadUvarint(), ExpiresAt: reader.ReadUvarint()}
	reader.ReadInto(r.fields.Reference[:])
	if rest := reader.ReadRemaining(); len(rest) > 0 {
		if rest, err := r.fields.DecodeExtension(rest); err != nil || len(rest) > 0 {
			reader.Fail()
		}
	}
	return reader.Finish()
}

// completeRows sets the addresses and the IDs of decoded rows. It reads all keys first, so that their cache misses overlap.
func completeRows(rows []paymentRow, keys *ledger.State) error {
	header := keys.GetHeader()
	for index := range rows {
		row := &rows[index]
		if max(row.payer, row.payee) >= header.AccountCount {
			return wire.ErrMalformed
		}
		row.fields.Payer, row.fields.Payee = keys.GetKey(row.payer), keys.GetKey(row.payee)
	}
	for index := range rows {
		rows[index].id = rows[index].fields.ComputeID(header.NetworkID)
	}
	return nil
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
