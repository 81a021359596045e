package archive

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// periodSource is a statement.PeriodSource that adds numberOffset to the results of FindCheckpoint.
type periodSource struct {
	*testArchive
	numberOffset int
	onPoll       func()
}

func (s periodSource) GetCoverage(context.Context) (*statement.Coverage, error) {
	if s.onPoll != nil {
		s.onPoll()
	}
	return new(s.Archive.GetCoverage()), nil
}

func (s periodSource) FindCheckpoint(_ context.Context, instant time.Time) (uint64, error) {
	_, formatErr := instant.UTC().MarshalText() // The API takes RFC 3339.
	number, err := s.Archive.FindCheckpoint(instant)
	return uint64(int(number) + s.numberOffset), errors.Join(formatErr, err)
}

func (s periodSource) resolvePeriod(t *testing.T, fromText, toText string) (statement.Period, error) {
	from, fromErr := statement.ParseBound(fromText, false)
	to, toErr := statement.ParseBound(toText, true)
	require.NoError(t, errors.Join(fromErr, toErr))
	return statement.ResolvePeriod(t.Context(), trust.NewChain(s.chain.Genesis), s, s.chain.State.GetKey(0), from, to)
}

func (a *testArchive) getTime(number uint64) time.Time {
	return time.UnixMilli(int64(a.chain.Checkpoints[number].Header.TimeMillis))
}

func (a *testArchive) formatTime(number uint64, offsetMillis int) string {
	return a.getTime(number).Add(time.Duration(offsetMillis) * time.Millisecond).Format(time.RFC3339Nano)
}

func TestAdjacentPeriodsHaveEveryCheckpointOnce(t *testing.T) {
	source := periodSource{testArchive: openArchive(t, newSmallChain(t, 12), vfs.NewMem(), "/archive")}
	source.archiveThrough(t, 5)
	complete := openArchive(t, source.chain, vfs.NewMem(), "/archive")
	complete.archiveThrough(t, 12)
	boundary := source.formatTime(6, 1)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(source.getTime(6)) + 100*time.Millisecond)
		source.onPoll = func() {
			if time.Since(source.getTime(6)) > 5*time.Second {
				source.Archive = complete.Archive
			}
		}
		first, err := source.resolvePeriod(t, "", boundary)
		require.NoError(t, err)
		second, err := source.resolvePeriod(t, boundary, "")
		require.NoError(t, err)
		require.Equal(t, []statement.Period{{Range: newRange(1, 6)}, {Range: newRange(7, 11), IsOpen: true}}, []statement.Period{first, second})
	})
}

func TestPeriodNeedsProofOfItsEnd(t *testing.T) {
	source := periodSource{testArchive: openArchive(t, newSmallChain(t, 6), vfs.NewMem(), "/archive")}
	source.archiveThrough(t, 6)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(source.getTime(6)))
		for _, to := range []string{"", source.formatTime(5, 1), "9999-12-31"} {
			_, err := source.resolvePeriod(t, "", to)
			require.ErrorIs(t, err, statement.ErrNotCovered, "to %q", to)
		}
	})
}

func TestFalseCheckpointOfTimeIsRejected(t *testing.T) {
	archive := openArchive(t, newSmallChain(t, 9), vfs.NewMem(), "/archive")
	archive.archiveThrough(t, 9)
	for _, offset := range []int{-5, -4, -1, 1} {
		for _, bounds := range [][2]string{{archive.formatTime(5, 0), "8"}, {"", archive.formatTime(5, 0)}} {
			_, err := periodSource{testArchive: archive, numberOffset: offset}.resolvePeriod(t, bounds[0], bounds[1])
			assert.ErrorIs(t, err, statement.ErrVerification, "offset %d, bounds %q", offset, bounds)
		}
	}
}

func TestPeriodIsResolvedAndNeverShortenedByGap(t *testing.T) {
	pruned, files := newPrunedSource(t), vfs.NewMem()
	source := periodSource{testArchive: openArchive(t, pruned.chain, files, "/archive")}
	late := periodSource{testArchive: openArchive(t, pruned.chain, files, "/late")}
	source.archiveThrough(t, 5)
	require.NoError(t, errors.Join(source.CatchUp(t.Context(), pruned), late.CatchUp(t.Context(), pruned)))
	require.Equal(t, []statement.Range{newRange(1, 4), newRange(9, 11)}, source.Archive.GetCoverage().Ranges)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(source.getTime(11)))
		var notCovered statement.Range
		format := source.formatTime
		for _, test := range []struct {
			from, to string
			expected statement.Range
		}{
			{"", "", notCovered},
			{"3", "", notCovered},
			{"", "10", notCovered},
			{"10", "", newRange(10, 11)},
			{"", "3", newRange(1, 3)},
			{"0000-01-01T00:00:00+01:00", format(3, 1), newRange(1, 3)},
			{format(9, 0), format(11, 0), newRange(9, 10)},
			{format(8, 1), "9999-12-31", newRange(9, 11)},
			{format(2, 1), format(2, 9), newRange(3, 2)},
			{"", format(1, 0), newRange(1, 0)},
			{format(3, 0), "2100-01-01", notCovered},
			{format(7, 0), format(11, 0), notCovered},
			{format(3, 0), format(7, 0), notCovered},
			{format(6, 0), format(7, 0), notCovered},
			{"", "2020-12-31", notCovered},
			{"9", "0001-01-01T00:00:00Z", notCovered},
			{"2100-01-01", "", notCovered},
			{format(2, 9), format(2, 1), notCovered},
			{"3", "2", notCovered},
		} {
			period, err := source.resolvePeriod(t, test.from, test.to)
			if period.Range != test.expected || errors.Is(err, statement.ErrNotCovered) != (test.expected == notCovered) {
				t.Errorf("from %q to %q gives %v and %v, expected %v", test.from, test.to, period, err, test.expected)
			} else if err == nil {
				source.requireStatement(t, pruned.chain.State.GetKey(0), period.Range)
			}
		}
		_, err := late.resolvePeriod(t, "", "")
		require.ErrorIs(t, err, statement.ErrNotCovered, "a gap at checkpoint 1")
		_, err = late.Archive.ListPayments(Query{Address: pruned.chain.State.GetKey(0)})
		require.ErrorIs(t, err, statement.ErrNotCovered, "a list with a gap at checkpoint 1")
	})
}

func TestExportRejectsFalseRowsThatBalance(t *testing.T) {
	chain := newSmallChain(t, 6)
	archive, address, period := openArchive(t, chain, vfs.NewMem(), "/archive"), chain.State.GetKey(0), newRange(1, 5)
	archive.archiveThrough(t, 6)
	for name, edit := range map[string]func(credit, debit *statement.Entry){
		"other payer":    func(credit, _ *statement.Entry) { credit.Payer = payment.Address{7} },
		"other payee":    func(_, debit *statement.Entry) { debit.Payee = payment.Address{7} },
		"raised amounts": func(credit, debit *statement.Entry) { credit.Amount += 5000; debit.Amount += 5000 },
		"debit as void": func(credit, debit *statement.Entry) {
			require.Greater(t, credit.Amount, debit.Amount)
			credit.Amount, debit.Amount, debit.Payee = credit.Amount-debit.Amount, 0, address
		},
	} {
		archive.editPage = func(page *statement.Page) {
			complete, err := archive.Archive.ListPayments(Query{Address: address, Period: period, HasProofs: true, Limit: statement.MaxPageSize})
			require.NoError(t, err)
			*page = *complete
			var credit, debit *statement.Entry
			for index := range page.Payments {
				if entry := &page.Payments[index]; entry.Payer != address && (credit == nil || entry.Amount > credit.Amount) {
					credit = entry
				} else if entry.Payee != address && (debit == nil || entry.Amount < debit.Amount) {
					debit = entry
				}
			}
			edit(credit, debit)
			archive.recomputeID(t, credit)
			archive.recomputeID(t, debit)
		}
		_, err := statement.Export(t.Context(), trust.NewChain(chain.Genesis), archive, address, period, io.Discard)
		assert.ErrorIs(t, err, statement.ErrVerification, name)
	}
}

func TestPageWithProofsHasBoundedSize(t *testing.T) {
	const lastNumber = 700
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 50, WalletCount: 2, PaymentCount: 1}, lastNumber+1)
	archive := openArchive(t, chain, vfs.NewMem(), "/archive")
	archive.archiveThrough(t, lastNumber+1)
	query := Query{Address: chain.State.GetKey(0), HasProofs: true, Limit: statement.MaxPageSize}
	first, err := archive.Archive.ListPayments(query)
	require.NoError(t, err)
	require.NotEmpty(t, first.NextCursor)
	require.Less(t, len(first.Payments), query.Limit)
	archive.editPage = func(page *statement.Page) { *page = *first }
	archive.requireStatement(t, query.Address, newRange(1, lastNumber))
}
