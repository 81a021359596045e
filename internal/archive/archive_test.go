package archive

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// chainSource is a Source whose log holds the checkpoints from firstNumber to storedNumber.
type chainSource struct {
	chain                     *storagetest.Chain
	firstNumber, storedNumber uint64
	images                    map[uint64]*ledger.State
}

func (s *chainSource) GetStoredNumber() uint64 { return s.storedNumber }

func (s *chainSource) ReadCheckpoint(number uint64) ([]byte, bool) {
	if number < s.firstNumber || number > s.storedNumber {
		return nil, false
	}
	return s.chain.Checkpoints[number].Bundle, true
}

func (s *chainSource) GetLatestCertifiedNumber() (uint64, bool) {
	return max(s.storedNumber, 1) - 1, s.storedNumber > 0
}

func (s *chainSource) GetCertifiedHeader(number uint64) (*ledger.Header, []byte, bool) {
	return s.chain.Checkpoints[number].Header, nil, number >= s.firstNumber && number < s.storedNumber
}

func (s *chainSource) ListImages() []uint64 { return slices.Sorted(maps.Keys(s.images)) }

func (s *chainSource) ReadImageDescriptor(number uint64) (*imagefile.Descriptor, bool) {
	return &imagefile.Descriptor{
		Manifest: s.images[number].EncodeManifest(), Certificate: s.chain.Checkpoints[number].Certificate, NextCertificate: s.chain.Checkpoints[number+1].Certificate,
	}, true
}

func (s *chainSource) RestoreSnapshot(number uint64) (*ledger.State, error) {
	if number == 0 {
		return ledger.NewState(s.chain.Genesis, s.chain.Accounts), nil
	}
	return s.images[number].Clone(), nil
}

// testArchive is an archive of chain. It is a statement.Source with small pages, whose answers a test can edit.
type testArchive struct {
	*Archive
	chain     *storagetest.Chain
	editPage  func(*statement.Page)
	editProof func(number uint64, proof *statement.BalanceProof)
	close     func()
}

func openArchive(t testing.TB, chain *storagetest.Chain, files vfs.FS, directory string) *testArchive {
	t.Helper()
	return openArchiveWithSizes(t, chain, files, directory, defaultFileSizes)
}

func openArchiveWithSizes(t testing.TB, chain *storagetest.Chain, files vfs.FS, directory string, sizes fileSizes) *testArchive {
	t.Helper()
	opened := New(Options{Directory: directory, Genesis: chain.Genesis, Membership: chain.Membership, Accounts: chain.Accounts, FS: files})
	opened.sizes = sizes
	require.NoError(t, opened.Open())
	result := &testArchive{Archive: opened, chain: chain, close: sync.OnceFunc(func() { require.NoError(t, opened.Close()) })}
	t.Cleanup(result.close)
	return result
}

func (a *testArchive) archiveThrough(t testing.TB, number uint64) {
	t.Helper()
	require.NoError(t, a.CatchUp(t.Context(), &chainSource{chain: a.chain, storedNumber: number}))
}

// confirmHistory stands for a validator and peers that have the history of the archive.
func (a *testArchive) confirmHistory() {
	for _, archived := range a.view.Load().spans {
		a.confirmations.confirmSpan(archived, true)
	}
}

// applyInput archives a checkpoint without a certificate.
func (a *testArchive) applyInput(t testing.TB, input ledger.Input) {
	t.Helper()
	require.NoError(t, a.applyCheckpoint(a.view.Load().keys, &verifiedCheckpoint{prepareTransition: func(state *ledger.State) (*ledger.Transition, error) {
		input.Schedule = state.GetHeader().Schedule
		return state.Prepare(input), nil
	}}))
	a.confirmHistory()
}

func (a *testArchive) ListPayments(_ context.Context, address payment.Address, period statement.Range, cursor string) (*statement.Page, error) {
	page, err := a.Archive.ListPayments(Query{Address: address, Period: period, HasVoids: true, HasProofs: true, Cursor: cursor, Limit: 7})
	if err == nil && a.editPage != nil && cursor == "" {
		a.editPage(page)
	}
	return page, err
}

func (a *testArchive) ProveBalance(_ context.Context, address payment.Address, number uint64) (*statement.BalanceProof, error) {
	proof, err := a.Archive.ProveBalance(address, number)
	if err == nil && a.editProof != nil {
		a.editProof(number, proof)
	}
	return proof, err
}

func (a *testArchive) recomputeID(t testing.TB, entry *statement.Entry) {
	fields, err := entry.GetFields()
	require.NoError(t, err)
	entry.PaymentID = fields.ComputeID(a.chain.Genesis.NetworkID)
}

func newRange(first, last uint64) statement.Range {
	return statement.Range{FirstCheckpoint: first, LastCheckpoint: last}
}

// listExpectedIDs scans the chain. A nil reference matches every payment.
func listExpectedIDs(chain *storagetest.Chain, address payment.Address, period statement.Range, reference *payment.Reference) (ids []string) {
	for _, checkpoint := range chain.Checkpoints[period.FirstCheckpoint : period.LastCheckpoint+1] {
		for _, applied := range checkpoint.Applied {
			if (applied.Payer == address || applied.Payee == address) && (reference == nil || applied.Reference == *reference) {
				ids = append(ids, applied.ID.String())
			}
		}
	}
	return ids
}

// requireStatement exports a statement, and checks its rows against the chain and its sums as a spreadsheet would.
func (a *testArchive) requireStatement(t testing.TB, address payment.Address, period statement.Range) *statement.Summary {
	t.Helper()
	var output bytes.Buffer
	summary, err := statement.Export(t.Context(), trust.NewChain(a.chain.Genesis), a, address, period, &output)
	require.NoError(t, err)
	rows, err := csv.NewReader(&output).ReadAll()
	require.NoError(t, err)
	parseCell := func(row []string, column string) int {
		value, _ := strconv.Atoi(row[slices.Index(rows[0], column)]) // an empty cell is 0
		return value
	}
	balance := parseCell(rows[1], "balance_minor")
	var ids []string
	for _, row := range rows[2 : len(rows)-1] {
		balance += parseCell(row, "credit_minor") - parseCell(row, "debit_minor")
		ids = append(ids, row[slices.Index(rows[0], "payment_id")][len("0x"):])
	}
	expectedIDs := listExpectedIDs(a.chain, address, period, nil)
	if closing := parseCell(rows[len(rows)-1], "balance_minor"); balance != closing || !slices.Equal(ids, expectedIDs) {
		t.Fatalf("statement %v has %d payments that lead to balance %d, expected %d payments and balance %d", period, len(ids), balance, len(expectedIDs), closing)
	}
	return summary
}

const smallImageInterval = 4

var version1ChainOptions = storagetest.Options{ValidatorCount: 4, WalletCount: 12, PaymentCount: 20, ImageInterval: smallImageInterval}

// newSmallChain returns a chain whose snapshots have a settled set from checkpoint 3 on.
func newSmallChain(t testing.TB, checkpointCount int) *storagetest.Chain {
	options := version1ChainOptions
	options.FirstRangedEpoch = 3
	return storagetest.NewChain(t, options, checkpointCount)
}

// newVersion1Chain returns a chain that the earlier archive formats can hold.
func newVersion1Chain(t testing.TB, checkpointCount int) *storagetest.Chain {
	return storagetest.NewChain(t, version1ChainOptions, checkpointCount)
}

func TestStatementsOfAllAccountsAcrossRestarts(t *testing.T) {
	chain, files := newSmallChain(t, 9), vfs.NewMem()
	for _, number := range []uint64{0, 3, 6} {
		restarted := openArchive(t, chain, files, "/archive")
		restarted.archiveThrough(t, number)
		restarted.close()
	}
	archive := openArchive(t, chain, files, "/archive")
	if _, err := archive.Archive.ListPayments(Query{}); !errors.Is(err, ErrLoading) {
		t.Fatalf("a query before Follow returned %v, expected ErrLoading", err)
	}
	archive.archiveThrough(t, 9)
	for index := range chain.Checkpoints[8].Header.AccountCount {
		for _, period := range []statement.Range{newRange(1, 8), newRange(4, 8), newRange(8, 8)} {
			archive.requireStatement(t, chain.State.GetKey(index), period)
		}
	}
}

// The opening accounts fill one chunk exactly, so the created ones start a chunk that has no base.
func TestBalancesAcrossChunkBases(t *testing.T) {
	const lastNumber = baseInterval + 4
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 1, WalletCount: ledger.AccountsPerChunk, PaymentCount: 4}, lastNumber+1)
	files := vfs.NewMem()
	archive := openArchive(t, chain, files, "/archive")
	archive.archiveThrough(t, lastNumber)
	archive.close()
	archive = openArchive(t, chain, files, "/archive")
	archive.archiveThrough(t, lastNumber+1)
	for _, index := range []uint32{0, ledger.AccountsPerChunk} {
		for _, last := range []uint64{2, baseInterval - 1, baseInterval, baseInterval + 1, lastNumber} {
			archive.requireStatement(t, chain.State.GetKey(index), newRange(last-1, last))
		}
	}
}

func TestQueriesByReferenceAndTime(t *testing.T) {
	chain := newSmallChain(t, 9)
	archive := openArchive(t, chain, vfs.NewMem(), "/archive")
	archive.archiveThrough(t, 9)
	query := Query{Address: chain.State.GetKey(0), Period: newRange(2, 7), Reference: &payment.Reference{1}, Limit: 2}
	var ids []string
	for isLast := false; !isLast; isLast = query.Cursor == "" {
		page, err := archive.Archive.ListPayments(query)
		require.NoError(t, err)
		for _, entry := range page.Payments {
			ids = append(ids, entry.PaymentID.String())
		}
		query.Cursor = page.NextCursor
	}
	if expected := listExpectedIDs(chain, query.Address, query.Period, query.Reference); len(ids) <= query.Limit || !slices.Equal(ids, expected) {
		t.Errorf("the reference selects %v, expected %v on several pages", ids, expected)
	}
	for _, query.Cursor = range []string{"!", "AAAA", "AAAAAAAAAAAAAAAA", "________________"} {
		if _, err := archive.Archive.ListPayments(query); !errors.Is(err, ErrCursor) {
			t.Errorf("cursor %q gives %v, expected ErrCursor", query.Cursor, err)
		}
	}
	fifthTime := time.UnixMilli(int64(chain.Checkpoints[5].Header.TimeMillis))
	for offset, expected := range map[time.Duration]uint64{-time.Hour: 1, 0: 5, time.Millisecond: 6, time.Hour: 0} {
		if number, err := archive.FindCheckpoint(fifthTime.Add(offset)); number != expected || errors.Is(err, statement.ErrNotCovered) != (expected == 0) {
			t.Errorf("FindCheckpoint at offset %v returned (%d, %v), expected %d", offset, number, err, expected)
		}
	}
}

func TestGapStartsAnotherRange(t *testing.T) {
	chain := newSmallChain(t, 8)
	source := &chainSource{chain: chain, firstNumber: 9, storedNumber: 12, images: map[uint64]*ledger.State{8: chain.State.Clone()}}
	for range 4 {
		chain.AppendCheckpoint(t)
	}
	files := vfs.NewMem()
	archive, late := openArchive(t, chain, files, "/archive"), openArchive(t, chain, files, "/late")
	archive.archiveThrough(t, 4)
	require.NoError(t, errors.Join(archive.CatchUp(t.Context(), source), late.CatchUp(t.Context(), source)))
	archive.close()
	archive = openArchive(t, chain, files, "/archive")
	require.NoError(t, archive.CatchUp(t.Context(), source))
	expected := []statement.Range{newRange(1, 3), newRange(9, 11)}
	if !slices.Equal(archive.GetCoverage().Ranges, expected) || !slices.Equal(late.GetCoverage().Ranges, expected[1:]) {
		t.Fatalf("the ranges are %v and, for a late start, %v; expected %v and the last of those", archive.GetCoverage().Ranges, late.GetCoverage().Ranges, expected)
	}
	archive.confirmHistory()
	for _, period := range expected {
		archive.requireStatement(t, chain.State.GetKey(0), period)
	}
	for _, period := range []statement.Range{newRange(2, 10), newRange(8, 11), newRange(9, 12)} {
		if _, err := statement.Export(t.Context(), trust.NewChain(chain.Genesis), archive, chain.State.GetKey(0), period, io.Discard); !errors.Is(err, statement.ErrNotCovered) {
			t.Errorf("the export of %v returned %v, expected ErrNotCovered", period, err)
		}
	}
}

func TestCrashAtEveryWriteResumes(t *testing.T) {
	chain, memory := newSmallChain(t, 5), vfs.NewCrashableMem()
	var crashes []*vfs.MemFS
	archive := openArchive(t, chain, storagetest.InterceptWrites(memory, func(errorfs.Op) error {
		crashes = append(crashes, storagetest.CloneFiles(memory, 0, 0))
		return nil
	}), "/archive")
	archive.archiveThrough(t, 4)
	archive.close()
	for _, files := range crashes {
		resumed := openArchive(t, chain, files, "/archive")
		resumed.archiveThrough(t, 5)
		resumed.requireStatement(t, chain.State.GetKey(0), newRange(1, 4))
		resumed.close()
	}
}

func TestArchiveIsBoundToNetwork(t *testing.T) {
	chain, files := newSmallChain(t, 0), vfs.NewMem()
	openArchive(t, chain, files, "/archive").close()
	chain.Genesis.NetworkID[0] ^= 1
	if err := New(Options{Directory: "/archive", Genesis: chain.Genesis, Accounts: chain.Accounts, FS: files}).Open(); err == nil {
		t.Fatal("the archive of another network opened")
	}
}

func TestExportRejectsLyingArchive(t *testing.T) {
	chain := newSmallChain(t, 6)
	archive, address, period := openArchive(t, chain, vfs.NewMem(), "/archive"), chain.State.GetKey(0), newRange(2, 5)
	archive.archiveThrough(t, 6)
	archive.requireStatement(t, address, period)
	requireRejected := func(name string) {
		t.Helper()
		if _, err := statement.Export(t.Context(), trust.NewChain(chain.Genesis), archive, address, period, io.Discard); !errors.Is(err, statement.ErrVerification) {
			t.Errorf("%s: Export returned %v, expected ErrVerification", name, err)
		}
	}
	for name, edit := range map[string]func(*statement.Page){
		"omitted payment":    func(page *statement.Page) { page.Payments = page.Payments[:6] },
		"repeated payment":   func(page *statement.Page) { page.Payments = append(page.Payments, page.Payments[6]) },
		"changed reference":  func(page *statement.Page) { page.Payments[0].Reference[9] ^= 1 },
		"outside period":     func(page *statement.Page) { page.Payments[0].Checkpoint = 1 },
		"omitted proof":      func(page *statement.Page) { page.Payments[0].Proof = nil },
		"omitted headers":    func(page *statement.Page) { page.Checkpoints = nil },
		"uncertified header": func(page *statement.Page) { page.Checkpoints[0].Certificate = nil },
		"changed time":       func(page *statement.Page) { page.Payments[0].Time = page.Payments[0].Time.Add(-time.Millisecond) },
		"endless pages":      func(page *statement.Page) { page.Payments = nil },
		"changed amount": func(page *statement.Page) {
			page.Payments[6].Amount++
			archive.recomputeID(t, &page.Payments[6])
		},
		"invented payment to self": func(page *statement.Page) {
			invented := page.Payments[6]
			invented.Payer, invented.Payee = address, address
			archive.recomputeID(t, &invented)
			page.Payments = append(page.Payments, invented)
		},
	} {
		archive.editPage = edit
		requireRejected(name)
	}
	archive.editPage = nil
	for name, edit := range map[string]func(uint64, *statement.BalanceProof){
		"changed proof":     func(_ uint64, proof *statement.BalanceProof) { proof.Proof[41] ^= 1 },
		"changed header":    func(_ uint64, proof *statement.BalanceProof) { proof.Header[140] ^= 1 },
		"changed signature": func(_ uint64, proof *statement.BalanceProof) { proof.Certificate[len(proof.Certificate)-40] ^= 1 },
		"other snapshot": func(number uint64, proof *statement.BalanceProof) {
			other, _ := archive.Archive.ProveBalance(address, number-1)
			*proof = *other
		},
		"account said to be new": func(number uint64, proof *statement.BalanceProof) {
			if number < period.FirstCheckpoint {
				proof.Proof = nil
			}
		},
	} {
		archive.editProof = edit
		requireRejected(name)
	}
}

func FuzzDecodeRows(f *testing.F) {
	f.Add((&paymentRow{payer: 1, payee: 7, fields: payment.Payment{Amount: 350}}).appendValue(nil))
	f.Add((&paymentRow{fields: payment.Payment{Amount: 350, Kind: payment.KindTransfer, LastEpoch: 9}}).appendValue(nil))
	f.Add(appendAccount([]byte{chunkDelta, 3}, ledger.Account{Balance: 9}))
	f.Add(snapshotRow{manifest: []byte{1}, certificate: []byte{2}}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		_ = applyChunkValue(make([]ledger.Account, 4), value)
		_, _ = decodeSnapshotRow(value)
		if row, err := decodePaymentRow(value); err == nil {
			if again, err := decodePaymentRow(row.appendValue(nil)); err != nil || again != row {
				t.Fatalf("the round trip of %+v gives %+v, %v", row, again, err)
			}
		}
	})
}
