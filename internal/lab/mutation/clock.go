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
		{"R11 clock: a fifth can delay a jump", "replica/report_clock.go", "", "max(parameters.FaultyCount, 1)", "max(parameters.FaultyCount-1, 1)"},
		{"R11 clock: silence delays a jump", "replica/report_clock.go", "", "isFirstReport && ", ""},
		{"R11 clock: a jump waits without end", "replica/report_clock.go", "", "now.Sub(clock.jumpedAt) >= maxJumpDelay", "false"},
		{"R11 clock: a minority of clocks reports its jump after the delay", "replica/report_clock.go", "", "isFirstReport || isMinority", "isFirstReport"},
		{"R11 clock: a minority of clocks reports its jump after a drift", "replica/report_clock.go", "", "isMinority || isFirstReport", "isFirstReport"},
		{"R11 clock: half of the clocks delay a jump without end", "replica/report_clock.go", "", "readingCount/2", "(readingCount-1)/2"},
		{"R11 clock: an omitted jump admits expired payments", "replica/report_clock.go", "", "uint64(nowMillis)", "0"},
		{"R11 clock: a minority of clocks opposes payments", "replica/report_clock.go", "", "origins[(len(origins)-1)/2]", "origins[len(origins)-1]"},
		{"R11 clock: a spread of the clocks admits expired payments", "replica/report_clock.go", "", "!clock.hasJump(median)", "true"},
		{"R11 clock: a spread of the clocks delays a jump without end", "replica/report_clock.go", "", "clock.hasJump(origins[index])", "false"},
		{"R11 clock: a jump of the median lets a minority report its own", "replica/report_clock.go", "", "= origins[index], false", "= origin, false"},
		{"R11 clock: an omitted jump opposes voids", "replica/report_clock.go", "", "!entry.IsVoid() && ", ""},
		{"R13 poll: a partial sample proves a time", "snow/locked_chains.go", "replica", "return v.polledTime", "return v.coveredTime"},
		{"R13 poll: the statuses date a new batch", "snow/voter.go", "replica", "state.undecidedUntil = v.GetProvenTime()", "state.undecidedUntil = v.coveredTime"},
		{"R13 poll: any checkpoint is current", "replica/read_poll.go", "", "max(requestedAt.Sub(r.contact.origin)-maxCheckpointReadAge, 1)", "0"},
		{"R13 poll: a reply that is ahead confirms", "replica/read_poll.go", "", "reply.progress.Applied < r.header.Number+maxCertificateLag", "true"},
		{"R13 poll: an earlier reply counts", "replica/read_poll.go", "", "poll.nonce == nonce", "nonce != 0"},
		{"R13 poll: an eligible batch holds no account", "replica/read_poll.go", "", "max(firstHeight, live.eligibleLength)", "firstHeight"},
		{"R13 poll: a locked batch holds no account", "replica/read_poll.go", "", "[laneIndex] <= height", "[laneIndex] <= height+1"},
		{"R13 poll: a follower replies", "replica/read_poll_reply.go", "", " || !r.restart.isVoting", ""},
		{"R13 poll: a lock on a fork is held", "replica/read_poll_reply.go", "", "digest != locks.digest", "digest != digest"},
		{"R13 poll: a later certificate is held", "replica/read_poll_reply.go", "", "return r.holdsCheckpointsOf(&reply.progress)", "return true"},
		{"R13 poll: all validators need one reply less", "params/poll.go", "", "p.CountUninformed() + 1", "p.CountUninformed()"},
	}...)
}
