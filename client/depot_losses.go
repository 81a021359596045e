package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

// explainRefusal sets the result of a voucher whose capture cannot apply after minCheckpoint, unless proven accounts allow another capture.
// The register is read after the balance, so it reflects every capture that has lowered that balance.
func (d *depot) explainRefusal(ctx context.Context, fare *Fare, capture *Capture, minCheckpoint uint64) error {
	voucher := &fare.Voucher.Voucher
	account, err := d.client.readExistingAccount(ctx, capture.Reserve, minCheckpoint)
	if err != nil {
		return err
	}
	register, err := d.client.readAccountOrAbsence(ctx, payment.ComputeRegisterAddress(capture.Reserve, voucher.Number/payment.VouchersPerRegister), account.Checkpoint.Number)
	if err != nil {
		return err
	}
	if classifyRefusal(capture, voucher, account, register, time.Now()); capture.Status == CaptureUnattributed {
		return d.recoverCapture(ctx, fare, capture)
	}
	return nil
}

// classifyRefusal leaves capture unchanged if the voucher can be captured. The journal can be incomplete,
// so a register that forbids the voucher proves no loss: its own capture can have set it.
func classifyRefusal(capture *Capture, voucher *payment.Voucher, account, register Account, now time.Time) {
	// From the expiry on, an honest owner releases the balance and uses the register again.
	precedesExpiry := func(proven Account) bool {
		return proven.Checkpoint.Cutoff.Add(checkpointTimeMargin).Unix() < int64(voucher.ExpiresAt)
	}
	switch {
	case !voucher.IsCapturable(register.NextSequence):
		capture.Status = CaptureUnattributed
		capture.IsOwnerDishonest = register.NextSequence>>payment.VouchersPerRegister != voucher.ExpiresAt && precedesExpiry(register)
	case max(now.Unix(), account.Checkpoint.Cutoff.Unix()) >= int64(voucher.ExpiresAt):
		capture.Status, capture.Loss = CaptureLost, LossExpired
	case account.Balance < capture.Amount:
		capture.Status, capture.Loss, capture.IsOwnerDishonest = CaptureLost, LossUnfunded, precedesExpiry(account)
	}
}

// recoverCapture adds the voucher's final capture to the journal if a gateway proves one. Finding none proves nothing.
func (d *depot) recoverCapture(ctx context.Context, fare *Fare, capture *Capture) error {
	if _, isCaptured := d.getFinalCapture(&fare.Voucher.Voucher); isCaptured {
		return nil
	}
	ctx, cancel := d.client.limitContext(ctx)
	defer cancel()
	voucher := &fare.Voucher.Voucher
	reader := saleReader{client: d.client, sale: Sale{payee: voucher.Operator, amount: fare.Amount, reference: voucher.Reference, minAmount: 1}}
	signCapture := func(claim *reportedPayment) payment.Signed {
		return d.key.SignCapture(d.network, voucher, claim.Payment.Amount, claim.Payment.LastEpoch)
	}
	found, err := awaitFirstValue(queryWithFanout(ctx, d.client, 1, func(gateway string) (*reportedPayment, error) {
		claim, err := reader.findProvenPayment(ctx, gateway, func(claim *reportedPayment) bool {
			return claim.Payment.Amount <= voucher.Amount && new(signCapture(claim)).ComputeID(d.network) == claim.PaymentID
		})
		if claim == nil {
			err = errors.Join(err, ErrNoPayment)
		}
		return claim, err
	}))
	if err != nil {
		capture.Detail = "this journal has no final capture of its number, and no gateway proves one; use the journal that has it, or add an archive as a gateway"
		return nil
	}
	return d.recordOutcome(&journalRecord{Status: payment.StatusFinal, Payment: signCapture(found), Type: fare.Type, TapID: fare.TapID})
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
		if capture.Status != CaptureUnattributed {
			continue
		}
		final, isCaptured := d.getFinalCapture(voucher)
		if digest := voucher.ComputeDigest(d.network); isCaptured && final.GetVoucher().ComputeDigest(d.network) == digest {
			capture.setCaptured(CaptureEarlier, &final, d.network)
		} else if isCaptured {
			capture.Status, capture.Loss, capture.IsOwnerDishonest, capture.Detail = CaptureLost, LossNumberUsed, true, ""
		} else if slices.ContainsFunc(signedDigests[getVoucherNumber(voucher)], func(other payment.Hash) bool { return other != digest }) {
			capture.IsOwnerDishonest = true
		}
	}
}
