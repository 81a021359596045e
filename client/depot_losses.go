package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

// explanationTimeout covers the last epoch of a capture. After it, a reserve without proofs no longer delays the other fares.
const explanationTimeout = time.Minute

// explainRefusal sets the result of a voucher whose capture cannot apply after the epoch of its record, unless proven accounts allow another capture.
// The register is read after the balance, so it reflects every capture that has lowered that balance.
func (d *depot) explainRefusal(ctx context.Context, task *captureTask) error {
	ctx, cancel := context.WithTimeout(ctx, explanationTimeout)
	defer cancel()
	voucher, capture := &task.fare.Voucher.Voucher, task.capture
	for minCheckpoint, outdatedError := task.record.Epoch, error(nil); ; {
		account, err := d.client.readExistingAccount(ctx, capture.Reserve, minCheckpoint)
		if err != nil {
			return errors.Join(outdatedError, err)
		}
		register, err := d.client.readAccountOrAbsence(ctx, payment.ComputeRegisterAddress(capture.Reserve, voucher.Number/payment.VouchersPerRegister), account.Checkpoint.Number)
		if err != nil {
			return err
		}
		classified, now := *capture, time.Now()
		grace, err := d.readGraceIfExpired(ctx, voucher, account, now)
		if err != nil {
			return err
		}
		classifyRefusal(&classified, voucher, account, register, grace, now)
		// An older checkpoint can lack the deposit that the voucher was signed for, or its capture. A register only rises.
		if classified.Status != CaptureLost || account.hasCurrentCheckpoint && d.startTime.Sub(account.Checkpoint.Cutoff) <= maxClockOffset {
			if *capture = classified; capture.Status == CaptureUnattributed {
				return d.recoverCapture(ctx, task.fare, capture, &task.forgottenRecord, register.Checkpoint.Number)
			}
			return nil
		}
		minCheckpoint = account.Checkpoint.Number + 1
		outdatedError = fmt.Errorf("%w: no gateway proves the reserve in a recent checkpoint%s", ErrUnproven, d.client.checks.describeClock())
	}
}

// readGraceIfExpired returns the zero value if voucher has expired neither at now nor in the checkpoint of account.
func (d *depot) readGraceIfExpired(ctx context.Context, voucher *payment.Voucher, account Account, now time.Time) (payment.CaptureGrace, error) {
	if max(now.Unix(), account.Checkpoint.Cutoff.Unix()) < int64(voucher.ExpiresAt) {
		return payment.CaptureGrace{}, nil
	}
	return d.client.readCaptureGrace(ctx, account.Checkpoint.Number)
}

// allowsAnotherCapture is explainRefusal without the evidence that only a loss needs. It is false after a failed read.
// It accepts a claim that the register is absent, because the ledger refuses a second capture of a voucher.
func (d *depot) allowsAnotherCapture(ctx context.Context, task *captureTask) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*forgottenOutcomeTimeout)
	defer cancel()
	voucher, classified, now := &task.fare.Voucher.Voucher, *task.capture, time.Now()
	account, err := d.client.readExistingAccount(ctx, classified.Reserve, task.record.Epoch)
	if err != nil {
		return false
	}
	grace, err := d.readGraceIfExpired(ctx, voucher, account, now)
	// The register is read last, because the read of an absent one waits for a silent gateway.
	if classifyRefusal(&classified, voucher, account, Account{}, grace, now); err != nil || classified.Status != CaptureUnknown {
		return false
	}
	register, err := d.client.readAccountAfter(ctx, payment.ComputeRegisterAddress(classified.Reserve, voucher.Number/payment.VouchersPerRegister), account.Checkpoint.Number)
	return err == nil && voucher.IsCapturable(register.NextSequence)
}

// explainExpiredHold sets the result of an open fare whose voucher has expired by the device's clock. It stays CaptureOpen during a grace.
func (d *depot) explainExpiredHold(ctx context.Context, task *captureTask) error {
	capture, open := task.capture, *task.capture
	capture.Status = CaptureUnknown
	err := d.explainRefusal(ctx, task)
	if err == nil && (capture.Status == CaptureUnknown || capture.Loss == LossUnfunded) { // The balance can still cover its completion.
		*capture = open
	}
	return errors.Join(err, d.confirmLoss(ctx, &task.fare.Voucher.Voucher, capture))
}

// hasVoucherExpired uses the device's clock.
func hasVoucherExpired(voucher *payment.Voucher) bool {
	return voucher.ExpiresAt <= uint64(time.Now().Unix())
}

// precedesExpiry reports whether proven is from before the expiry of voucher, after which an honest owner releases the balance and uses the register again.
func precedesExpiry(proven Account, voucher *payment.Voucher) bool {
	return proven.Checkpoint.Cutoff.Add(checkpointTimeMargin).Unix() < int64(voucher.ExpiresAt)
}

// classifyRefusal leaves capture unchanged if the voucher can be captured. The journal can be incomplete,
// so a register that forbids the voucher proves no loss: its own capture can have set it.
func classifyRefusal(capture *Capture, voucher *payment.Voucher, account, register Account, grace payment.CaptureGrace, now time.Time) {
	switch {
	case !voucher.IsCapturable(register.NextSequence):
		isReused := register.NextSequence>>payment.VouchersPerRegister != voucher.ExpiresAt
		if capture.Status, capture.IsOwnerDishonest = CaptureUnattributed, isReused && precedesExpiry(register, voucher); isReused && !capture.IsOwnerDishonest {
			capture.Loss = LossExpired
		}
	case grace.GetCaptureTime(uint64(max(now.Unix(), account.Checkpoint.Cutoff.Unix()))) >= voucher.ExpiresAt:
		capture.Status, capture.Loss = CaptureLost, LossExpired
	case account.Balance < capture.Amount:
		capture.Status, capture.Loss, capture.IsOwnerDishonest = CaptureLost, LossUnfunded, precedesExpiry(account, voucher)
	}
}

// recoverCapture adds the voucher's final capture to the journal if a gateway proves one. record is a capture of this journal without an outcome, or the zero value,
// and the voucher's register forbids any after checkpoint.
func (d *depot) recoverCapture(ctx context.Context, fare *Fare, capture *Capture, record *journalRecord, checkpoint uint64) error {
	if _, isCaptured := d.getFinalCapture(&fare.Voucher.Voucher); isCaptured {
		return nil
	}
	searchContext, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
	defer cancel()
	voucher := &fare.Voucher.Voucher
	reader := saleReader{client: d.client, sale: Sale{payee: voucher.Operator, amount: fare.Amount, reference: voucher.Reference, minAmount: 1}}
	signCapture := func(claim *reportedPayment) payment.Signed {
		return d.key.SignCapture(d.network, voucher, claim.Payment.Amount, claim.Payment.LastEpoch)
	}
	found, err := awaitFirstValue(queryWithFanout(searchContext, d.client, 1, func(gateway string) (*reportedPayment, error) {
		claim, err := reader.findProvenPayment(searchContext, gateway, func(claim *reportedPayment) bool {
			return claim.Payment.Amount <= voucher.Amount && new(signCapture(claim)).ComputeID(d.network) == claim.PaymentID
		})
		if claim == nil {
			err = errors.Join(err, ErrNoPayment)
		}
		return claim, err
	}))
	switch {
	case err == nil:
		final := journalRecord{Status: payment.StatusFinal, Payment: signCapture(found), Type: fare.Type, TapID: fare.TapID}
		isFirst, err := d.recordOutcome(&final)
		if isFirst && record.Status == payment.StatusPending && record.Payment == final.Payment {
			capture.setCaptured(CaptureFinal, &final.Payment, d.network)
		}
		return err
	case capture.Loss != LossExpired:
		capture.Detail = "this journal has no final capture of its number, and no gateway proves one; use the journal that has it, or add an archive as a gateway"
	case d.hasNoPayment(ctx, &reader, checkpoint):
		capture.Status = CaptureLost
	default:
		capture.Detail = "a later term has overwritten its register, and this journal has no final capture of it; it is lost unless another journal has one"
	}
	return nil
}

// hasNoPayment reports whether an honest gateway has searched all checkpoints up to lastEpoch, and lists no payment of the sale.
func (d *depot) hasNoPayment(ctx context.Context, reader *saleReader, lastEpoch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
	defer cancel()
	missingCount := d.client.countAbsenceReports()
	for answer := range queryWithFanout(ctx, d.client, missingCount, func(gateway string) ([]reportedPayment, error) {
		return reader.fetchPayments(ctx, gateway, saleQuery{hasOtherAmounts: true, limit: 1, requiredEpochs: payment.EpochRange{First: 1, Last: lastEpoch}})
	}) {
		if answer.err == nil && len(answer.value) == 0 {
			if missingCount--; missingCount == 0 {
				return true
			}
		}
	}
	return false
}

// attributeNumbers runs after all captures. It names the voucher that has each used number, and the owners who have signed one twice.
func (d *depot) attributeNumbers(fares []*Fare, captures []Capture) {
	signedDigests := map[voucherNumber][]payment.Hash{}
	for index, fare := range fares {
		if number := getVoucherNumber(&fare.Voucher.Voucher); captures[index].Loss != LossInvalid {
			signedDigests[number] = append(signedDigests[number], fare.Voucher.Voucher.ComputeDigest(d.network))
		}
	}
	for index := range captures {
		capture, voucher := &captures[index], &fares[index].Voucher.Voucher
		journaled, isJournaled := d.journaledCaptures[getVoucherNumber(voucher)]
		if isJournaled && capture.Loss == LossUnfunded { // The reserve has funded it, so a restore has lost a deposit too.
			capture.IsOwnerDishonest = false
		}
		if capture.Status != CaptureUnattributed {
			continue
		}
		final, isCaptured := d.getFinalCapture(voucher)
		if !isCaptured {
			final, isCaptured = journaled, isJournaled
		}
		if digest := voucher.ComputeDigest(d.network); isCaptured && final.GetVoucher().ComputeDigest(d.network) == digest {
			capture.setCaptured(CaptureEarlier, &final, d.network)
		} else if isCaptured {
			capture.Status, capture.Loss, capture.IsOwnerDishonest, capture.Detail = CaptureLost, LossNumberUsed, true, ""
		} else if slices.ContainsFunc(signedDigests[getVoucherNumber(voucher)], func(other payment.Hash) bool { return other != digest }) {
			capture.IsOwnerDishonest = true
		}
	}
}
