package transport

import (
	"crypto/cipher"
	"reflect"
	"runtime"
	"unsafe"

	"voltra.dev/voltra/internal/protocol"
)

// Among thousands of peers, the state of one has left the caches by its next datagram, and reaching its round keys
// takes three dependent loads. The functions here load one level for a whole batch at a time, so that the misses
// overlap. They change no state. See journal/wake-ups.md.

const cacheLineBytes = 64

// viewCipherMemory returns the bytes of the object behind aead. Only the goroutine that uses aead may read them.
func viewCipherMemory(aead cipher.AEAD) []byte {
	value := reflect.ValueOf(aead)
	if value.Kind() != reflect.Pointer {
		return nil
	}
	return unsafe.Slice((*byte)(value.UnsafePointer()), value.Type().Elem().Size())
}

func prefetchCiphers(ciphers []*directionCipher) {
	var loaded byte
	for _, direction := range ciphers {
		loaded |= direction.nonce[0] | byte(len(direction.memory))
	}
	for _, direction := range ciphers {
		for offset := 0; offset < len(direction.memory); offset += cacheLineBytes {
			loaded |= direction.memory[offset]
		}
	}
	runtime.KeepAlive(loaded)
}

// prefetchPeers takes at most maxBatchDatagrams indexes.
func (s *sender) prefetchPeers(indexes []protocol.ValidatorIndex) {
	ciphers := make([]*directionCipher, 0, maxBatchDatagrams)
	for _, index := range indexes {
		if current := s.peers[index].current.Load(); current != nil {
			ciphers = append(ciphers, &current.outbound)
		}
	}
	prefetchCiphers(ciphers)
}

// prefetchSenders takes at most readBatchSize packets, which are not authenticated yet.
func (r *receiver) prefetchSenders(packets [][]byte) {
	var loaded uint64
	ciphers := make([]*directionCipher, 0, readBatchSize)
	for _, packet := range packets {
		if len(packet) < packetHeaderBytes {
			continue
		}
		if index := getSender(packet); int(index) < len(r.peers) {
			loaded |= r.states[index].highestTimestamp | uint64(r.states[index].buckets[classStatus].updateTime)
			if current := r.peers[index].current.Load(); current != nil {
				ciphers = append(ciphers, &current.inbound)
				loaded |= uint64(current.id) | current.window.highestWord
			}
		}
	}
	runtime.KeepAlive(loaded)
	prefetchCiphers(ciphers)
}
