package client

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

var (
	fareNetwork            = payment.NetworkID{7}
	riderKey, transportKey = payment.NewKey([32]byte{1}), payment.NewKey([32]byte{2})
	riderReserve           = payment.Reserve{Owner: riderKey.GetAddress(), Operator: transportKey.GetAddress(), VoucherKey: riderKey.GetAddress()}
	fareDeadline           = uint64(time.Now().Add(720 * time.Hour).Unix())
)

// createReserveFile returns an endorsed file as ReserveFile.Open leaves it.
func createReserveFile(t testing.TB, balance uint64) ReserveFile {
	file := ReserveFile{Path: filepath.Join(t.TempDir(), "reserve"), Key: riderKey}
	encoded, err := statefile.EncodeObject(reserveState{Format: reserveFileFormat, Network: fareNetwork, Reserve: riderReserve, Balance: balance, Deadline: fareDeadline})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file.Path, encoded, 0o600))
	require.NoError(t, file.AddEndorsement(transportKey.SignEndorsement(fareNetwork, riderReserve, balance, fareDeadline)))
	return file
}

func openTestReader(t testing.TB, path string, limit uint64) *FareReader {
	reader, err := OpenFareReader(FareReaderConfig{NetworkID: fareNetwork, Operator: transportKey.GetAddress(), Path: path, Limit: limit})
	require.NoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	return reader
}

func newFareRequest(amount uint64) payment.Request {
	reference, _ := NewReference()
	return payment.Request{Payee: transportKey.GetAddress(), Amount: amount, Reference: reference}
}

// signFare signs without a reserve file, as a dishonest rider can.
func signFare(number uint16, amount, endorsedAmount uint64) Fare {
	voucher := payment.Voucher{Reserve: riderReserve, Number: number, Amount: amount, ExpiresAt: fareDeadline, Reference: newFareRequest(amount).Reference}
	riderKey.SignVoucher(fareNetwork, &voucher)
	return Fare{Type: FareSingle, Amount: amount, Voucher: payment.EndorsedVoucher{Voucher: voucher, Endorsement: transportKey.SignEndorsement(fareNetwork, riderReserve, endorsedAmount, fareDeadline)}}
}

func TestReserveFileSignsEachNumberOnceAndNoMoreThanItsBalance(t *testing.T) {
	file := createReserveFile(t, 400)
	for number := range 40 {
		request := newFareRequest(10)
		voucher, status, err := file.SignVoucher(request)
		require.NoError(t, err)
		require.NoError(t, voucher.Verify(fareNetwork))
		require.EqualValues(t, number, voucher.Voucher.Number)
		require.EqualValues(t, 390-10*number, status.Available)
		repeated, _, err := file.SignVoucher(request)
		require.NoError(t, err)
		require.Equal(t, voucher, repeated)
	}
	_, _, err := file.SignVoucher(newFareRequest(1))
	require.ErrorIs(t, err, ErrReserveExhausted)
	_, _, err = file.SignVoucher(payment.Request{Payee: riderKey.GetAddress(), Amount: 1})
	require.ErrorIs(t, err, ErrSaleMismatch)
	require.ErrorIs(t, file.AddEndorsement(transportKey.SignEndorsement(fareNetwork, payment.Reserve{}, 1, fareDeadline)), payment.ErrInvalidEndorsement)
}

func TestRegisterIsReusedOnlyAfterItsVouchersHaveExpired(t *testing.T) {
	state := &reserveState{}
	takeNumber := func(checkpointTime int64, expiresAt uint64) uint16 {
		state.Checkpoint.Cutoff = time.Unix(checkpointTime, 0)
		number, err := state.takeNumber(expiresAt)
		require.NoError(t, err)
		return number
	}
	require.Equal(t, []uint16{0, 32, 1, 64, 0}, []uint16{takeNumber(0, 1000), takeNumber(0, 2000), takeNumber(0, 1000), takeNumber(1000, 3000), takeNumber(1100, 4000)})
}

func TestReaderRejectsWhatItCannotCapture(t *testing.T) {
	reader, stranger := openTestReader(t, filepath.Join(t.TempDir(), "log"), 2000), payment.NewKey([32]byte{3})
	for expected, edit := range map[string]func(*Fare, *payment.Voucher){
		"not signed by the voucher key": func(_ *Fare, v *payment.Voucher) { v.Number++ },
		"endorsement is not signed":     func(f *Fare, _ *payment.Voucher) { f.Voucher.Endorsement.Amount++ },
		"for this reserve":              func(_ *Fare, v *payment.Voucher) { v.ExpiresAt++; riderKey.SignVoucher(fareNetwork, v) },
		"unknown key": func(f *Fare, _ *payment.Voucher) {
			f.Voucher.Endorsement = stranger.SignEndorsement(fareNetwork, riderReserve, 1000, fareDeadline)
		},
		"its operator":    func(_ *Fare, v *payment.Voucher) { v.Operator = stranger.GetAddress() },
		"the fare is":     func(f *Fare, _ *payment.Voucher) { f.Amount++ },
		"its reference":   func(_ *Fare, v *payment.Voucher) { v.Reference[0]++; riderKey.SignVoucher(fareNetwork, v) },
		"for its capture": func(_ *Fare, v *payment.Voucher) { v.ExpiresAt = uint64(time.Now().Add(time.Hour).Unix()) },
	} {
		fare := signFare(0, 200, 1000)
		reference := fare.Voucher.Voucher.Reference
		edit(&fare, &fare.Voucher.Voucher)
		err := reader.AcceptVoucher(fare, reference)
		require.ErrorIs(t, err, ErrVoucherRejected)
		require.ErrorContains(t, err, expected)
	}
}

// The bound of docs/reserves.md: each reader accepts at most its limit of one reserve, also across restarts, with any numbers and endorsements.
func TestDishonestRiderCostsAtMostTheLimitOfEachReader(t *testing.T) {
	const readerCount, limit, amount = 3, 1000, 200
	var accepted uint64
	for range readerCount {
		path := filepath.Join(t.TempDir(), "log")
		for attempt := range 30 {
			reader, fare := openTestReader(t, path, limit), signFare(uint16(attempt/2), amount, uint64(2*amount+attempt/10))
			if reader.AcceptVoucher(fare, fare.Voucher.Voucher.Reference) == nil {
				accepted += amount
			}
			require.NoError(t, reader.Close())
		}
		fares, err := ReadFares(path)
		require.NoError(t, err)
		var numbers []uint16
		for _, fare := range fares {
			numbers = append(numbers, fare.Voucher.Voucher.Number)
		}
		require.Equal(t, []uint16{0, 1, 5, 6, 10}, numbers, "each number once, and two fares for each endorsement")
	}
	require.EqualValues(t, readerCount*limit, accepted)
}

func TestLogSurvivesACutLastLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	line, err := json.Marshal(signFare(0, 200, 1000))
	require.NoError(t, err)
	for _, content := range []string{string(line), string(line) + "\r\n\r\n", string(line) + "\n" + string(line[:50])} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		reader, fare := openTestReader(t, path, 1000), signFare(1, 200, 1000)
		require.NoError(t, reader.AcceptVoucher(fare, fare.Voucher.Voucher.Reference))
		require.NoError(t, reader.Close())
		fares, err := ReadFares(path)
		require.NoError(t, err)
		require.Len(t, fares, 2)
	}
	for _, content := range []string{"voltra-key-1:00", strings.Repeat(string(line)+"\r", 2), strings.Repeat(string(line), 2)} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err = OpenFareReader(FareReaderConfig{Path: path, Limit: 1})
		require.ErrorContains(t, err, "line 1")
	}
}

func TestFileOfAnotherKindIsRejectedAndStaysUnchanged(t *testing.T) {
	createLineFile := func(value any) string {
		path := filepath.Join(t.TempDir(), "lines")
		line, err := json.Marshal(value)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, line, 0o600))
		return path
	}
	fare := signFare(0, 200, 1000)
	logPath := createLineFile(&fare)
	journalPath := createLineFile(&journalRecord{Type: FareSingle, Payment: transportKey.SignCapture(fareNetwork, &fare.Voucher.Voucher, 200, 10)})
	reservePath := createReserveFile(t, 1000).Path
	openLog := func(path string) error {
		_, err := OpenFareReader(FareReaderConfig{Path: path, Limit: 1})
		return err
	}
	openJournal := func(path string) error {
		_, _, err := statefile.OpenLog(path, maxJournalLineBytes, (*journalRecord).checkFields)
		return err
	}
	for _, test := range []struct {
		openFile           func(string) error
		path, expectedText string
	}{
		{openLog, reservePath, "no log of fares"},
		{openLog, journalPath, "no log of fares"},
		{openJournal, reservePath, "no journal of captures"},
		{openJournal, logPath, "no journal of captures"},
	} {
		before, err := os.ReadFile(test.path)
		require.NoError(t, err)
		require.ErrorContains(t, test.openFile(test.path), test.expectedText)
		after, err := os.ReadFile(test.path)
		require.NoError(t, err)
		require.Equal(t, before, after)
	}
}

// BenchmarkTap includes both writes to disk and the text form of the voucher. The reserve file has up to 100 uncaptured vouchers.
func BenchmarkTap(b *testing.B) {
	var file ReserveFile
	var reader *FareReader
	var durations []time.Duration
	for count := 0; b.Loop(); count++ {
		if count%100 == 0 {
			b.StopTimer()
			file, reader = createReserveFile(b, 100), openTestReader(b, filepath.Join(b.TempDir(), "log"), 100)
			b.StartTimer()
		}
		startTime, request, fare := time.Now(), newFareRequest(1), Fare{Type: FareSingle, Amount: 1}
		voucher, _, err := file.SignVoucher(request)
		require.NoError(b, err)
		text, _ := voucher.MarshalText()
		require.NoError(b, fare.Voucher.UnmarshalText(text))
		require.NoError(b, reader.AcceptVoucher(fare, request.Reference))
		durations = append(durations, time.Since(startTime))
	}
	slices.Sort(durations)
	for name, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percent/100].Seconds()*1000, name)
	}
}
