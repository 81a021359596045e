package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"voltra.dev/voltra/payment"
)

// maxConcurrentCaptures stays below the waiting payments that a gateway allows one client.
const maxConcurrentCaptures = 128

// CaptureStatus is the state of one voucher after Client.CaptureFares.
type CaptureStatus string

// Only CaptureFinal and CaptureEarlier mean that money has moved.
const (
	CaptureFinal   CaptureStatus = "captured"
	CaptureEarlier CaptureStatus = "captured_earlier"
	// CaptureOpen is a hold without its completion, or the reverse.
	CaptureOpen CaptureStatus = "open"
	// CaptureLost has a verified refusal. A later call tries again, which succeeds for LossUnfunded after a deposit.
	CaptureLost CaptureStatus = "lost"
	// CaptureUnknown has no verified outcome yet. Repeat the call.
	CaptureUnknown CaptureStatus = "unknown"
)

// Loss is why a voucher cannot be captured.
type Loss string

// Causes of a loss. With a complete journal, LossNumberUsed and LossUnfunded need a dishonest owner.
const (
	// LossNumberUsed means that the owner has signed another voucher with the number, or that this one was captured with another journal.
	LossNumberUsed Loss = "number_used"
	LossUnfunded   Loss = "unfunded"
	LossExpired    Loss = "expired"
	// LossSecondExit is a completion of a voucher that another fare has used. A rider who taps out at two gates causes one too.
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
}

// DepotConfig configures Client.CaptureFares.
type DepotConfig struct {
	// Key is the operator's key.
	Key *payment.Key
	// JournalPath is the file that records each capture before it is sent. The ledger captures a voucher once without it,
	// but only the journal tells a repeated upload from a loss.
	JournalPath string
	// CapturesOpenHolds captures a hold without a completion in full, and a completion without its hold.
	CapturesOpenHolds bool
}

// journalRecord is the latest capture of a voucher. Its Status is pending until the outcome is verified.
type journalRecord struct {
	Status  payment.Status `json:"status"`
	Payment payment.Signed `json:"payment"`
	// Type and TapID are those of the fare whose amount it captures.
	Type  FareType          `json:"type"`
	TapID payment.Reference `json:"tap_id,omitzero"`
}

func (r journalRecord) checkFields() error {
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
	journal *lineFile
	// records holds the journal as it was opened.
	records map[payment.Voucher]journalRecord

	mutex           sync.Mutex // guards the following fields
	lastEpoch       uint64
	lastEpochReadAt time.Time
}

// CaptureFares captures the vouchers of fares, which can come from any readers, in any order and any number of times.
// It returns one result for each voucher, and one for each LossSecondExit. ctx limits the whole call, and a loss takes about 20 s.
// An error is about the journal.
func (c *Client) CaptureFares(ctx context.Context, config DepotConfig, fares []Fare) (captures []Capture, err error) {
	journal, records, err := openLineFile[journalRecord](config.JournalPath)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, journal.closeFile()) }()
	d := &depot{client: c, network: c.config.Network.GetID(), key: config.Key, journal: journal, records: map[payment.Voucher]journalRecord{}}
	for _, record := range records {
		d.records[record.Payment.GetVoucher()] = record
	}
	settling, captures := d.mergeFares(fares, config.CapturesOpenHolds)
	var running sync.WaitGroup
	slots := make(chan struct{}, maxConcurrentCaptures)
	for index := range captures {
		if capture := &captures[index]; capture.Status == CaptureUnknown {
			slots <- struct{}{}
			running.Go(func() {
				defer func() { <-slots }()
				if err := d.captureVoucher(ctx, settling[index], capture); err != nil {
					capture.Detail = err.Error()
				}
			})
		}
	}
	running.Wait()
	return captures, nil
}

// captureVoucher signs a further capture only after the verified end of the previous one, so a used number is never its own.
func (d *depot) captureVoucher(ctx context.Context, fare *Fare, capture *Capture) (err error) {
	voucher := &fare.Voucher.Voucher
	record, isRecorded := d.records[*voucher]
	if record.Status == payment.StatusFinal {
		capture.Status, capture.Amount, capture.PaymentID = CaptureEarlier, record.Payment.Amount, record.Payment.ComputeID(d.network)
		return nil
	}
	var refusal error
	defer func() { err = errors.Join(err, refusal) }()
	for minCheckpoint := uint64(0); ctx.Err() == nil; isRecorded = true {
		if isRecorded && record.Status != payment.StatusPending {
			if capture.Loss, err = d.findLoss(ctx, voucher, capture.Amount, minCheckpoint); capture.Loss != "" {
				capture.Status, refusal = CaptureLost, nil
				return nil
			} else if err != nil {
				return err
			}
		}
		if !isRecorded || record.Status != payment.StatusPending {
			if record, err = d.signCapture(ctx, fare); err != nil {
				return err
			}
		}
		result, err := d.submitCapture(ctx, &record.Payment)
		if result.Evidence == "" {
			return err
		}
		// A duplicate has moved no money: another voucher of the reserve has the same reference.
		record.Status, minCheckpoint, refusal = result.Status, result.Epoch, err
		if err = d.journal.appendValue(&record); result.Status == payment.StatusFinal {
			capture.Status, capture.Amount, capture.PaymentID = CaptureFinal, record.Payment.Amount, result.PaymentID
			return err
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// submitCapture waits for the last epoch of a declined capture, whatever Config.Timeout is.
func (d *depot) submitCapture(ctx context.Context, signed *payment.Signed) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, payment.MaxRangedLifetime)
	defer cancel()
	return d.client.Submit(ctx, signed, ExpectAnySale())
}

func (d *depot) signCapture(ctx context.Context, fare *Fare) (journalRecord, error) {
	lastEpoch, err := d.getLastEpoch(ctx)
	if err != nil {
		return journalRecord{}, err
	}
	record := journalRecord{Payment: d.key.SignCapture(d.network, &fare.Voucher.Voucher, fare.Amount, lastEpoch), Type: fare.Type, TapID: fare.TapID}
	if err := d.journal.appendValue(&record); err != nil {
		return record, fmt.Errorf("no capture was sent: %w", err)
	}
	return record, nil
}

func (d *depot) getLastEpoch(ctx context.Context) (uint64, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.lastEpochReadAt) > reservePaymentLifetime/2 {
		lastEpoch, err := d.client.ComputeLastEpoch(ctx, reservePaymentLifetime)
		if err != nil {
			return 0, err
		}
		d.lastEpoch, d.lastEpochReadAt = lastEpoch, time.Now()
	}
	return d.lastEpoch, nil
}

// findLoss returns why proven accounts show that a voucher cannot be captured, or "". It ignores what gateways have claimed.
func (d *depot) findLoss(ctx context.Context, voucher *payment.Voucher, amount, minCheckpoint uint64) (Loss, error) {
	address := voucher.ComputeAddress()
	register, err := d.client.readAccountAfter(ctx, payment.ComputeRegisterAddress(address, voucher.Number/payment.VouchersPerRegister), minCheckpoint)
	if err != nil {
		return "", err
	}
	isExpired := time.Now().Unix() >= int64(voucher.ExpiresAt)
	// After the expiry, an honest owner uses the register again.
	if isReused := register.NextSequence>>payment.VouchersPerRegister != voucher.ExpiresAt; !voucher.IsCapturable(register.NextSequence) && (!isExpired || !isReused) {
		return LossNumberUsed, nil
	}
	if isExpired {
		return LossExpired, nil
	}
	account, err := d.client.readAccountAfter(ctx, address, minCheckpoint)
	if err == nil && !account.IsVerified {
		return "", errors.New("no gateway proves an account for the reserve")
	} else if err == nil && account.Balance < amount {
		return LossUnfunded, nil
	}
	return "", err
}
