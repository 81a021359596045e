package main

// The mutations of the times by which a read judges statuses (R13), and of the clock in a report (R11).
func init() {
	mutations = append(mutations, []mutation{
		{"R13 clock: a status repeats locks for the reader's ticks", "replica/freshness.go", "", "uint32(header.RepeatMillis)", "uint32(snow.RepeatTicks*r.config.Timing.Tick.Milliseconds())"},
		{"R13 clock: a status of another clock counts", "replica/freshness.go", "", "member.anchorTime != 0 && (age", "false && (age"},
		{"R13 clock: the origin is the wall clock", "replica/clock.go", "", "binary.BigEndian.Uint32(clock.seed[:])", "uint32(r.contact.origin.UnixMilli())"},
		{"R13 clock: a lease ack of an earlier start counts", "snow/lease.go", "replica", "l.requestOffset = randomOffset", "l.requestOffset = 0"},
		{"R13 clock: a suspend ages no confirmation", "replica/clock.go", "", "Add(-maxCheckpointReadAge)", "Add(0)"},
		{"R11 clock: a report ignores the clocks of the sample", "replica/report_clock.go", "", "max(origins[faultyCount], clock.checkpointOrigin)", "origin"},
		{"R11 clock: a fifth can delay a jump", "replica/report_clock.go", "", "parameters.FaultyCount", "max(parameters.FaultyCount-1, 0)"},
		{"R11 clock: silence delays a jump", "replica/report_clock.go", "", "isFirstReport && ", ""},
		{"R11 clock: a jump waits without end", "replica/report_clock.go", "", "now.Sub(clock.jumpedAt) >= maxJumpDelay", "false"},
	}...)
}
