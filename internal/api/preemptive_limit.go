package api

import (
	"container/heap"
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
	usages                map[clientIndex]*clientUsage
	ranking               clientHeap[*clientUsage]
}

// clientUsage holds each *reservation of a client that has an amount and is not preempted, oldest first.
type clientUsage struct {
	reservations     list.List
	total, heapIndex int
}

func (u *clientUsage) isRankedBefore(other *clientUsage) bool { return u.total > other.total }

func (u *clientUsage) setHeapIndex(index int) { u.heapIndex = index }

// reservation is a part of a preemptiveLimit. Its holder must call releaseAmount.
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

func newPreemptiveLimit(maxTotal, clientSharePercent int) *preemptiveLimit {
	return &preemptiveLimit{maxTotal: maxTotal, clientSharePercent: clientSharePercent, usages: map[clientIndex]*clientUsage{}}
}

// acquireSlot returns a reservation with the amount 1, or nil if there is no room.
func (l *preemptiveLimit) acquireSlot(client clientIndex, preempt func()) *reservation {
	if slot := (&reservation{limit: l, client: client, preempt: preempt}); slot.increaseAmount(1) {
		return slot
	}
	return nil
}

func (l *preemptiveLimit) getTotal() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.total + l.preemptedTotal
}

// increaseAmount reports whether there was room for increment.
func (r *reservation) increaseAmount(increment int) (isGranted bool) {
	l := r.limit
	l.mutex.Lock()
	requested, usedByOthers := increment, l.total
	if usage := l.usages[r.client]; usage != nil {
		requested, usedByOthers = usage.total+increment, l.total-usage.total
	}
	isGranted = usedByOthers+requested <= l.maxTotal && float64(requested) <= computeShare(float64(l.maxTotal), float64(usedByOthers), l.clientSharePercent)
	var preempted []*reservation
	for freed := 0; !isGranted && l.canPreempt(requested); isGranted = freed >= increment {
		oldest := l.ranking[0].reservations.Front().Value.(*reservation)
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

func (l *preemptiveLimit) canPreempt(requested int) bool {
	return len(l.ranking) > 0 && l.ranking[0].total > requested && l.preemptedTotal <= l.maxTotal/maxPreemptedDivisor
}

func (r *reservation) getAmount() int {
	r.limit.mutex.Lock()
	defer r.limit.mutex.Unlock()
	return r.amount
}

// setAmount ignores the limit.
func (r *reservation) setAmount(amount int) {
	r.limit.mutex.Lock()
	defer r.limit.mutex.Unlock()
	r.updateState(amount, r.isPreempted)
}

func (r *reservation) releaseAmount() { r.setAmount(0) }

// updateState requires limit.mutex.
func (r *reservation) updateState(amount int, isPreempted bool) {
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

func (r *reservation) addToTotals(usage *clientUsage, delta int) {
	if r.isPreempted {
		r.limit.preemptedTotal += delta
		return
	}
	r.limit.total += delta
	usage.total += delta
}
