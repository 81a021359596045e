package payment

const (
	// MinOutageSeconds is the least step between the times of two checkpoints that counts as an outage.
	MinOutageSeconds = 10
	// MaxCaptureGraceSeconds limits how long a CaptureGrace lasts after an outage, and so how long wrong clocks can delay a release.
	MaxCaptureGraceSeconds = 48 * 60 * 60
	// minLongOutageSeconds is the least step that extends a grace from MaxCaptureGraceSeconds after its start on. Faulty leaders can repeat shorter ones for ever.
	minLongOutageSeconds = 60 * 60
)

// CaptureGrace postpones the deadlines of reserves after an outage (R25). Until EndsAt, captures and releases treat the time as StartsAt.
// Both are Unix seconds, at most MaxDeadline. The zero value postpones nothing.
type CaptureGrace struct{ StartsAt, EndsAt uint64 }

// GetCaptureGraceAddress returns the account whose NextSequence is the CaptureGrace of the network.
// From wire version 10 on, it exists in each snapshot with a locked reserve.
func GetCaptureGraceAddress() Address { return ComputeRegisterAddress(Address{}, 0) }

// DecodeCaptureGrace is the inverse of CaptureGrace.EncodeRegister.
func DecodeCaptureGrace(register uint64) CaptureGrace {
	return CaptureGrace{StartsAt: register >> 32, EndsAt: register & MaxDeadline}
}

// EncodeRegister returns the value of the register at GetCaptureGraceAddress.
func (g CaptureGrace) EncodeRegister() uint64 { return g.StartsAt<<32 | g.EndsAt }

// GetCaptureTime returns the time, in Unix seconds, by which vouchers have expired at the checkpoint time seconds.
func (g CaptureGrace) GetCaptureTime(seconds uint64) uint64 {
	if seconds < g.EndsAt {
		return min(seconds, g.StartsAt)
	}
	return seconds
}

// AdvanceTime returns the grace after a checkpoint with the time nextSeconds. An outage adds its duration to what remained at its start,
// which is not before floorSeconds, the time floor of the previous checkpoint. So the correction of slow clocks revives no voucher.
// The result gives the same capture time for previousSeconds as g, so one snapshot has the rules of both live epochs.
func (g CaptureGrace) AdvanceTime(floorSeconds, previousSeconds, nextSeconds uint64) CaptureGrace {
	outageStart, minStepSeconds := max(floorSeconds, previousSeconds), uint64(MinOutageSeconds)
	startsAt := outageStart
	if g.GetCaptureTime(previousSeconds) < previousSeconds {
		startsAt = g.StartsAt
	}
	if outageStart >= startsAt+MaxCaptureGraceSeconds {
		minStepSeconds = minLongOutageSeconds
	}
	if nextSeconds >= outageStart+minStepSeconds && nextSeconds < MaxDeadline {
		g = CaptureGrace{StartsAt: startsAt, EndsAt: max(g.EndsAt, outageStart) + 2*(nextSeconds-outageStart)}
	}
	// The limit also shortens a grace after the correction of clocks that were ahead.
	g.EndsAt = min(g.EndsAt, max(previousSeconds, nextSeconds)+MaxCaptureGraceSeconds, MaxDeadline)
	return g
}
