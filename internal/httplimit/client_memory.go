package httplimit

import (
	"errors"
	"sync"

	"voltra.dev/voltra/internal/config"
)

// These estimates cover the heap and the stacks. TestOneClientHoldsBoundedMemory compares them with the runtime's figures.
const (
	openPaymentBytes = 17 << 10
	openQueryBytes   = 26 << 10
	connectionBytes  = 28 << 10
	tlsBufferBytes   = 48 << 10
	// connectionBytes covers an HTTP/1 request line of includedLineBytes.
	includedLineBytes = 2 << 10
	// Each memoryClass can take 1/guaranteedClassDivisor of a client's limit, even if the other classes have filled that.
	guaranteedClassDivisor = 16
)

var errClientMemory = errors.New("the buffers of the connection exceed the client's api.max_client_memory_mib")

type memoryClass int

const (
	classConnection memoryClass = iota
	classPayment
	classQuery
	memoryClassCount
)

// clientMemory bounds the sum of the connections and the open requests of each client and of all together, whether they wait or not.
type clientMemory struct {
	// maxBytes applies to one client, and maxTotalBytes to all. Both are 0 if there is no limit.
	maxBytes, maxTotalBytes int
	reclaimer               memoryReclaimer

	mutex      sync.Mutex
	usages     map[ClientIndex][memoryClassCount]int
	totalBytes int
	classBytes [memoryClassCount]int
}

func newClientMemory(limits config.API) *clientMemory {
	if limits.ClientSharePercent == 100 {
		return new(clientMemory)
	}
	return &clientMemory{maxBytes: limits.MaxClientMemoryMiB << 20, maxTotalBytes: limits.MaxTotalClientMemoryMiB << 20, usages: map[ClientIndex][memoryClassCount]int{}}
}

// GetClientMemoryBytes returns the estimated memory of the connections and requests to which api.max_client_memory_mib applies.
func (l *Limiter) GetClientMemoryBytes() int {
	l.clientMemory.mutex.Lock()
	defer l.clientMemory.mutex.Unlock()
	return l.clientMemory.totalBytes
}

// reserveBytes reports whether client had capacity for byteCount further bytes.
func (m *clientMemory) reserveBytes(client ClientIndex, class memoryClass, byteCount int) bool {
	if m.maxBytes == 0 {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage := m.usages[client]
	usage[class] += byteCount
	if usage[classConnection]+usage[classPayment]+usage[classQuery] > m.maxBytes && usage[class] > m.maxBytes/guaranteedClassDivisor {
		return false
	}
	m.usages[client], m.totalBytes = usage, m.totalBytes+byteCount
	m.classBytes[class] += byteCount
	return true
}

func (m *clientMemory) releaseBytes(client ClientIndex, class memoryClass, byteCount int) {
	if m.maxBytes == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage := m.usages[client]
	m.totalBytes -= byteCount
	m.classBytes[class] -= byteCount
	if usage[class] -= byteCount; usage == [memoryClassCount]int{} {
		delete(m.usages, client)
	} else {
		m.usages[client] = usage
	}
}

// connectionLayer is a part of a connection whose buffers grow, and do not shrink before it is closed.
type connectionLayer int

const (
	layerSocket connectionLayer = iota
	layerTLS
	layerHTTP
	connectionLayerCount
)

// connectionMemory is the part of clientMemory that one connection holds. The zero value has no limit.
type connectionMemory struct {
	limit  *clientMemory
	client ClientIndex
	// evictIdle closes another, idle connection of client, and reports whether it found one.
	evictIdle func() bool
	abort     func()

	mutex      sync.Mutex
	layerBytes [connectionLayerCount]int
	isReleased bool
}

// setLimit must precede raiseEstimate. An eviction can call releaseLayers concurrently.
func (m *connectionMemory) setLimit(limit *clientMemory, client ClientIndex, abort func(), evictIdle func() bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.limit, m.client, m.abort, m.evictIdle = limit, client, abort, evictIdle
}

// raiseEstimate raises the reservation of layer to byteCount. Without capacity, it evicts idle connections of the client, or else aborts this one.
func (m *connectionMemory) raiseEstimate(layer connectionLayer, byteCount int) error {
	if m.limit == nil {
		return nil
	}
	for !m.reserveLayer(layer, byteCount) {
		if !m.evictIdle() {
			m.abort()
			return errClientMemory
		}
	}
	m.limit.reclaimExcess()
	return nil
}

func (m *connectionMemory) reserveLayer(layer connectionLayer, byteCount int) (hasCapacity bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isReleased || byteCount <= m.layerBytes[layer] {
		return true
	}
	if hasCapacity = m.limit.reserveBytes(m.client, classConnection, byteCount-m.layerBytes[layer]); hasCapacity {
		m.layerBytes[layer] = byteCount
	}
	return hasCapacity
}

// releaseLayers is idempotent.
func (m *connectionMemory) releaseLayers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.limit != nil && !m.isReleased {
		m.limit.releaseBytes(m.client, classConnection, m.layerBytes[layerSocket]+m.layerBytes[layerTLS]+m.layerBytes[layerHTTP])
	}
	m.isReleased = true
}
