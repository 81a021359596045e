package client

// A wallet of wire version 9 does not know the grace. It counts the money of an expired voucher as available, although a late capture can take it.

import (
	"context"

	"voltra.dev/voltra/payment"
)

// canBeLate reports whether the final capture of record can have applied after its voucher's expiry.
// The device's clock can be ahead, so a register that has the capture in an earlier checkpoint overrides it.
func (d *depot) canBeLate(ctx context.Context, record *journalRecord) bool {
	voucher := record.Payment.GetVoucher()
	if !hasVoucherExpired(&voucher) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
	defer cancel()
	register, err := d.client.readAccountAfter(ctx, payment.ComputeRegisterAddress(voucher.ComputeAddress(), voucher.Number/payment.VouchersPerRegister), record.Epoch)
	return err != nil || !register.IsVerified || voucher.IsCapturable(register.NextSequence) || !precedesExpiry(register, &voucher)
}

func (d *depot) addLateAmount(record *journalRecord) {
	if record.IsLate {
		d.finalMutex.Lock()
		defer d.finalMutex.Unlock()
		d.lateAmounts[record.Payment.GetVoucher().Reserve] += record.Payment.Amount
	}
}

// attributeOverdrafts runs after all captures. It clears IsOwnerDishonest of each unfunded fare that late captures can explain.
// An honest wallet's uncaptured fares are at most the balance plus those captures, and the balance is below that fare.
func (d *depot) attributeOverdrafts(fares []*Fare, captures []Capture) {
	type reserveTerm struct {
		reserve   payment.Reserve
		expiresAt uint64
	}
	refusedAmounts, termAmounts := map[payment.Voucher]uint64{}, map[reserveTerm]uint64{}
	for voucher, record := range d.records {
		if _, isCaptured := d.getFinalCapture(&voucher); record.Status == payment.StatusRefused && !isCaptured {
			refusedAmounts[voucher] = record.Payment.Amount
		}
	}
	for index, fare := range fares {
		if captures[index].Loss == LossUnfunded {
			refusedAmounts[fare.Voucher.Voucher] = captures[index].Amount
		}
	}
	for voucher, amount := range refusedAmounts {
		termAmounts[reserveTerm{voucher.Reserve, voucher.ExpiresAt}] += amount
	}
	for index, fare := range fares {
		capture, voucher := &captures[index], &fare.Voucher.Voucher
		if capture.Loss == LossUnfunded && termAmounts[reserveTerm{voucher.Reserve, voucher.ExpiresAt}]-capture.Amount < d.lateAmounts[voucher.Reserve] {
			capture.IsOwnerDishonest = false
		}
	}
}
