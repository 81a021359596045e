package client

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// depotVectors holds the decisions that the depots of both SDKs must share.
type depotVectors struct {
	Fares  map[string]Fare
	Merges []struct {
		Fares               []string
		Journaled, Expected string
		JournaledStatus     payment.Status `json:"journaled_status"`
		CapturesOpenHolds   bool           `json:"captures_open_holds"`
	}
	Refusals []struct {
		Balance        uint64
		RegisterExpiry uint64 `json:"register_expiry"`
		RegisterBits   uint64 `json:"register_bits"`
		Cutoff, Now    int64
		Expected       string
	}
}

func readDepotVectors(t *testing.T) (vectors depotVectors) {
	require.NoError(t, json.Unmarshal(requireValue(os.ReadFile("../testdata/depot_vectors.json")), &vectors))
	require.NotEmpty(t, vectors.Merges)
	require.NotEmpty(t, vectors.Refusals)
	return vectors
}

func TestDepotCapturesOneFareOfAVoucherAndReportsFurtherExits(t *testing.T) {
	vectors, voucher := readDepotVectors(t), signFare(0, 800, 1000).Voucher
	for _, test := range vectors.Merges {
		d := &depot{network: fareNetwork, key: transportKey}
		if fare, isJournaled := vectors.Fares[test.Journaled]; isJournaled {
			d.records = map[payment.Voucher]journalRecord{voucher.Voucher: {Status: test.JournaledStatus, Payment: transportKey.SignCapture(fareNetwork, &voucher.Voucher, fare.Amount, 9), Type: fare.Type, TapID: fare.TapID}}
		}
		var fares []Fare
		for _, name := range test.Fares {
			fare := vectors.Fares[name]
			fare.Voucher = voucher
			fares = append(fares, fare)
		}
		_, captures := d.mergeFares(fares, test.CapturesOpenHolds)
		var results string
		for _, capture := range captures {
			results += fmt.Sprintf("%s %d;", strings.TrimSpace(string(capture.Status)+" "+string(capture.Loss)), capture.Amount)
		}
		require.Equal(t, test.Expected, results)
	}
}

func TestDepotClassifiesRefusalsAsPublished(t *testing.T) {
	for _, test := range readDepotVectors(t).Refusals {
		capture := Capture{Amount: 200, Status: CaptureUnknown}
		account := Account{Account: payment.Account{Balance: test.Balance}, Checkpoint: payment.Checkpoint{Cutoff: time.Unix(test.Cutoff, 0)}}
		register := Account{Account: payment.Account{NextSequence: test.RegisterExpiry<<payment.VouchersPerRegister | test.RegisterBits}, Checkpoint: account.Checkpoint}
		classifyRefusal(&capture, &payment.Voucher{Number: 33, ExpiresAt: 5000}, account, register, payment.CaptureGrace{}, time.Unix(test.Now, 0))
		require.Equal(t, test.Expected, fmt.Sprintf("%s/%s/%t", capture.Status, capture.Loss, capture.IsOwnerDishonest), "%+v", test)
	}
}
