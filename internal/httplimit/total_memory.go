package httplimit

import "sync"

// memoryReclaimer keeps the sum of clientMemory within api.max_total_client_memory_mib. It rejects nothing, so clients that
// have filled the limit lock no other out. The largest memoryClass yields, by the same rules as at the limit of its count.
// But before a connection in use is closed, any client whose requests hold more than the connections of its owner loses a request.
type memoryReclaimer struct {
	waitingPayments, waitingQueries *PreemptiveLimit
	// paymentMemory and queryMemory hold the requests that do not wait.
	paymentMemory, queryMemory *PreemptiveLimit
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

func (m *clientMemory) getConnectionBytes(client ClientIndex) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usages[client][classConnection]
}

// reclaimExcess follows each reservation. The caller must not hold the mutex of a connectionMemory.
func (m *clientMemory) reclaimExcess() {
	if excessBytes, _ := m.getExcessBytes(); excessBytes <= 0 {
		return
	}
	m.reclaimer.mutex.Lock()
	defer m.reclaimer.mutex.Unlock()
	for hasReclaimed := true; hasReclaimed; {
		hasReclaimed = m.reclaimer.reclaimOne(m)
	}
}

// reclaimOne ends one connection or request, unless the requests that are already ending cover the excess of memory. It requires the mutex.
func (r *memoryReclaimer) reclaimOne(memory *clientMemory) (hasReclaimed bool) {
	excessBytes, classBytes := memory.getExcessBytes()
	paymentCount, preemptedPaymentCount := r.waitingPayments.getAmounts()
	queryCount, preemptedQueryCount := r.waitingQueries.getAmounts()
	paymentBytes, queryBytes := paymentCount*openPaymentBytes, queryCount*openQueryBytes
	// A submission holds its slot until the gateway replies, which can be after its handler has ended.
	paymentBytes = min(paymentBytes, classBytes[classPayment])
	endingBytes := min(preemptedPaymentCount*openPaymentBytes, classBytes[classPayment]-paymentBytes) + preemptedQueryCount*openQueryBytes
	_, abortedPaymentBytes := r.paymentMemory.getAmounts()
	_, abortedQueryBytes := r.queryMemory.getAmounts()
	switch {
	case excessBytes <= endingBytes+abortedPaymentBytes+abortedQueryBytes:
		return false
	case classBytes[classConnection] > max(paymentBytes, queryBytes):
		limit, requestBytes := r.findLargestRequestUsage()
		isSpared := false
		evicted := r.connections.removeForMemory(func(client ClientIndex) bool {
			isSpared = requestBytes > memory.getConnectionBytes(client)
			return isSpared
		})
		if evicted == nil {
			return isSpared && limit.preemptOldest()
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

// findLargestRequestUsage returns the limit in which one client's requests hold the most of clientMemory, and a lower bound of that.
func (r *memoryReclaimer) findLargestRequestUsage() (largest *PreemptiveLimit, largestBytes int) {
	for _, candidate := range []struct {
		limit                   *PreemptiveLimit
		unitBytes, requestBytes int
	}{
		{r.waitingPayments, openPaymentBytes, openPaymentBytes}, {r.waitingQueries, openQueryBytes, openQueryBytes},
		{r.paymentMemory, 1, openPaymentBytes}, {r.queryMemory, 1, openQueryBytes},
	} {
		amount, requestCount := candidate.limit.getLargestUsage()
		if byteCount := min(amount*candidate.unitBytes, requestCount*candidate.requestBytes); byteCount > largestBytes {
			largest, largestBytes = candidate.limit, byteCount
		}
	}
	return largest, largestBytes
}
