package gateway

import (
	"encoding/binary"
	"time"

	"voltra.dev/voltra/internal/lane"
)

// A payment behind a sequence gap moves on when its payer gets an entry. An overload leaves thousands of them, and looking
// at each in every tick took almost half of the processors. So those of inactive payers are checked once in recheckTicks.
const (
	// activeTime follows an entry or the arrival of the payment. It exceeds minTimeout and maxReorderTime.
	activeTime = 400 * time.Millisecond
	// recheckTicks bounds the delay after other changes, such as a final payment or a checkpoint.
	recheckTicks = 10
	// activityUnit is the resolution of the stored times.
	activityUnit      = 32 * time.Millisecond
	activitySlotCount = 1 << 15
)

// PayerActivity holds the time of each payer's latest entry. Payers share slots, and times wrap around,
// which only causes further checks. The zero value is ready for use.
type PayerActivity struct {
	times [activitySlotCount]uint16
}

func convertActivityTime(now time.Time) uint16 { return uint16(now.UnixNano() / int64(activityUnit)) }

func getActivitySlot(spend *lane.Payment) uint16 {
	return binary.LittleEndian.Uint16(spend.Payer[8:]) % activitySlotCount
}

func (a *PayerActivity) recordEntry(now time.Time, spend *lane.Payment) {
	a.times[getActivitySlot(spend)] = convertActivityTime(now)
}

// canSkip reports whether a payment that has been behind a gap since blockedAt needs no check in this tick.
// One payer's payments are checked in the same tick, so they share the computation of its chain.
func (a *PayerActivity) canSkip(now time.Time, tickCount int, spend *lane.Payment, blockedAt time.Time) bool {
	if now.Sub(blockedAt) <= activeTime {
		return false
	}
	slot := getActivitySlot(spend)
	return (tickCount+int(slot))%recheckTicks != 0 && convertActivityTime(now)-a.times[slot] > uint16(activeTime/activityUnit)
}
