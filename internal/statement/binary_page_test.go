package statement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func newProvenPage() *Page {
	page := &Page{Range: Range{FirstCheckpoint: 2, LastCheckpoint: 300}, NextCursor: "next", Checkpoints: []CertifiedHeader{{Header: []byte{1}, Certificate: []byte{2}}}}
	for index, path := range [][]payment.Hash{{{1}, {2}, {3}}, {{4}, {2}, {3}}, {{3}}, {}, {{5}, {6}}} {
		fields := payment.Payment{Payer: payment.Address{1}, Payee: payment.Address{2}, Sequence: 9, Amount: 350, ExpiresAt: 7, Reference: payment.Reference{8}}
		if index%2 == 1 {
			fields.Kind, fields.LastEpoch, fields.Nonce, fields.MinSequence = payment.KindTransfer, 9, 3, 4
			fields.Replaced = payment.NewReplacedRequests(payment.RequestKey{LastEpoch: 5})
		}
		entry := NewEntry(payment.ID{byte(index)}, 5, &fields)
		entry.Time, entry.Proof = convertMillis(1_800_000_000_001), &EntryProof{LeafIndex: uint32(index), Path: path}
		page.Payments = append(page.Payments, entry)
	}
	return page
}

func TestBinaryPageIsDecodedOnlyIfComplete(t *testing.T) {
	encoded := newProvenPage().EncodeBinary()
	decoded, err := DecodeBinaryPage(encoded)
	require.NoError(t, err)
	require.Equal(t, newProvenPage(), decoded)
	for size := range encoded {
		_, err := DecodeBinaryPage(encoded[:size])
		require.ErrorIs(t, err, ErrVerification, "%d bytes", size)
	}
}

func FuzzDecodeBinaryPage(f *testing.F) {
	f.Add(newProvenPage().EncodeBinary())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if page, err := DecodeBinaryPage(encoded); err == nil {
			again, err := DecodeBinaryPage(page.EncodeBinary())
			require.NoError(t, err)
			require.Equal(t, page, again)
		}
	})
}
