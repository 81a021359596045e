package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

// maxConcurrentCaptures stays below the waiting payments that a gateway allows one client.
const maxConcurrentCaptures = 128

// maxJournalLineBytes bounds a torn line of the journal, whose lines have about 770 to 930 bytes.
const maxJournalLineBytes = 1024

// maxCaptureEpochDistance exceeds the distance from a recent checkpoint to the last epoch of any capture that was signed on its chain.
const maxCaptureEpochDistance = 32

// CaptureStatus is the state of one voucher after Client.CaptureFares.
type CaptureStatus string

// Only CaptureFinal and CaptureEarlier mean that money has moved. CaptureFinal is the first report of that fare.
// A capture that a restore of the network has lost is sent again, and is then CaptureEarlier with another PaymentID.
const (
	CaptureFinal   CaptureStatus = "captured"
	CaptureEarlier CaptureStatus = "captured_earlier"
	// CaptureOpen is a hold without its completion, or the reverse, that can still be captured.
	CaptureOpen CaptureStatus = "open"
	// CaptureLost is proven not to be captured. A later call tries again, which succeeds for LossUnfunded after a deposit.
	CaptureLost CaptureStatus = "lost"
	// CaptureUnattributed cannot be captured, because its number is used, and nothing proves by which voucher.
	// A call with another journal can have captured it. With LossExpired, the ledger no longer shows whether the number
	// was used, so the fare is lost unless another journal has its capture.
	CaptureUnattributed CaptureStatus = "unattributed"
	// CaptureUnknown has no verified outcome yet. Repeat the call.
	CaptureUnknown CaptureStatus = "unknown"
)

// Loss is why a voucher cannot be captured.
type Loss string

// Causes of a loss.
const (
	// LossNumberUsed means that another voucher with the number has a final capture.
	LossNumberUsed Loss = "number_used"
	LossUnfunded   Loss = "unfunded"
	LossExpired    Loss = "expired"
	// LossSecondExit is a fare of a voucher that another fare has used. A rider who taps out at two gates causes one too, as do two readers that show one reference.
	LossSecondExit Loss = "second_exit"
	// LossInvalid is a fare that no reader of this operator accepts.
	LossInvalid Loss = "invalid"
)

// Capture is the result for one voucher.
type Capture struct {
	Reserve   payment.Address   `json:"reserve"`
	Owner     payment.Address   `json:"owner"`
	Number    uint16            `json:"number"`
	Reference payment.Reference `json:"reference"`
	// Amount has been captured, or else is due.
	Amount    uint64        `json:"amount,string"`
	Status    CaptureStatus `json:"status"`
	Loss      Loss          `json:"loss,omitempty"`
	PaymentID payment.ID    `json:"payment_id,omitzero"`
	Detail    string        `json:"detail,omitempty"`
	// IsOwnerDishonest is proven: the owner has signed a number twice, reused a register early, or signed more than the reserve holds.
	IsOwnerDishonest bool `json:"owner_dishonest,omitempty"`
}

func (c *Capture) setCaptured(status CaptureStatus, signed *payment.Signed, network payment.NetworkID) {
	c.Status, c.Loss, c.Amount, c.PaymentID, c.Detail = status, "", signed.Amount, signed.ComputeID(network), ""
}

// DepotConfig configures Client.CaptureFares.
type DepotConfig struct {
	// Key is the operator's key.
	Key *payment.Key
	// JournalPath is the file that records each capture before it is sent. The ledger captures a voucher once without it,
	// but a repeated upload then takes as long as a loss, and can end as CaptureUnattributed.
	JournalPath string
	// CapturesOpenHolds captures a hold without a completion in full, and a completion without its hold.
	CapturesOpenHolds bool
}

// journalRecord is the latest capture of a voucher. Its Status is pending until the outcome is verified.
type journalRecord struct {
	Status  payment.Status `json:"status"`
	Payment payment.Signed `json:"payment"`
	// Epoch is that of the outcome. No earlier checkpoint can explain a refusal, because it can precede a deposit.
	Epoch uint64 `json:"epoch,omitempty"`
	// Type and TapID are those of the fare whose amount it captures.
	Type  FareType          `json:"type"`
	TapID payment.Reference `json:"tap_id,omitzero"`
	// IsLate means that the capture is final, that its voucher had expired when this was recorded, and that no earlier checkpoint was proven to have it.
	IsLate bool `json:"late,omitempty"`
}

func (r *journalRecord) checkFields() error {
	if r.Payment == (payment.Signed{}) {
		return errors.New(`the field "payment" is missing, so the file is no journal of captures`)
	}
	return nil
}

// depot is one call of CaptureFares.
type depot struct {
	client  *Client
	network payment.NetworkID
	key     *payment.Key
	journal *statefile.Log[journalRecord]
	// startTime follows the signing of all fares.
	startTime time.Time
	// records holds the journal as it was opened, and journaledCaptures its last final capture of each number.
	records           map[payment.Voucher]journalRecord
	journaledCaptures map[voucherNumber]payment.Signed
	// registerReads maps the address of a register to the func() (Account, error) that reads it once.
	registerReads sync.Map
	// fetchLatestHeader asks the gateways once.
	fetchLatestHeader func() (*ledger.Header, error)

	finalMutex    sync.Mutex
	finalCaptures map[voucherNumber]payment.Signed // of this call
	// lateAmounts has the amount of each late capture, also those of earlier calls.
	lateAmounts map[payment.Voucher]uint64
	// uncheckedLateRecords has the late captures of this call by the address of their register, until checkLateCaptures.
	uncheckedLateRecords map[payment.Address][]journalRecord

	epochLock       chan struct{} // capacity 1; guards the following fields, also during a request
	lastEpoch       uint64
	lastEpochReadAt time.Time
}

// CaptureFares captures the vouchers of fares, which can come from any readers, in any order and any number of times.
// It returns one result for each voucher, and one for each LossSecondExit. ctx limits the whole call, and a loss takes about 20 s.
// An error is about the journal.
func (c *Client) CaptureFares(ctx context.Context, config DepotConfig, fares []Fare) (captures []Capture, err error) {
	journal, records, err := statefile.OpenLog(config.JournalPath, maxJournalLineBytes, (*journalRecord).checkFields)
	if errors.Is(err, inputfile.ErrTooLarge) {
		return nil, fmt.Errorf("%w; keep it, and repeat the capture with a new journal, which captures no fare twice and reports earlier ones as %s or %s", err, CaptureEarlier, CaptureUnattributed)
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	d := &depot{
		client: c, network: c.config.Network.GetID(), key: config.Key, journal: journal, startTime: time.Now(), epochLock: make(chan struct{}, 1),
		records: map[payment.Voucher]journalRecord{}, journaledCaptures: map[voucherNumber]payment.Signed{}, finalCaptures: map[voucherNumber]payment.Signed{},
		lateAmounts: map[payment.Voucher]uint64{}, uncheckedLateRecords: map[payment.Address][]journalRecord{},
	}
	d.fetchLatestHeader = shareResult(func() (*ledger.Header, error) {
		ctx, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
		defer cancel()
		return c.fetchHeader(ctx, nil)
	})
	for _, record := range records {
		voucher := record.Payment.GetVoucher()
		if d.records[voucher] = record; record.Status == payment.StatusFinal {
			d.journaledCaptures[getVoucherNumber(&voucher)] = record.Payment
			d.setLateAmount(&record)
		}
	}
	settling, captures := d.mergeFares(fares, config.CapturesOpenHolds)
	var dueTasks, expiredHoldTasks []*captureTask
	for index, fare := range settling {
		task := &captureTask{fare: fare, capture: &captures[index], record: d.records[fare.Voucher.Voucher]}
		if task.capture.Status == CaptureUnknown {
			dueTasks = append(dueTasks, task)
		} else if task.capture.Status == CaptureOpen && hasVoucherExpired(&fare.Voucher.Voucher) {
			expiredHoldTasks = append(expiredHoldTasks, task)
		}
	}
	// The largest go first: one can be the operator's first deposit, without which the small ones are declined.
	slices.SortStableFunc(dueTasks, func(first, second *captureTask) int { return cmp.Compare(second.capture.Amount, first.capture.Amount) })
	// Reads that only classify a fare follow all due captures, which can expire during such a read.
	dueTasks = runCapturePass(ctx, dueTasks, d.sendFirstCapture)
	dueTasks = runCapturePass(ctx, dueTasks, d.resumeCapture)
	d.checkLateCaptures(ctx)
	runCapturePass(ctx, dueTasks, d.resolveCapture)
	runCapturePass(ctx, expiredHoldTasks, d.explainExpiredHold)
	d.checkLateCaptures(ctx)
	d.attributeNumbers(settling, captures)
	d.attributeOverdrafts(settling, captures)
	return appendUnderpaidFares(settling, captures), nil
}

// runInSlots starts process for each of items in order, at most maxConcurrentCaptures at a time, and waits for all.
func runInSlots[T any](items []T, process func(T)) {
	var running sync.WaitGroup
	slots := make(chan struct{}, maxConcurrentCaptures)
	for _, item := range items {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			process(item)
		})
	}
	running.Wait()
}

// isNumberCaptured compares a final capture of the journal with its register, because a restore of the network can have lost it.
// A false result needs no proof: the ledger refuses a second capture, and recordOutcome never reports the number as CaptureFinal again.
func (d *depot) isNumberCaptured(ctx context.Context, voucher *payment.Voucher) (bool, error) {
	journaled, isJournaled := d.journaledCaptures[getVoucherNumber(voucher)]
	if _, isCaptured := d.getFinalCapture(voucher); isCaptured || !isJournaled {
		return isCaptured, nil
	}
	address := payment.ComputeRegisterAddress(voucher.ComputeAddress(), voucher.Number/payment.VouchersPerRegister)
	readRegister, _ := d.registerReads.LoadOrStore(address, shareResult(func() (Account, error) {
		ctx, cancel := context.WithTimeout(ctx, explanationTimeout)
		defer cancel()
		return d.client.readAccountAfter(ctx, address, 0)
	}))
	register, err := readRegister.(func() (Account, error))()
	if err != nil {
		return false, fmt.Errorf("the journal has the final capture %s of its number, but its register was not read: %w", journaled.ComputeID(d.network), err)
	}
	return !voucher.IsCapturable(register.NextSequence), nil
}

// confirmLoss withdraws the loss of a number that has a final capture in the journal, unless a proven register still allows the voucher.
// An absent register is only a claim. The client accepts no checkpoint before the one that has explained the loss.
func (d *depot) confirmLoss(ctx context.Context, voucher *payment.Voucher, capture *Capture) error {
	journaled, isJournaled := d.journaledCaptures[getVoucherNumber(voucher)]
	if !isJournaled || capture.Status != CaptureLost {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, explanationTimeout)
	defer cancel()
	register, err := d.client.readAccountAfter(ctx, payment.ComputeRegisterAddress(capture.Reserve, voucher.Number/payment.VouchersPerRegister), 0)
	if err != nil || !register.IsVerified {
		capture.Status, capture.Loss, capture.IsOwnerDishonest = CaptureUnknown, "", false
		return errors.Join(fmt.Errorf("the journal has the final capture %s of its number, but no gateway proves its register; "+
			"list other gateways, or check a statement after a restore of the network", journaled.ComputeID(d.network)), err)
	}
	if !voucher.IsCapturable(register.NextSequence) {
		capture.Status = CaptureUnattributed // attributeNumbers compares the vouchers.
	}
	return nil
}

// shareResult is sync.OnceValues with a channel, on which testing/synctest can advance its clock.
func shareResult[T any](compute func() (T, error)) func() (T, error) {
	lock, computeOnce := make(chan struct{}, 1), sync.OnceValues(compute)
	return func() (T, error) {
		lock <- struct{}{}
		defer func() { <-lock }()
		return computeOnce()
	}
}

// isBeyondLedger reports whether record is from epochs that a restore has lost, and that the ledger is still far from.
func (d *depot) isBeyondLedger(record *journalRecord) bool {
	header, err := d.fetchLatestHeader()
	return err == nil && isRecent(header) && record.Payment.LastEpoch > header.Number+maxCaptureEpochDistance
}

// recordOutcome omits a second final capture of a number. That is the first one again, found for a voucher that differs only in its amount.
// isFirst is also false for a capture that replaces a lost one, which an earlier call has reported.
func (d *depot) recordOutcome(record *journalRecord) (isFirst bool, err error) {
	if !d.indexCapture(record) {
		return false, nil
	}
	if record.Status == payment.StatusFinal {
		d.markLateCapture(record)
	}
	_, isJournaled := d.journaledCaptures[getVoucherNumber(new(record.Payment.GetVoucher()))]
	return !isJournaled, d.journal.Append(record)
}

// indexCapture returns false if record is final and its number has a final capture already.
func (d *depot) indexCapture(record *journalRecord) bool {
	if record.Status != payment.StatusFinal {
		return true
	}
	number := getVoucherNumber(new(record.Payment.GetVoucher()))
	d.finalMutex.Lock()
	defer d.finalMutex.Unlock()
	_, isKnown := d.finalCaptures[number]
	if !isKnown {
		d.finalCaptures[number] = record.Payment
	}
	return !isKnown
}

func (d *depot) getFinalCapture(voucher *payment.Voucher) (signed payment.Signed, isCaptured bool) {
	d.finalMutex.Lock()
	defer d.finalMutex.Unlock()
	signed, isCaptured = d.finalCaptures[getVoucherNumber(voucher)]
	return signed, isCaptured
}

// isProvenFinal reports whether the first gateway that answers proves a capture that this journal has not sent yet.
// Result.IsRepeat cannot replace it, because a gateway can set that for a new payment.
func (d *depot) isProvenFinal(ctx context.Context, signed *payment.Signed) bool {
	ctx, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
	defer cancel()
	reader, id := saleReader{client: d.client, sale: Sale{payee: signed.Payee, amount: signed.Amount, reference: signed.Reference}}, signed.ComputeID(d.network)
	isFinal, err := awaitFirstValue(queryWithFanout(ctx, d.client, 1, func(gateway string) (bool, error) {
		listedCount := 0
		found, err := reader.findProvenPayment(ctx, gateway, func(claim *reportedPayment) bool {
			listedCount++
			return claim.PaymentID == id
		})
		if found != nil || listedCount < payment.MaxSalePayments {
			return found != nil, err
		}
		// A full list can omit it. saleQuery.soughtID would miss a payment that no stored checkpoint has yet.
		result, err := d.client.lookUpAtGateway(ctx, gateway, id)
		return err == nil && result.Status == payment.StatusFinal, nil
	}))
	return err == nil && isFinal
}

// signCapture records the capture that follows previous, which can be the zero value.
func (d *depot) signCapture(ctx context.Context, fare *Fare, previous *journalRecord) (journalRecord, error) {
	lastEpoch, err := d.getLastEpoch(ctx)
	if err != nil {
		return journalRecord{}, err
	}
	if previous.Status == payment.StatusDuplicate { // The capture of another voucher has settled each request with that last epoch.
		lastEpoch = max(lastEpoch, previous.Payment.LastEpoch+1)
	}
	record := journalRecord{Payment: d.key.SignCapture(d.network, &fare.Voucher.Voucher, fare.Amount, lastEpoch), Type: fare.Type, TapID: fare.TapID}
	if err := d.journal.Append(&record); err != nil {
		return record, fmt.Errorf("no capture was sent: %w", err)
	}
	return record, nil
}

func (d *depot) getLastEpoch(ctx context.Context) (uint64, error) {
	d.epochLock <- struct{}{}
	defer func() { <-d.epochLock }()
	if time.Since(d.lastEpochReadAt) > reservePaymentLifetime/2 {
		lastEpoch, err := d.client.ComputeLastEpoch(ctx, reservePaymentLifetime)
		if err != nil {
			return 0, err
		}
		d.lastEpoch, d.lastEpochReadAt = lastEpoch, time.Now()
	}
	return d.lastEpoch, nil
}
