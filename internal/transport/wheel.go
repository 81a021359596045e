package transport

import "time"

const (
	wheelSlotCount    = 12288 // longer delays are shortened to that many slots
	maxWheelBytes     = 128 << 20
	wheelChunkBytes   = 16 << 10
	maxFreeWheelSlots = 256
)

// wheelSlot holds the datagrams of one release time.
type wheelSlot struct {
	datagrams []datagram
	chunk     []byte // backs the most recent datagrams
}

// delayWheel delays datagrams for link emulation, rounded to the nearest slotDuration.
type delayWheel struct {
	slotDuration time.Duration // Config.ReadInterval, so that one wake-up serves the receiver and the wheel
	slots        [wheelSlotCount]*wheelSlot
	freeSlots    []*wheelSlot
	nextTick     int64 // the first tick that is not released
	queuedBytes  int
}

// addDatagram copies delayed into the wheel, unless the wheel is full.
func (w *delayWheel) addDatagram(now, delay time.Duration, delayed datagram) bool {
	if w.queuedBytes >= maxWheelBytes {
		return false
	}
	if w.queuedBytes == 0 {
		w.nextTick = int64(now / w.slotDuration)
	}
	tick := min(max(int64((now+delay+w.slotDuration/2)/w.slotDuration), w.nextTick), w.nextTick+wheelSlotCount-1)
	slot := w.slots[tick%wheelSlotCount]
	if slot == nil {
		if last := len(w.freeSlots) - 1; last >= 0 {
			slot, w.freeSlots = w.freeSlots[last], w.freeSlots[:last]
		} else {
			slot = &wheelSlot{}
		}
		w.slots[tick%wheelSlotCount] = slot
	}
	size := len(delayed.data)
	if cap(slot.chunk)-len(slot.chunk) < size {
		slot.chunk = make([]byte, 0, max(wheelChunkBytes, size, min(2*cap(slot.chunk), maxBatchBytes)))
	}
	slot.chunk = append(slot.chunk, delayed.data...)
	slot.datagrams = append(slot.datagrams, datagram{delayed.address, slot.chunk[len(slot.chunk)-size:]})
	w.queuedBytes += size
	return true
}

// releaseDue passes the datagrams that are due to write, which must not retain them.
func (w *delayWheel) releaseDue(now time.Duration, write func([]datagram)) {
	for ; w.queuedBytes > 0 && w.nextTick <= int64(now/w.slotDuration); w.nextTick++ {
		slot := w.slots[w.nextTick%wheelSlotCount]
		if slot == nil {
			continue
		}
		write(slot.datagrams)
		for _, released := range slot.datagrams {
			w.queuedBytes -= len(released.data)
		}
		clear(slot.datagrams)
		slot.datagrams, slot.chunk = slot.datagrams[:0], slot.chunk[:0]
		w.slots[w.nextTick%wheelSlotCount] = nil
		if len(w.freeSlots) < maxFreeWheelSlots {
			w.freeSlots = append(w.freeSlots, slot)
		}
	}
}

// findNextRelease returns the release time of the earliest datagram of a wheel that is not empty.
func (w *delayWheel) findNextRelease() time.Duration {
	tick := w.nextTick
	for w.slots[tick%wheelSlotCount] == nil && tick < w.nextTick+wheelSlotCount {
		tick++
	}
	return time.Duration(tick) * w.slotDuration
}
