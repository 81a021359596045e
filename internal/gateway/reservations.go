package gateway

import (
	"cmp"
	"math"
	"slices"

	"voltra.dev/voltra/internal/lane"
)

// reservations holds the amounts of the payments that a gateway forwards for one payer. The zero value is empty.
type reservations struct {
	sorted []reservation // by sequence, then by amount
	// summedCount is the number of leading elements whose total is valid.
	summedCount int
}

type reservation struct {
	sequence, amount uint64
	// total covers the coins up to sequence, and saturates. Only one rival can apply, so each coin counts with its lowest amount.
	total uint64
}

func (r *reservations) findIndex(sequence, amount uint64) int {
	index, _ := slices.BinarySearchFunc(r.sorted, reservation{sequence: sequence, amount: amount}, func(first, second reservation) int {
		return cmp.Or(cmp.Compare(first.sequence, second.sequence), cmp.Compare(first.amount, second.amount))
	})
	return index
}

func (r *reservations) addPayment(spend *lane.Payment) {
	index := r.findIndex(spend.Sequence, spend.Amount)
	r.sorted, r.summedCount = slices.Insert(r.sorted, index, reservation{sequence: spend.Sequence, amount: spend.Amount}), min(r.summedCount, index)
}

// removePayment requires an earlier addPayment of spend.
func (r *reservations) removePayment(spend *lane.Payment) {
	index := r.findIndex(spend.Sequence, spend.Amount)
	if r.summedCount = min(r.summedCount, index); index == 0 { // Payments end in sequence, and this case copies nothing.
		r.sorted = r.sorted[1:]
	} else {
		r.sorted = slices.Delete(r.sorted, index, index+1)
	}
}

// sumBefore returns the amount that the coins before sequence reserve.
func (r *reservations) sumBefore(sequence uint64) uint64 {
	count := r.findIndex(sequence, 0)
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
