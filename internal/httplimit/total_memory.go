package httplimit

import "sync"

// memoryReclaimer keeps the sum of clientMemory within api.max_total_client_memory_mib. It rejects nothing, so clients that
// have filled the limit lock no other out. The largest memoryClass yields, by the same rules as at the limit of its count.
type memoryReclaimer struct {
	waitingPayments, waitingQueries *PreemptiveLimit
	// onBusyEviction is called when a connection with open requests is closed.
	onBusyEviction func()

	mutex sync.Mutex
	// connections is nil without a listener.
	connections *connectionTable
}

func (r *memoryReclaimer) setConnections(table *connectionTable) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connections = table
}

// getExcessBytes returns the memory beyond the limit of all clients, and that of each class.
func (m *clientMemory) getExcessBytes() (excessBytes int, classBytes [memoryClassCount]int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.totalBytes - m.maxTotalBytes, m.classBytes
}

// reclaimExcess follows each reservation. The caller must not hold the mutex of a connectionMemory.
func (m *clientMemory) reclaimExcess() {
	if excessBytes, _ := m.getExcessBytes(); excessBytes <= 0 {
		return
	}
	m.reclaimer.mutex.Lock()
	defer m.reclaimer.mutex.Unlock()
	for hasReclaimed := true; hasReclaimed; {
		hasReclaimed = m.reclaimer.reclaimOne(m.getExcessBytes())
	}
}

// reclaimOne ends one connection or wait, unless the waits that are already ending cover excessBytes. It requires the mutex.
func (r *memoryReclaimer) reclaimOne(excessBytes int, classBytes [memoryClassCount]int) (hasReclaimed bool) {
	paymentCount, preemptedPaymentCount := r.waitingPayments.getAmounts()
	queryCount, preemptedQueryCount := r.waitingQueries.getAmounts()
	paymentBytes, queryBytes := paymentCount*openPaymentBytes, queryCount*openQueryBytes
	// A submission holds its slot until the gateway replies, which can be after its handler has ended.
	paymentBytes = min(paymentBytes, classBytes[classPayment])
	endingBytes := min(preemptedPaymentCount*openPaymentBytes, classBytes[classPayment]-paymentBytes) + preemptedQueryCount*openQueryBytes
	switch {
	case excessBytes <= endingBytes:
		return false
	case classBytes[classConnection] > max(paymentBytes, queryBytes):
		evicted := r.connections.removeForMemory()
		if evicted == nil {
			return false
		}
		if evicted.isBusy() {
			r.onBusyEviction()
		}
		_ = evicted.socket.Close() // The server's next read fails, and ends its requests.
		return true
	case paymentBytes > queryBytes:
		return r.waitingPayments.preemptOldest()
	default:
		return r.waitingQueries.preemptOldest()
	}
}
