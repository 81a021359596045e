package walletlog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

func newRefundEntry(id string, amount uint64) *RefundEntry {
	return &RefundEntry{SaleReference: payment.Reference{7}, SaleID: payment.ID{8}, ID: id, Amount: amount, Till: "till", ReservedAt: time.Unix(1_800_000_000, 0).UTC()}
}

func allowAnySums(RefundSums) bool { return true }

// openRefunds opens content, which is empty for a new file, beside a new log. The latter expects refundCount reservations.
func openRefunds(t *testing.T, content []byte, refundCount uint64) (*Refunds, error) {
	log := &Log{path: filepath.Join(t.TempDir(), "wallet"), account: owner{network, payer}}
	log.refundCount.Store(refundCount)
	require.NoError(t, os.WriteFile(log.path+RefundsSuffix, content, 0o600))
	refunds, err := log.OpenRefunds()
	if err == nil {
		t.Cleanup(func() { require.NoError(t, refunds.Close()) })
	}
	return refunds, err
}

// readVersion1Refunds returns a file of dce93572 after three reservations, in which "a" has 100, "b" is released and "c" has 300.
func readVersion1Refunds(t *testing.T) []byte { return readFile(t, "testdata/version1.refunds") }

// checkRefundsOrError reports whether content opens, and shows both refunds of readVersion1Refunds.
func checkRefundsOrError(t *testing.T, content []byte) (isReadable bool) {
	refunds, err := openRefunds(t, content, 3)
	for _, expected := range []*RefundEntry{newRefundEntry("a", 100), newRefundEntry("c", 300)} {
		if err != nil {
			return false
		}
		var stored *RefundEntry
		var sums RefundSums
		if stored, sums, err = refunds.FindRefund(expected); err == nil {
			require.Equal(t, []any{expected, RefundSums{400, 400}}, []any{stored, sums})
		}
	}
	return err == nil
}

func TestRefundsOfVersion1AreMigrated(t *testing.T) {
	refunds, err := openRefunds(t, readVersion1Refunds(t), 3)
	require.NoError(t, err)
	require.True(t, checkRefundsOrError(t, readVersion1Refunds(t)))
	require.True(t, checkRefundsOrError(t, readFile(t, refunds.path)))
}

// KB1527
func TestChangedKeyNeverHidesARefund(t *testing.T) {
	migrated, err := openRefunds(t, readVersion1Refunds(t), 3)
	require.NoError(t, err)
	saleKey, tillKey := newRefundEntry("a", 100).encodeSumKeys()
	for _, intact := range [][]byte{readVersion1Refunds(t), readFile(t, migrated.path)} {
		for _, key := range [][]byte{saleKey, tillKey, newRefundEntry("a", 100).encodeKey(), sumsBucket, refundsBucket} {
			changedKey := append(bytes.Clone(key[:len(key)-1]), key[len(key)-1]^0x10)
			require.False(t, checkRefundsOrError(t, bytes.ReplaceAll(intact, key, changedKey)), "key %q", key)
		}
	}
}

func TestStalePageNeverHidesARefund(t *testing.T) {
	const pageNumberSize = 8
	refunds, err := openRefunds(t, nil, 0)
	require.NoError(t, err)
	for index := range 40 { // The buckets get their own pages.
		other := newRefundEntry("other", 1)
		other.SaleReference[1], other.SaleID[1], other.Till = byte(1+index), byte(1+index), "other"
		require.NoError(t, refunds.ReserveRefund(other, allowAnySums))
	}
	require.NoError(t, refunds.ReserveRefund(newRefundEntry("a", 100), allowAnySums))
	older, pageSize := readFile(t, refunds.path), os.Getpagesize()
	require.NoError(t, refunds.ReserveRefund(newRefundEntry("c", 300), allowAnySums))
	current := readFile(t, refunds.path)
	isRefundLeaf := func(page []byte) bool {
		saleKey, _ := newRefundEntry("a", 100).encodeSumKeys()
		return binary.NativeEndian.Uint16(page[pageNumberSize:]) == 2 && (bytes.Contains(page[:pageSize], saleKey) || bytes.Contains(page[:pageSize], newRefundEntry("a", 100).encodeKey()))
	}
	errorCount := 0
	for page := range slices.Chunk(older, pageSize) {
		for offset := 2 * pageSize; isRefundLeaf(page) && offset < len(current); offset += pageSize {
			if isRefundLeaf(current[offset:]) {
				damaged := bytes.Clone(current)
				if copy(damaged[offset+pageNumberSize:], page[pageNumberSize:]); !checkRefundsOrError(t, damaged) {
					errorCount++
				}
			}
		}
	}
	require.NotZero(t, errorCount)
}

// KB1527
func TestRefundsThatAreReplacedWhileOpenAreAnError(t *testing.T) {
	for name, replaceFile := range map[string]func(path string, older []byte) error{
		"copied":    func(path string, older []byte) error { return os.WriteFile(path, older, 0o600) },
		"truncated": func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		refunds, err := openRefunds(t, nil, 0)
		require.NoError(t, err)
		for _, id := range []string{"a", "b", "c"} { // The file reaches its size.
			require.NoError(t, refunds.ReserveRefund(newRefundEntry(id, 100), allowAnySums))
		}
		older := readFile(t, refunds.path)
		require.NoError(t, refunds.ReserveRefund(newRefundEntry("d", 100), allowAnySums))
		require.NoError(t, replaceFile(refunds.path, older))
		_, _, err = refunds.FindRefund(newRefundEntry("e", 100))
		require.ErrorIs(t, err, errReplacedRefunds, name)
		require.ErrorIs(t, refunds.ReserveRefund(newRefundEntry("e", 100), allowAnySums), errReplacedRefunds, name)
	}
}

func TestIndexThatIsReplacedWhileOpenIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	log := openLog(t, path)
	addSales(t, log, 1, 1, 0)
	older := readFile(t, path+IndexSuffix)
	addSales(t, log, 2, 1, 0)
	require.NoError(t, os.WriteFile(path+IndexSuffix, older, 0o600))
	_, _, err := log.FindSale(new(newSale(2)).GetSaleKey())
	require.ErrorContains(t, err, "replaced while it was open")
	require.ErrorContains(t, log.Rewrite(walletstate.Content{}, listSales(3, 1), 0), "replaced while it was open")
	require.Error(t, log.Close())
}

// KB1834
func TestRefundsOpenAfterAWriterOfVersion1(t *testing.T) {
	refunds, err := openRefunds(t, nil, 0)
	require.NoError(t, err)
	require.NoError(t, refunds.ReserveRefund(newRefundEntry("a", 100), allowAnySums))
	require.NoError(t, refunds.database.Update(func(transaction *bbolt.Tx) error {
		added := newRefundEntry("c", 300)
		putValue := func(bucketName, key []byte, value any) {
			encoded, err := json.Marshal(value)
			require.NoError(t, err)
			require.NoError(t, transaction.Bucket(bucketName).Put(key, appendCRC(slices.Concat(key, encoded), 0)[len(key):]))
		}
		saleKey, tillKey := added.encodeSumKeys()
		putValue(refundsBucket, added.encodeKey(), added)
		putValue(sumsBucket, saleKey, 400)
		putValue(sumsBucket, tillKey, 400)
		return transaction.Bucket(refundsBucket).SetSequence(3)
	}))
	require.True(t, checkRefundsOrError(t, readFile(t, refunds.path)))
}

func TestRefundsStayUnusableAfterAPanic(t *testing.T) {
	refunds, err := openRefunds(t, nil, 0)
	require.NoError(t, err)
	require.ErrorIs(t, refunds.runChecked(func() error { panic("invalid page") }), errCorruptRefunds)
	_, _, err = refunds.FindRefund(newRefundEntry("a", 100))
	require.ErrorIs(t, err, errCorruptRefunds)
}
