package gateway

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// reservations holds the amounts of the payments that a gateway forwards for one payer. The zero value is empty.
type reservations struct {
	sorted []reservation // by sequence, amount and ID
	// summedCount is the number of leading elements whose total is valid.
	summedCount int
}

type reservation struct {
	sequence, amount uint64
	payment          *lane.Payment
	// total covers the coins up to sequence, and saturates. Only one rival can apply, so each coin counts with its lowest amount.
	total uint64
}

func (r *reservations) findIndex(sequence, amount uint64, id payment.ID) int {
	index, _ := slices.BinarySearchFunc(r.sorted, id, func(element reservation, id payment.ID) int {
		if order := cmp.Or(cmp.Compare(element.sequence, sequence), cmp.Compare(element.amount, amount)); order != 0 {
			return order
		}
		return bytes.Compare(element.payment.ID[:], id[:])
	})
	return index
}

// findRival returns a payment that has the sequence number of candidate and another ID, or nil.
func (r *reservations) findRival(candidate *lane.Payment) *lane.Payment {
	index := r.findIndex(candidate.Sequence, 0, payment.ID{})
	for _, element := range r.sorted[index:min(index+2, len(r.sorted))] {
		if element.sequence == candidate.Sequence && element.payment.ID != candidate.ID {
			return element.payment
		}
	}
	return nil
}

func (r *reservations) addPayment(candidate *lane.Payment) {
	index := r.findIndex(candidate.Sequence, candidate.Amount, candidate.ID)
	r.sorted, r.summedCount = slices.Insert(r.sorted, index, reservation{sequence: candidate.Sequence, amount: candidate.Amount, payment: candidate}), min(r.summedCount, index)
}

// removePayment requires an earlier addPayment of candidate.
func (r *reservations) removePayment(candidate *lane.Payment) {
	index := r.findIndex(candidate.Sequence, candidate.Amount, candidate.ID)
	if r.summedCount = min(r.summedCount, index); index == 0 { // Payments end in sequence, and this case copies nothing.
		r.sorted = r.sorted[1:]
	} else {
		r.sorted = slices.Delete(r.sorted, index, index+1)
	}
}

// sumBefore returns the amount that the coins before sequence reserve.
func (r *reservations) sumBefore(sequence uint64) uint64 {
	count := r.findIndex(sequence, 0, payment.ID{})
	if count == 0 {
		return 0
	}
	r.sorted[0].total = r.sorted[0].amount
	for index := max(r.summedCount, 1); index < count; index++ {
		previous, current := &r.sorted[index-1], &r.sorted[index]
		if current.total = previous.total; current.sequence != previous.sequence {
			current.total += min(current.amount, math.MaxUint64-previous.total)
		}
	}
	r.summedCount = max(r.summedCount, count)
	return r.sorted[count-1].total
}
