package api

import (
	"container/list"
	"sync"
)

// maxPreemptedDivisor bounds the amount that is preempted and not yet released, as a fraction of maxTotal.
const maxPreemptedDivisor = 4

// preemptiveLimit divides an amount among clients by computeShare. Beyond its share, a client preempts the oldest
// reservations of the client that has the most, until both have the same. So the order of arrival gives no advantage.
type preemptiveLimit struct {
	maxTotal, clientSharePercent int

	mutex sync.Mutex
	// total excludes preemptedTotal.
	total, preemptedTotal int
	clientTotals          [clientTableSize]int
	// reservations holds each *reservation that has an amount and is not preempted, oldest first.
	reservations [clientTableSize]list.List
}

// reservation is a part of a preemptiveLimit. Its holder must end with setAmount(0).
type reservation struct {
	limit  *preemptiveLimit
	client clientIndex
	// preempt makes the holder end soon. It is called at most once, possibly after the holder has ended.
	preempt func()

	// limit.mutex guards the following fields.
	amount      int
	isPreempted bool
	element     *list.Element
}

// increaseAmount reports whether there was room for increment.
func (r *reservation) increaseAmount(increment int) (isGranted bool) {
	l := r.limit
	l.mutex.Lock()
	var preempted []*reservation
	requested, usedByOthers := l.clientTotals[r.client]+increment, l.total-l.clientTotals[r.client]
	isGranted = usedByOthers+requested <= l.maxTotal && float64(requested) <= computeShare(float64(l.maxTotal), float64(usedByOthers), l.clientSharePercent)
	for freed := 0; !isGranted && l.preemptedTotal <= l.maxTotal/maxPreemptedDivisor; isGranted = freed >= increment {
		largest := l.findLargestClient()
		if l.clientTotals[largest] <= requested {
			break
		}
		oldest := l.reservations[largest].Front().Value.(*reservation)
		oldest.updateState(oldest.amount, true)
		preempted, freed = append(preempted, oldest), freed+oldest.amount
	}
	if isGranted {
		r.updateState(r.amount+increment, r.isPreempted)
	}
	l.mutex.Unlock()
	for _, oldest := range preempted {
		oldest.preempt()
	}
	return isGranted
}

// setAmount ignores the limit.
func (r *reservation) setAmount(amount int) {
	r.limit.mutex.Lock()
	defer r.limit.mutex.Unlock()
	r.updateState(amount, r.isPreempted)
}

// updateState requires limit.mutex.
func (r *reservation) updateState(amount int, isPreempted bool) {
	r.addToTotals(-r.amount)
	r.amount, r.isPreempted = amount, isPreempted
	r.addToTotals(amount)
	switch isListed := amount > 0 && !isPreempted; {
	case isListed && r.element == nil:
		r.element = r.limit.reservations[r.client].PushBack(r)
	case !isListed && r.element != nil:
		r.limit.reservations[r.client].Remove(r.element)
		r.element = nil
	}
}

func (r *reservation) addToTotals(delta int) {
	if r.isPreempted {
		r.limit.preemptedTotal += delta
		return
	}
	r.limit.total += delta
	r.limit.clientTotals[r.client] += delta
}

func (l *preemptiveLimit) findLargestClient() (largest clientIndex) {
	for client, total := range &l.clientTotals {
		if total > l.clientTotals[largest] {
			largest = clientIndex(client)
		}
	}
	return largest
}

func (l *preemptiveLimit) getTotal() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.total + l.preemptedTotal
}
