package httplimit

import (
	"errors"
	"sync"
)

const (
	// maxHeaderMemoryBytes applies to the headers that no handler has yet, and to the responses that have none any more.
	maxHeaderMemoryBytes = 64 << 20
	// A connection needs no reservation for unreservedInputBytes between two HTTP/1 requests.
	unreservedInputBytes = 4 << 10
	// headerExpansionFactor is the memory per byte of the shortest HTTP/1 header lines.
	headerExpansionFactor = 24
	// headerBlockBytes covers the fields and the buffers of an HTTP/2 header block that is large or has several frames.
	headerBlockBytes = 4 * MaxHeaderBytes
)

var errHeaderMemory = errors.New("incomplete headers exceed the client's share of their memory")

// headerMemory is the reservation of a connection for its incomplete headers. Its preemption closes the connection.
type headerMemory struct {
	memory ClientReservation
	// output covers the HTTP/2 responses that wait for the client without their handlers.
	output ClientReservation

	mutex                 sync.Mutex
	inputBytes            int
	isStopped, isDisabled bool
	// hasRequest tells that the input is the body of an HTTP/1 request, whose own reservation covers it.
	hasRequest bool
}

func (m *headerMemory) reserveBytes(byteCount int) error {
	if m.memory.increaseAmount(byteCount) {
		return nil
	}
	m.memory.preempt()
	return errHeaderMemory
}

// recordInput counts byteCount bytes of an HTTP/1 connection as headers, unless they follow beginRequest.
func (m *headerMemory) recordInput(byteCount int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	countedBytes := max(m.inputBytes, unreservedInputBytes)
	if m.isStopped || m.hasRequest {
		return nil
	}
	if m.inputBytes = min(m.inputBytes+byteCount, MaxHeaderBytes); m.inputBytes <= countedBytes {
		return nil
	}
	return m.reserveBytes((m.inputBytes - countedBytes) * headerExpansionFactor)
}

// beginRequest releases the memory of complete headers, and counts no input until endRequest.
func (m *headerMemory) beginRequest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.inputBytes > unreservedInputBytes {
		m.memory.ReleaseAmount()
	}
	m.inputBytes, m.hasRequest = 0, true
}

// endRequest must follow the last read of the request's body, which net/http can discard after the handler.
func (m *headerMemory) endRequest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasRequest = false
}

// ReserveHeaderBlock implements h2server.Limits.
func (m *headerMemory) ReserveHeaderBlock() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isDisabled {
		return nil
	}
	return m.reserveBytes(headerBlockBytes)
}

// ReleaseHeaderBlock implements h2server.Limits.
func (m *headerMemory) ReleaseHeaderBlock() { m.memory.ReleaseAmount() }

// ReserveOutput implements h2server.Limits.
func (m *headerMemory) ReserveOutput(byteCount int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	increment := byteCount - m.output.getAmount()
	if increment < 0 {
		m.output.setAmount(byteCount)
	}
	return increment <= 0 || !m.isDisabled && m.output.increaseAmount(increment)
}

// disableReservations releases the memory of a closed connection, and reserves none later.
func (m *headerMemory) disableReservations() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isStopped, m.isDisabled = true, true
	m.output.ReleaseAmount()
	m.memory.ReleaseAmount()
}

// stopCounting is beginRequest for a connection that speaks HTTP/2. Later input needs no reservation.
func (m *headerMemory) stopCounting() {
	m.mutex.Lock()
	m.isStopped = true
	m.mutex.Unlock()
	m.beginRequest()
}
