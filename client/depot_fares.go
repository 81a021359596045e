package client

import (
	"cmp"
	"slices"

	"voltra.dev/voltra/payment"
)

// mergeFares returns the results that need no connection. Each with CaptureUnknown has the fare to capture at its index in settling.
func (d *depot) mergeFares(fares []Fare, capturesOpenHolds bool) (settling []*Fare, captures []Capture) {
	addResult := func(fare *Fare, status CaptureStatus, loss Loss, detail string) {
		voucher := &fare.Voucher.Voucher
		settling, captures = append(settling, fare), append(captures, Capture{
			Reserve: voucher.ComputeAddress(), Owner: voucher.Owner, Number: voucher.Number, Reference: voucher.Reference,
			Amount: fare.Amount, Status: status, Loss: loss, Detail: detail,
		})
	}
	var vouchers []payment.Voucher
	groups, isSeen := map[payment.Voucher][]*Fare{}, map[Fare]bool{}
	for index := range fares {
		fare := &fares[index]
		if isSeen[*fare] {
			continue
		}
		isSeen[*fare] = true
		if err := cmp.Or(fare.validateFare(d.key.GetAddress()), fare.Voucher.Verify(d.network)); err != nil {
			addResult(fare, CaptureLost, LossInvalid, err.Error())
			continue
		}
		voucher := fare.Voucher.Voucher
		if groups[voucher] = append(groups[voucher], fare); len(groups[voucher]) == 1 {
			vouchers = append(vouchers, voucher)
		}
	}
	for _, voucher := range vouchers {
		chosen, isDue := d.chooseFare(groups[voucher])
		if !isDue && !capturesOpenHolds {
			addResult(chosen, CaptureOpen, "", "")
			continue
		}
		addResult(chosen, CaptureUnknown, "", "")
		for _, fare := range groups[voucher] {
			if !isPaidBy(fare, chosen) {
				addResult(fare, CaptureLost, LossSecondExit, "")
			}
		}
	}
	return settling, captures
}

// isPaidBy reports whether the capture of chosen settles fare, which has the same voucher.
func isPaidBy(fare, chosen *Fare) bool {
	hasTapIDs := fare.TapID != payment.Reference{} && chosen.TapID != payment.Reference{} // A reader of an earlier release gives one only to a completion.
	switch {
	case fare.Type == chosen.Type && hasTapIDs && fare.TapID != chosen.TapID: // Two readers have shown one reference.
		return false
	case fare.Type == FareHold: // It only bounds its completion.
		return true
	case fare.Amount > chosen.Amount:
		return false
	default: // A hold that is captured in full has paid for any exit.
		return chosen.Type == FareHold || fare.Type == chosen.Type && (fare.Type == FareSingle || fare.TapID == chosen.TapID)
	}
}

// appendUnderpaidFares adds a loss for each fare whose voucher another journal has captured for a cheaper one.
func appendUnderpaidFares(settling []*Fare, captures []Capture) []Capture {
	for index, fare := range settling {
		if lost := captures[index]; lost.Status == CaptureEarlier && lost.Amount < fare.Amount && fare.Type != FareHold {
			lost.Status, lost.Loss, lost.Amount, lost.PaymentID = CaptureLost, LossSecondExit, fare.Amount, payment.ID{}
			captures = append(captures, lost)
		}
	}
	return captures
}

// chooseFare returns the fare of a voucher whose amount counts: that of the journal, a single fare, the highest completion, or a hold.
// A hold of the journal counts only once it is final, because its completion can arrive after a failed capture.
// A completion is due only with its hold, because an owner can show the voucher of a dearer single fare at an exit.
func (d *depot) chooseFare(group []*Fare) (chosen *Fare, isDue bool) {
	record, isStarted := d.records[group[0].Voucher.Voucher]
	if isStarted && (record.Type != FareHold || record.Status == payment.StatusFinal) {
		return &Fare{Type: record.Type, Amount: record.Payment.Amount, Voucher: group[0].Voucher, TapID: record.TapID}, true
	}
	precedence := []FareType{FareHold, FareCompletion, FareSingle}
	chosen = slices.MaxFunc(group, func(a, b *Fare) int {
		return cmp.Or(cmp.Compare(slices.Index(precedence, a.Type), slices.Index(precedence, b.Type)), cmp.Compare(a.Amount, b.Amount))
	})
	hasHold := slices.ContainsFunc(group, func(fare *Fare) bool { return fare.Type == FareHold })
	return chosen, isStarted || chosen.Type == FareSingle || chosen.Type == FareCompletion && hasHold
}
