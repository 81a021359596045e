package walletlog

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

var (
	network  = payment.NetworkID{1}
	payer    = payment.Address{2}
	counters = walletstate.Counters{SpentCount: 5, BaseCount: 4, ExplainedCount: 3, ProvenCheckpoint: 2, SkippedAtMillis: 1, AssumedCount: 6, HighestEpoch: 7, TrustedSpendCount: 8, TrustedCheckpointCount: 9}
	// writeSize is that of each of records, and startSize that of a file without them.
	writeSize, startSize = len(appendWrite(nil, newWrite(records[0]))), headerSize + len(appendWrite(nil, &walletstate.Write{}))
	records              = []walletstate.Record{
		{State: walletstate.StatePending, Signed: payment.Signed{Payment: payment.Payment{Payer: payer, Amount: 3}, Signature: payment.Signature{4}}},
		{State: walletstate.StateFinal, HandedOverAtMillis: 7, PaidAtMillis: 8, IsVoidUnknown: true, Epoch: 6, Reason: 1, IsVerified: true, Signed: payment.Signed{Payment: payment.Payment{Payer: payer, Amount: 3}, Signature: payment.Signature{4}}},
	}
)

func newWrite(record walletstate.Record) *walletstate.Write {
	return &walletstate.Write{Counters: counters, Record: record}
}

func writeExample(t testing.TB, path string) []byte {
	log, _, err := Open(path, network, payer)
	require.NoError(t, err)
	require.NoError(t, log.Rewrite(walletstate.Content{Counters: counters, Records: records[:1]}, nil, 0))
	require.NoError(t, log.Append(newWrite(records[1])))
	require.NoError(t, log.Close())
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	return encoded
}

func TestOpenDropsTornTail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	encoded := writeExample(t, path)
	copy(encoded, (&Log{account: owner{network, payer}}).encodeHeader()) // No record is synced.
	for size := startSize; size <= len(encoded); size += 43 {
		require.NoError(t, os.WriteFile(path, encoded[:size], 0o600))
		expected := slices.Clone(records[:(size-startSize)/writeSize])
		for range 2 {
			log, content, err := Open(path, network, payer)
			require.NoError(t, err)
			if content.Counters != counters || !slices.Equal(content.Records, expected) {
				t.Fatalf("size %d: content is %+v", size, content)
			}
			require.NoError(t, log.Append(newWrite(records[0])))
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
	for index := range startSize + writeSize {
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
	if log.Append(newWrite(records[0])) == nil || log.Sync() == nil || log.Rewrite(walletstate.Content{}, nil, 0) == nil || log.Close() == nil {
		t.Error("a call succeeded after a failed write")
	}
}

func FuzzDecodeContent(f *testing.F) {
	f.Add(writeExample(f, filepath.Join(f.TempDir(), "wallet")))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if content, err := decodeLog(encoded, owner{network, payer}); err == nil && version1RecordSize*len(content.Records) > len(encoded) {
			t.Errorf("%d bytes hold %d records", len(encoded), len(content.Records))
		}
	})
}

func newSale(number uint64) walletstate.Record {
	fields := payment.Payment{Payer: payer, Amount: 1, ExpiresAt: number}
	binary.LittleEndian.PutUint64(fields.Reference[:], number*0x9e3779b97f4a7c15)
	if number%2 == 0 {
		fields.Kind, fields.LastEpoch, fields.Replaced = payment.KindTransfer, 9, payment.NewReplacedRequests(payment.RequestKey{LastEpoch: 8})
	}
	return walletstate.Record{State: walletstate.StateFinal, Signed: payment.Signed{Payment: fields}}
}

func listSales(first, count uint64) (sales []walletstate.Record) {
	for number := range count {
		sales = append(sales, newSale(first+number))
	}
	return sales
}

func addSales(t testing.TB, log *Log, first, count, cutoff uint64) {
	require.NoError(t, log.Rewrite(walletstate.Content{}, listSales(first, count), cutoff))
}

func TestIndexKeepsSalesUntilTheCutoff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	for round, cutoff := range []uint64{0, 150, 150} {
		log, _, err := Open(path, network, payer)
		require.NoError(t, err)
		addSales(t, log, uint64(round)*200, 200, cutoff)
		for number := range uint64(round+1) * 200 {
			expected := newSale(number)
			record, isFound, err := log.FindSale(expected.GetSaleKey())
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

// KB2383.
func TestOpenReadsWritesWithoutTheLastCounter(t *testing.T) {
	path, write := filepath.Join(t.TempDir(), "wallet"), appendWrite(nil, newWrite(records[0]))
	write = appendCRC(slices.Delete(write[:len(write)-crc32.Size], 2+8*(counterCount-1), 2+8*counterCount), 0)
	header := (&Log{account: owner{network, payer}, syncedSize: uint64(len(write))}).encodeHeader()
	require.NoError(t, os.WriteFile(path, append(header, write...), 0o600))
	expected := walletstate.Content{Counters: counters, Records: records[:1]}
	for range 2 {
		log, content, err := Open(path, network, payer)
		require.NoError(t, err)
		require.Equal(t, expected, content)
		expected.ProvenAtMillis, expected.Records = 10, records
		require.NoError(t, log.Append(&walletstate.Write{Counters: expected.Counters, Record: records[1]}))
		require.NoError(t, log.Close())
	}
}
