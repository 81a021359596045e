package walletlog

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var (
	network = payment.NetworkID{1}
	payer   = payment.Address{2}
	records = []Record{
		{State: StatePending, Signed: payment.Signed{Payment: payment.Payment{Payer: payer, Amount: 3}, Signature: payment.Signature{4}}},
		{State: StateFinal, HandedOverAtMillis: 7, IsAbandoned: true, Epoch: 6, Reason: 1, IsVerified: true, Signed: payment.Signed{Payment: payment.Payment{Payer: payer, Amount: 3}, Signature: payment.Signature{4}}},
	}
)

func writeExample(t testing.TB, path string) []byte {
	log, _, err := Open(path, network, payer)
	require.NoError(t, err)
	require.NoError(t, log.Rewrite(Content{SpentCount: 5, Records: records[:1]}, nil, 0))
	require.NoError(t, log.Append(&records[1]))
	require.NoError(t, log.Close())
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	return encoded
}

func TestOpenDropsTornTail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	encoded := writeExample(t, path)
	copy(encoded, encodeHeader(owner{network, payer}, logHeader{spentCount: 5})) // No record is synced.
	for size := headerSize; size <= len(encoded); size += 43 {
		require.NoError(t, os.WriteFile(path, encoded[:size], 0o600))
		expected := slices.Clone(records[:(size-headerSize)/recordSize])
		for range 2 {
			log, content, err := Open(path, network, payer)
			require.NoError(t, err)
			if content.SpentCount != 5 || !slices.Equal(content.Records, expected) {
				t.Fatalf("size %d: content is %+v", size, content)
			}
			require.NoError(t, log.Append(&records[0]))
			require.NoError(t, log.Close())
			expected = append(expected, records[0])
		}
	}
}

func TestDecodeRejectsCorruptionBeforeTheTail(t *testing.T) {
	encoded := writeExample(t, filepath.Join(t.TempDir(), "wallet"))
	if _, err := decodeLog(encoded, owner{payment.NetworkID{9}, payer}); err == nil {
		t.Error("the file of another network is accepted")
	}
	for index := range headerSize + recordSize {
		encoded[index] ^= 1
		if _, err := decodeLog(encoded, owner{network, payer}); err == nil {
			t.Errorf("corrupt byte %d is accepted", index)
		}
		encoded[index] ^= 1
	}
}

func TestFailureIsPermanent(t *testing.T) {
	log, _, err := Open(filepath.Join(t.TempDir(), "wallet"), network, payer)
	require.NoError(t, err)
	require.NoError(t, log.file.Close())
	if log.Append(&records[0]) == nil || log.Sync() == nil || log.Rewrite(Content{}, nil, 0) == nil || log.Close() == nil {
		t.Error("a call succeeded after a failed write")
	}
}

func FuzzDecodeContent(f *testing.F) {
	f.Add(writeExample(f, filepath.Join(f.TempDir(), "wallet")))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if content, err := decodeLog(encoded, owner{network, payer}); err == nil && version1HeaderSize+version1RecordSize*len(content.Records) > len(encoded) {
			t.Errorf("%d bytes hold %d records", len(encoded), len(content.Records))
		}
	})
}

func newSale(number uint64) Record {
	fields := payment.Payment{Payer: payer, Amount: 1, ExpiresAt: number}
	binary.LittleEndian.PutUint64(fields.Reference[:], number*0x9e3779b97f4a7c15)
	return Record{State: StateFinal, Signed: payment.Signed{Payment: fields}}
}

func listSales(first, count uint64) (sales []Record) {
	for number := range count {
		sales = append(sales, newSale(first+number))
	}
	return sales
}

func addSales(t testing.TB, log *Log, first, count, cutoff uint64) {
	require.NoError(t, log.Rewrite(Content{}, listSales(first, count), cutoff))
}

func TestIndexKeepsSalesUntilTheCutoff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	for round, cutoff := range []uint64{0, 150, 150} {
		log, _, err := Open(path, network, payer)
		require.NoError(t, err)
		addSales(t, log, uint64(round)*200, 200, cutoff)
		for number := range uint64(round+1) * 200 {
			expected := newSale(number)
			record, isFound, err := log.FindSale(GetSaleKey(&expected.Signed.Payment))
			require.NoError(t, err)
			require.Equal(t, number >= cutoff, isFound && record == expected, "sale %d with cutoff %d", number, cutoff)
		}
		require.NoError(t, log.Close())
	}
}

func TestOpenRejectsAMissingOlderOrDamagedIndex(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	var logs, indexes [2][]byte
	for round := range logs {
		log, _, err := Open(path, network, payer)
		require.NoError(t, err)
		addSales(t, log, uint64(round), 1, 0)
		require.NoError(t, log.Close())
		logs[round], _ = os.ReadFile(path)
		indexes[round], _ = os.ReadFile(path + IndexSuffix)
	}
	for name, index := range map[string][]byte{"missing": nil, "older": indexes[0], "truncated": indexes[1][:2*os.Getpagesize()], "zeroed": make([]byte, len(indexes[1]))} {
		copyPath := filepath.Join(t.TempDir(), "wallet")
		require.NoError(t, os.WriteFile(copyPath, logs[1], 0o600))
		if index != nil {
			require.NoError(t, os.WriteFile(copyPath+IndexSuffix, index, 0o600))
		}
		_, _, err := Open(copyPath, network, payer)
		require.ErrorContains(t, err, copyPath+IndexSuffix, name)
	}
	// A crash between the update of the index and the rewrite of the log leaves a newer index.
	require.NoError(t, os.WriteFile(path, logs[0], 0o600))
	log, _, err := Open(path, network, payer)
	require.NoError(t, err)
	require.NoError(t, log.Close())
}

// BenchmarkRewrite moves 2,048 sales at a time to an index that grows by as many.
func BenchmarkRewrite(b *testing.B) {
	const saleCount = 2048
	path := filepath.Join(b.TempDir(), "wallet")
	log, _, err := Open(path, network, payer)
	require.NoError(b, err)
	var totalCount uint64
	for ; b.Loop(); totalCount += saleCount {
		addSales(b, log, totalCount, saleCount, 0)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	require.NoError(b, log.Close())
	info, err := os.Stat(path + IndexSuffix)
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size())/float64(totalCount), "disk-B/sale")
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
}
