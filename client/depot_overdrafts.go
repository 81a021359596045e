package client

// A wallet of wire version 9 does not know the grace. It counts the money of an expired voucher as available, although a late capture can take it.

import (
	"context"
	"maps"
	"slices"

	"voltra.dev/voltra/payment"
)

// markLateCapture sets IsLate of a final record by the device's clock.
func (d *depot) markLateCapture(record *journalRecord) {
	voucher := record.Payment.GetVoucher()
	record.IsLate = hasVoucherExpired(&voucher)
	d.setLateAmount(record)
	if record.IsLate {
		address := payment.ComputeRegisterAddress(voucher.ComputeAddress(), voucher.Number/payment.VouchersPerRegister)
		d.finalMutex.Lock()
		defer d.finalMutex.Unlock()
		d.uncheckedLateRecords[address] = append(d.uncheckedLateRecords[address], *record)
	}
}

// checkLateCaptures runs while no capture does. The device's clock can be ahead, so it clears IsLate of each capture
// that its register has in a checkpoint before the expiry. After a failed read or write the mark stays, which denies no owner.
func (d *depot) checkLateCaptures(ctx context.Context) {
	defer clear(d.uncheckedLateRecords)
	runInSlots(slices.Collect(maps.Keys(d.uncheckedLateRecords)), func(address payment.Address) {
		records, minCheckpoint := d.uncheckedLateRecords[address], uint64(0)
		for _, record := range records {
			minCheckpoint = max(minCheckpoint, record.Epoch)
		}
		ctx, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
		defer cancel()
		register, err := d.client.readAccountAfter(ctx, address, minCheckpoint)
		if err != nil || !register.IsVerified {
			return
		}
		for _, record := range records {
			voucher := record.Payment.GetVoucher()
			record.IsLate = voucher.IsCapturable(register.NextSequence) || !precedesExpiry(register, &voucher)
			if !record.IsLate && d.journal.Append(&record) == nil {
				d.setLateAmount(&record)
			}
		}
	})
}

// setLateAmount applies a final record, which replaces any earlier one of its voucher.
func (d *depot) setLateAmount(record *journalRecord) {
	d.finalMutex.Lock()
	defer d.finalMutex.Unlock()
	if record.IsLate {
		d.lateAmounts[record.Payment.GetVoucher()] = record.Payment.Amount
	} else {
		delete(d.lateAmounts, record.Payment.GetVoucher())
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
	reserveLateAmounts := map[payment.Reserve]uint64{}
	for voucher, amount := range d.lateAmounts {
		reserveLateAmounts[voucher.Reserve] += amount
	}
	for voucher, amount := range refusedAmounts {
		termAmounts[reserveTerm{voucher.Reserve, voucher.ExpiresAt}] += amount
	}
	for index, fare := range fares {
		capture, voucher := &captures[index], &fare.Voucher.Voucher
		if capture.Loss == LossUnfunded && termAmounts[reserveTerm{voucher.Reserve, voucher.ExpiresAt}]-capture.Amount < reserveLateAmounts[voucher.Reserve] {
			capture.IsOwnerDishonest = false
		}
	}
}
