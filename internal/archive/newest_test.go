package archive

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDescendingPagesHaveEveryPaymentOnce(t *testing.T) {
	chain := newSmallChain(t, 9)
	archive, period := openArchive(t, chain, vfs.NewMem(), "/archive"), newRange(2, 8)
	archive.archiveThrough(t, 9)
	for index := range chain.Checkpoints[8].Header.AccountCount {
		address := chain.State.GetKey(index)
		for _, limit := range []int{1, 3, 1000} {
			var ids []string
			for query := (Query{Address: address, Period: period, HasVoids: true, IsDescending: true, Limit: limit}); ; {
				page, err := archive.Archive.ListPayments(query)
				require.NoError(t, err)
				for _, entry := range page.Payments {
					ids = append(ids, entry.PaymentID.String())
				}
				if query.Cursor = page.NextCursor; query.Cursor == "" {
					break
				}
				require.Len(t, page.Payments, limit)
			}
			slices.Reverse(ids)
			require.Equal(t, listExpectedIDs(chain, address, period, nil), ids, "account %d with the limit %d", index, limit)
		}
	}
}
