package client

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

// KB1823. Each range of zeros includes the line break before the last line.
func TestZerosThatSpanTwoFaresAreReportedAsDamage(t *testing.T) {
	path, line := filepath.Join(t.TempDir(), "log"), append(requireValue(statefile.EncodeObject(signFare(0, 1, 1))), '\n')
	size := len(line)
	for _, zeroed := range [][2]int{{2*size - 100, 2*size + 100}, {2*size - 1, 3 * size}, {size + 100, 3 * size}, {size, 3 * size}, {0, 3 * size}} {
		content := bytes.Repeat(line, 3)
		clear(content[zeroed[0]:zeroed[1]])
		require.NoError(t, os.WriteFile(path, content, 0o600))
		fares, err := ReadFares(path)
		require.ErrorContains(t, err, ", line ", "zeroed range %v", zeroed)
		require.Len(t, fares, zeroed[0]/size)
		_, err = OpenFareReader(FareReaderConfig{NetworkID: fareNetwork, Operator: transportKey.GetAddress(), Path: path, Limit: 2000})
		require.ErrorContains(t, err, ", line ")
		require.Equal(t, content, requireValue(os.ReadFile(path)))
	}
}

func TestLongestLinesCanBeTorn(t *testing.T) {
	fare := signFare(math.MaxUint16-1, math.MaxUint64, math.MaxUint64)
	fare.Type, fare.TapID = FareCompletion, payment.Reference{1}
	record := journalRecord{
		Status: payment.StatusDuplicate, Epoch: math.MaxUint64, Type: fare.Type, TapID: fare.TapID,
		Payment: transportKey.SignCapture(fareNetwork, &fare.Voucher.Voucher, fare.Amount, math.MaxUint32),
	}
	require.Less(t, len(requireValue(statefile.EncodeObject(record))), maxJournalLineBytes)

	path, line := filepath.Join(t.TempDir(), "log"), append(requireValue(statefile.EncodeObject(fare)), '\n')
	require.NoError(t, os.WriteFile(path, slices.Concat(line, make([]byte, 100), line[100:]), 0o600))
	require.Len(t, requireValue(ReadFares(path)), 1)
}
