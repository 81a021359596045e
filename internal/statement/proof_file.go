package statement

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// A proof file holds the answers of an archive to one Export, so that anyone with the genesis can repeat it. docs/formats/storage.md has the bytes.
const proofFileMagic = "voltra/statement-proofs/1\n"

type proofFileHeader struct {
	NetworkID payment.NetworkID `json:"network_id"`
	Address   payment.Address   `json:"address"`
	Range
	UpdateCount int `json:"update_count"`
}

// proofRecorder is a Source that writes each answer of another one. Export makes one request at a time.
type proofRecorder struct {
	source Source
	writer *bufio.Writer
}

// writeRecord leaves its errors to Flush.
func (r proofRecorder) writeRecord(content []byte) {
	_, _ = r.writer.Write(binary.AppendUvarint(nil, uint64(len(content))))
	_, _ = r.writer.Write(content)
}

func (r proofRecorder) writeJSON(value any) error {
	content, err := json.Marshal(value)
	r.writeRecord(content)
	return err
}

func (r proofRecorder) ListPayments(ctx context.Context, address payment.Address, period Range, cursor string) (*Page, error) {
	page, err := r.source.ListPayments(ctx, address, period, cursor)
	if err == nil {
		r.writeRecord(page.EncodeBinary())
	}
	return page, err
}

func (r proofRecorder) ProveBalance(ctx context.Context, address payment.Address, number uint64) (*BalanceProof, error) {
	proof, err := r.source.ProveBalance(ctx, address, number)
	if err != nil {
		return nil, err
	}
	return proof, r.writeJSON(proof)
}

// ExportWithProofs is Export, and also writes a proof file. updates must lead from the genesis to network.
func ExportWithProofs(ctx context.Context, network *trust.Chain, updates [][]byte, source Source, address payment.Address, period Range, output, proofs io.Writer) (*Summary, error) {
	recorder := proofRecorder{source, bufio.NewWriter(proofs)}
	_, _ = recorder.writer.WriteString(proofFileMagic) // Flush returns the error.
	if err := recorder.writeJSON(proofFileHeader{network.NetworkID, address, period, len(updates)}); err != nil {
		return nil, err
	}
	for _, update := range updates {
		recorder.writeRecord(update)
	}
	summary, err := Export(ctx, network, recorder, address, period, output)
	if err != nil {
		return nil, err
	}
	return summary, recorder.writer.Flush()
}

// proofReader is the Source that returns the records of a proof file in order.
type proofReader struct{ reader *bufio.Reader }

func (r proofReader) readRecord() ([]byte, error) {
	size, err := binary.ReadUvarint(r.reader)
	if err == nil && size > maxResponseBytes {
		err = fmt.Errorf("a record has %d bytes, expected at most %d", size, maxResponseBytes)
	}
	var content []byte
	if err == nil {
		content = make([]byte, size)
		_, err = io.ReadFull(r.reader, content)
	}
	if err != nil {
		return nil, newVerificationError("the proof file is incomplete or damaged: %w", err)
	}
	return content, nil
}

func (r proofReader) readJSON(value any) error {
	content, err := r.readRecord()
	if err == nil && json.Unmarshal(content, value) != nil {
		return newVerificationError("the proof file has a damaged record")
	}
	return err
}

func (r proofReader) ListPayments(context.Context, payment.Address, Range, string) (*Page, error) {
	content, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	return DecodeBinaryPage(content)
}

func (r proofReader) ProveBalance(context.Context, payment.Address, uint64) (*BalanceProof, error) {
	proof := new(BalanceProof)
	return proof, r.readJSON(proof)
}

// VerifyProofs repeats the Export of a proof file without an archive. The output is valid only if the error is nil.
func VerifyProofs(ctx context.Context, network *trust.Chain, proofs io.Reader, output io.Writer) (*Summary, error) {
	source, header := proofReader{bufio.NewReader(proofs)}, proofFileHeader{}
	if magic, _ := source.reader.Peek(len(proofFileMagic)); string(magic) != proofFileMagic {
		return nil, errors.New("the file is not one of 'statement export --proofs'")
	}
	_, _ = source.reader.Discard(len(proofFileMagic)) // Peek has buffered them.
	if err := source.readJSON(&header); err != nil {
		return nil, err
	}
	if header.NetworkID != network.NetworkID {
		return nil, newVerificationError("the proofs are of the network %s, expected %s", header.NetworkID, network.NetworkID)
	}
	for range header.UpdateCount {
		update, err := source.readRecord()
		if err != nil {
			return nil, err
		}
		if network, _, err = network.ApplyUpdate(update); err != nil {
			return nil, newVerificationError("change of the validators: %w", err)
		}
	}
	return Export(ctx, network, source, header.Address, header.Range, output)
}
