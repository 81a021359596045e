package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// reserveModel runs random operations of one honest rider with two devices, of two readers, and of two depots with their own journals.
// A timeout is a crash at a random step, because each call has a new client and wallet.
type reserveModel struct {
	*reserveFixture
	random *rand.Rand
	// vouchers holds all that are signed, and signers their devices. A restore removes the latter.
	vouchers []payment.EndorsedVoucher
	signers  map[payment.Voucher]string
	fares    []Fare
	// reported holds the payments that a depot has reported as CaptureFinal.
	reported map[payment.ID]bool
}

var modelDevices = []string{"phone", "phone", "phone", "tablet"}

// chooseGateways returns nil for a correct one.
func (m *reserveModel) chooseGateways() []http.HandlerFunc {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(m.random.Uint64(), 0))
	unreliable := func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		fault, delay := random.IntN(4), time.Duration(random.IntN(30))*time.Second
		mutex.Unlock()
		if request.Method != http.MethodPost || fault == 0 {
			m.serveGateway(writer, request)
			return
		}
		delayed := request.Clone(context.Background())
		delayed.Body = io.NopCloser(bytes.NewReader(requireValue(io.ReadAll(request.Body))))
		if fault > 1 {
			time.AfterFunc(time.Duration(fault-2)*delay, func() { m.serveGateway(httptest.NewRecorder(), delayed) })
		}
		serveNothing(writer, request)
	}
	replay := m.serveReplay(m.getCertifiedNumber() - m.random.Uint64N(min(m.getCertifiedNumber(), 300)))
	return chooseElement(m.random, nil, nil, []http.HandlerFunc{unreliable}, []http.HandlerFunc{replay, unreliable}, []http.HandlerFunc{replay, serveNothing})
}

func (m *reserveModel) chooseTimeout() time.Duration {
	return chooseElement(m.random, time.Minute, time.Minute, time.Duration(1+m.random.IntN(25_000))*time.Millisecond)
}

// findCapture returns the amount that the ledger has captured for voucher, or 0.
func (m *reserveModel) findCapture(voucher *payment.Voucher) uint64 {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	for _, final := range m.outcomes {
		if final.fields.Kind == payment.KindCapture && final.fields.Reference == voucher.Reference {
			return final.fields.Amount
		}
	}
	return 0
}

func (m *reserveModel) openDevice(device string, timeout time.Duration, gateways []http.HandlerFunc) (err error) {
	amount, deadline := uint64(500*(1+m.random.IntN(4))), time.Now().Add(chooseElement(m.random, 100*time.Second, 5*time.Minute, 20*time.Minute))
	var status ReserveStatus
	m.runWallet(device, timeout, gateways, func(wallet *Wallet) {
		status, err = m.getFile(device).Open(limitTime(m.t, timeout), wallet, m.reserve.Operator, amount, deadline)
	})
	if m.t.Logf("open %s with %d until %s: %v", device, amount, deadline, err); err != nil {
		return err
	}
	requiredBalance := status.Available
	for _, signed := range m.vouchers {
		if !isExpired(signed.Voucher.ExpiresAt) && m.findCapture(&signed.Voucher) == 0 {
			requiredBalance += signed.Voucher.Amount
		}
	}
	require.GreaterOrEqual(m.t, status.Available, amount)
	require.GreaterOrEqual(m.t, m.readAccount(status.Address).Balance, requiredBalance)
	require.GreaterOrEqual(m.t, m.readAccount(payment.ComputeRegisterAddress(status.Address, payment.DeadlineRegister)).NextSequence, uint64(deadline.Unix()))
	return m.endorseReserve(device)
}

// tapReader signs a voucher, which a reader gets unless the tap fails.
func (m *reserveModel) tapReader() {
	device, request := chooseElement(m.random, modelDevices...), newFareRequest(uint64(100*(1+m.random.IntN(4))))
	signed, _, err := m.getFile(device).SignVoucher(request)
	if m.t.Logf("%s signs %d as number %d: %v", device, request.Amount, signed.Voucher.Number, err); err != nil {
		return
	}
	for _, earlier := range m.vouchers {
		require.NotEqual(m.t, getVoucherNumber(&earlier.Voucher), getVoucherNumber(&signed.Voucher))
	}
	m.vouchers, m.signers[signed.Voucher] = append(m.vouchers, signed), device
	if m.random.IntN(5) == 0 {
		return
	}
	path := filepath.Join(m.directory, chooseElement(m.random, "bus", "tram"))
	reader := requireValue(OpenFareReader(FareReaderConfig{NetworkID: m.GetID(), Operator: m.reserve.Operator, Path: path, Limit: 1e6, CaptureMargin: time.Second}))
	if err := reader.AcceptVoucher(Fare{Type: FareSingle, Amount: request.Amount, Voucher: signed}, request.Reference); !errors.Is(err, ErrVoucherRejected) {
		require.NoError(m.t, err)
		m.fares = append(m.fares, Fare{Type: FareSingle, Amount: request.Amount, Voucher: signed})
	}
	require.NoError(m.t, reader.Close())
	tornTail := chooseElement(m.random, "", `{"type":"sin`, "\x00\x00\x00")
	require.NoError(m.t, os.WriteFile(path, append(requireValue(os.ReadFile(path)), tornTail...), 0o600))
}

func (m *reserveModel) repeatRequests() {
	for voucher, device := range m.signers {
		if !isExpired(voucher.ExpiresAt) {
			repeated, _, err := m.getFile(device).SignVoucher(payment.Request{Payee: voucher.Operator, Amount: voucher.Amount, Reference: voucher.Reference})
			require.NoError(m.t, err)
			require.Equal(m.t, voucher, repeated.Voucher)
		}
	}
}

// checkDepot compares each result with the ledger. With a correct gateway and a minute, all must be known.
func (m *reserveModel) checkDepot(timeout time.Duration, gateways []http.HandlerFunc, fares []Fare) {
	time.Sleep(2 * fakeEpochDuration) // Two journals that sign within one epoch cannot tell which has sent the payment (KB1730).
	journalName := chooseElement(m.random, "north", "north", "south")
	captures := m.runDepot(journalName, timeout, fares, gateways...)
	require.Len(m.t, captures, len(fares))
	for index, capture := range captures {
		m.t.Logf("%s: %+v", journalName, capture)
		capturedAmount := m.findCapture(&fares[index].Voucher.Voucher)
		require.False(m.t, capture.IsOwnerDishonest)
		switch capture.Status {
		case CaptureFinal, CaptureEarlier:
			require.Equal(m.t, capturedAmount, capture.Amount)
			require.False(m.t, capture.Status == CaptureFinal && m.reported[capture.PaymentID], "two reports count one payment")
			m.reported[capture.PaymentID] = m.reported[capture.PaymentID] || capture.Status == CaptureFinal
		case CaptureLost:
			require.Equal(m.t, LossExpired, capture.Loss)
			require.Zero(m.t, capturedAmount)
		case CaptureUnattributed:
			require.True(m.t, capturedAmount > 0 || capture.Loss == LossExpired, "an uncaptured fare has no cause")
		default:
			require.True(m.t, gateways != nil || timeout < time.Minute, capture.Detail)
		}
	}
}

func (m *reserveModel) readLogs() (fares []Fare) {
	for _, name := range []string{"bus", "tram"} {
		logged, err := ReadFares(filepath.Join(m.directory, name))
		require.True(m.t, err == nil || errors.Is(err, os.ErrNotExist), err)
		fares = append(fares, logged...)
	}
	var submittedFares []Fare
	for _, fare := range fares {
		require.NotZero(m.t, fare.TapID)
		fare.TapID = payment.Reference{} // The reader has set it.
		submittedFares = append(submittedFares, fare)
	}
	require.ElementsMatch(m.t, m.fares, submittedFares)
	return fares
}

// restorePhone captures all vouchers first, because only the ledger can show that the backup is old.
func (m *reserveModel) restorePhone() {
	if _, err := os.Stat(m.getFile("backup").Path); err != nil {
		return
	}
	var fares []Fare
	for _, signed := range m.vouchers {
		fares = append(fares, Fare{Type: FareSingle, Amount: signed.Voucher.Amount, Voucher: signed})
	}
	m.checkDepot(time.Minute, nil, fares)
	m.copyFile("backup", "phone")
	clear(m.signers)
	if err := m.openDevice("phone", time.Minute, nil); err != nil {
		require.ErrorIs(m.t, err, ErrReserveLocked)
	}
}

func (m *reserveModel) runOperation() {
	device, timeout, gateways := chooseElement(m.random, modelDevices...), m.chooseTimeout(), m.chooseGateways()
	switch operation := m.random.IntN(20); {
	case operation < 5:
		_ = m.openDevice(device, timeout, gateways)
	case operation < 11:
		m.tapReader()
	case operation < 14:
		m.checkDepot(timeout, gateways, m.readLogs())
	case operation == 14:
		m.runCall(timeout, gateways, func(c *Client) { _, _, _ = c.ReleaseReserve(limitTime(m.t, timeout), payerKey, m.reserve) })
	case operation == 15:
		m.runWallet(device, timeout, gateways, func(wallet *Wallet) {
			for _, pending := range wallet.ListPending() {
				_, _ = wallet.Cancel(limitTime(m.t, timeout), pending.ComputeID(m.GetID()))
			}
		})
	case operation == 16:
		m.exceedRetention()
	case operation == 17:
		time.Sleep(time.Duration(m.random.IntN(200)) * time.Second)
	case operation == 18:
		m.restorePhone()
	default:
		if _, err := os.Stat(m.getFile("phone").Path); err == nil {
			m.copyFile("phone", "backup")
		}
	}
	m.repeatRequests()
}

func TestReserveModel(t *testing.T) {
	for seed := range *modelSeedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWithReserve(t, func(t *testing.T, f *reserveFixture) {
				m := &reserveModel{reserveFixture: f, random: rand.New(rand.NewPCG(seed, 0)), signers: map[payment.Voucher]string{}, reported: map[payment.ID]bool{}}
				for range 50 {
					m.runOperation()
				}
				m.checkDepot(time.Minute, nil, m.readLogs())
				time.Sleep(21 * time.Minute) // Every lock has passed.
				require.NoError(t, m.openDevice("phone", time.Minute, nil))
			})
		})
	}
}
