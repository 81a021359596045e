package payerchain

import (
	"encoding/binary"
	"time"

	"voltra.dev/voltra/internal/lane"
)

// A payment behind a sequence gap can proceed when its payer gets an entry. An overload leaves thousands of them, and checking
// each in every tick would take almost half of the processors. So those of inactive payers are checked once in RecheckTicks.
const (
	// activeTime is how long a payer stays active after an entry or the arrival of the payment.
	// It exceeds a gateway's shortest retry timeout, and the time that a batcher waits for reordered forwards.
	activeTime = 400 * time.Millisecond
	// RecheckTicks bounds the delay after other changes, such as a final payment or a checkpoint.
	RecheckTicks = 10
	// activityUnit is the resolution of the stored times.
	activityUnit      = 32 * time.Millisecond
	activitySlotCount = 1 << 15
)

// Activity holds the time of each payer's latest entry. Payers share slots, and times wrap around,
// which only causes further checks. The zero value is ready for use.
type Activity struct {
	times [activitySlotCount]uint16
}

func convertActivityTime(now time.Time) uint16 { return uint16(now.UnixNano() / int64(activityUnit)) }

func getActivitySlot(candidate *lane.Payment) uint16 {
	return binary.LittleEndian.Uint16(candidate.Payer[8:]) % activitySlotCount
}

// RecordEntry marks the payer of candidate as active.
func (a *Activity) RecordEntry(now time.Time, candidate *lane.Payment) {
	a.times[getActivitySlot(candidate)] = convertActivityTime(now)
}

// CanSkip reports whether a payment that has been behind a gap since blockedAt needs no check in this tick.
// One payer's payments are checked in the same tick, so they share the computation of its chain.
func (a *Activity) CanSkip(now time.Time, tickCount int, candidate *lane.Payment, blockedAt time.Time) bool {
	if now.Sub(blockedAt) <= activeTime {
		return false
	}
	slot := getActivitySlot(candidate)
	return (tickCount+int(slot))%RecheckTicks != 0 && convertActivityTime(now)-a.times[slot] > uint16(activeTime/activityUnit)
}
