package httplimit

import (
	"container/heap"
	"container/list"
	"sync"
)

// maxPreemptedDivisor bounds the amount that is preempted and not yet released, as a fraction of maxTotal.
const maxPreemptedDivisor = 4

// PreemptiveLimit divides an amount among clients by computeShare. Beyond its share, a client preempts the oldest
// reservations of the client that has the most, until both have the same. So the order of arrival gives no advantage.
type PreemptiveLimit struct {
	maxTotal, clientSharePercent int

	mutex sync.Mutex
	// total excludes preemptedTotal.
	total, preemptedTotal int
	usages                map[ClientIndex]*clientUsage
	ranking               clientHeap[*clientUsage]
}

// clientUsage holds each *ClientReservation of a client that has an amount and is not preempted, oldest first.
type clientUsage struct {
	reservations     list.List
	total, heapIndex int
}

func (u *clientUsage) isRankedBefore(other *clientUsage) bool { return u.total > other.total }

func (u *clientUsage) setHeapIndex(index int) { u.heapIndex = index }

// ClientReservation is a part of a PreemptiveLimit. Its holder must call ReleaseAmount.
type ClientReservation struct {
	limit  *PreemptiveLimit
	client ClientIndex
	// preempt makes the holder end soon. It is called at most once, possibly after the holder has ended.
	preempt func()

	// limit.mutex guards the following fields.
	amount      int
	isPreempted bool
	element     *list.Element
}

// NewPreemptiveLimit returns a limit of maxTotal. A client gets clientSharePercent of what the others leave.
func NewPreemptiveLimit(maxTotal, clientSharePercent int) *PreemptiveLimit {
	return &PreemptiveLimit{maxTotal: maxTotal, clientSharePercent: clientSharePercent, usages: map[ClientIndex]*clientUsage{}}
}

// AcquireSlot returns a reservation with the amount 1, or nil if there is no capacity.
func (l *PreemptiveLimit) AcquireSlot(client ClientIndex, preempt func()) *ClientReservation {
	if slot := (&ClientReservation{limit: l, client: client, preempt: preempt}); slot.increaseAmount(1) {
		return slot
	}
	return nil
}

// GetTotal returns the amount that is not released yet.
func (l *PreemptiveLimit) GetTotal() int {
	active, preempted := l.getAmounts()
	return active + preempted
}

func (l *PreemptiveLimit) getAmounts() (active, preempted int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.total, l.preemptedTotal
}

// getLargestUsage returns the amount and the number of reservations of the client that has the most.
func (l *PreemptiveLimit) getLargestUsage() (amount, reservationCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.ranking) == 0 {
		return 0, 0
	}
	return l.ranking[0].total, l.ranking[0].reservations.Len()
}

// increaseAmount reports whether there was capacity for increment.
func (r *ClientReservation) increaseAmount(increment int) (isGranted bool) {
	l := r.limit
	l.mutex.Lock()
	requested, usedByOthers := increment, l.total
	if usage := l.usages[r.client]; usage != nil {
		requested, usedByOthers = usage.total+increment, l.total-usage.total
	}
	isGranted = usedByOthers+requested <= l.maxTotal && float64(requested) <= computeShare(float64(l.maxTotal), float64(usedByOthers), l.clientSharePercent)
	var preempted []*ClientReservation
	for freed := 0; !isGranted && l.canPreempt(requested); isGranted = freed >= increment {
		oldest := l.markOldestPreempted()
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

// markOldestPreempted returns the oldest reservation of the client that has the most. It requires the mutex.
func (l *PreemptiveLimit) markOldestPreempted() *ClientReservation {
	oldest := l.ranking[0].reservations.Front().Value.(*ClientReservation)
	oldest.updateState(oldest.amount, true)
	return oldest
}

// preemptOldest preempts one reservation whatever the total, and reports whether there was one.
func (l *PreemptiveLimit) preemptOldest() bool {
	l.mutex.Lock()
	if len(l.ranking) == 0 {
		l.mutex.Unlock()
		return false
	}
	oldest := l.markOldestPreempted()
	l.mutex.Unlock()
	oldest.preempt()
	return true
}

func (l *PreemptiveLimit) canPreempt(requested int) bool {
	return len(l.ranking) > 0 && l.ranking[0].total > requested && l.preemptedTotal <= l.maxTotal/maxPreemptedDivisor
}

func (r *ClientReservation) getAmount() int {
	r.limit.mutex.Lock()
	defer r.limit.mutex.Unlock()
	return r.amount
}

// setAmount ignores the limit.
func (r *ClientReservation) setAmount(amount int) {
	r.limit.mutex.Lock()
	defer r.limit.mutex.Unlock()
	r.updateState(amount, r.isPreempted)
}

// ReleaseAmount returns the whole amount to the limit.
func (r *ClientReservation) ReleaseAmount() { r.setAmount(0) }

// PreemptHolder makes the holder of the reservation end soon.
func (r *ClientReservation) PreemptHolder() { r.preempt() }

// updateState requires limit.mutex.
func (r *ClientReservation) updateState(amount int, isPreempted bool) {
	l := r.limit
	usage := l.usages[r.client]
	if usage == nil {
		usage = new(clientUsage)
		l.usages[r.client] = usage
		heap.Push(&l.ranking, usage)
	}
	r.addToTotals(usage, -r.amount)
	r.amount, r.isPreempted = amount, isPreempted
	r.addToTotals(usage, amount)
	switch isListed := amount > 0 && !isPreempted; {
	case isListed && r.element == nil:
		r.element = usage.reservations.PushBack(r)
	case !isListed && r.element != nil:
		usage.reservations.Remove(r.element)
		r.element = nil
	}
	if usage.total > 0 {
		heap.Fix(&l.ranking, usage.heapIndex)
		return
	}
	heap.Remove(&l.ranking, usage.heapIndex)
	delete(l.usages, r.client)
}

func (r *ClientReservation) addToTotals(usage *clientUsage, delta int) {
	if r.isPreempted {
		r.limit.preemptedTotal += delta
		return
	}
	r.limit.total += delta
	usage.total += delta
}
