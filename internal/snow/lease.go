package snow

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// leaseAheadEpochs is how far beyond the applied checkpoint a validator holds leases.
	leaseAheadEpochs = 4
	// leaseRetryInterval paces requests to members that have not granted a lease or have gone quiet.
	leaseRetryInterval = 400 * time.Millisecond
	// maxLeaseRoundTrip is the longest round trip that ends the requests. A longer one says too little about the member's clock.
	maxLeaseRoundTrip = 2 * leaseRetryInterval
	// quietRetryDivisor slows the requests to members that stay quiet.
	quietRetryDivisor = 5
)

// LeaseConfig holds the dependencies of Leases.
type LeaseConfig struct {
	NetworkID  payment.NetworkID
	Parameters *params.Parameters
	Self       protocol.ValidatorIndex
	Keyring    protocol.Keyring
	Cache      protocol.Cache
	Actions    *protocol.Actions
}

// Leases draws this validator's samples, asks their members for statuses, and records
// which validators have proven that this one is in their sample.
//
//	lease:     period, VRF proof, time of the request
//	lease ack: highest certificate number, period, whether the lease is granted, time of the request, clock of a status, wall clock
type Leases struct {
	config  LeaseConfig
	applied uint64

	held        []*heldLease // ascending period
	detector    *peerhealth.Detector
	startedAt   time.Time
	requestedAt time.Time
	retryCount  int
	// requestOffset is added to the time of each request, so that an ack from before ResetRequests has no valid time.
	requestOffset uint64

	grants  []grant // by validator
	lessees map[[2]uint64][]protocol.ValidatorIndex
}

type heldLease struct {
	period       uint64
	sample       *Sample
	request      []byte // without its time
	isGranted    []bool // by position
	requestCount int
}

// grant is the result of a validator's lease requests for two consecutive periods, by period parity.
type grant struct {
	periods [2]uint64 // period plus 1
	// members is the validator's sample if this validator is in it, and otherwise nil.
	members [2][]protocol.ValidatorIndex
	// ignoredUntil is the checkpoint from which its requests are verified again after an invalid proof.
	// A validator without leases cannot answer terminals, so that must end.
	ignoredUntil uint64
}

// NewLeases returns the leases of a validator that has applied checkpoint applied.
func NewLeases(now time.Time, config LeaseConfig, applied uint64) *Leases {
	leases := &Leases{
		config: config, startedAt: now,
		detector: peerhealth.NewDetector(now, config.Parameters, config.Self),
		grants:   make([]grant, config.Parameters.ValidatorCount),
		lessees:  map[[2]uint64][]protocol.ValidatorIndex{},
	}
	leases.Advance(applied)
	return leases
}

// Advance moves the window of samples and leases to the epochs after checkpoint applied.
func (l *Leases) Advance(applied uint64) {
	l.applied = applied
	clear(l.lessees)
	first := GetPeriod(l.config.Self, applied+1)
	l.held = slices.DeleteFunc(l.held, func(lease *heldLease) bool { return lease.period < first })
	for period := first + uint64(len(l.held)); period <= GetPeriod(l.config.Self, applied+leaseAheadEpochs); period++ {
		proof, output := l.config.Keyring.ProveVRF(ComputeSampleInput(l.config.NetworkID, period))
		l.held = append(l.held, &heldLease{
			period: period, sample: l.drawSample(output),
			request:   append(wire.NewMessage(wire.KindLease, period), proof[:]...),
			isGranted: make([]bool, l.config.Parameters.SampleSize),
		})
	}
	l.detector.SetMembers(l.GetSample(applied+1).Members, l.GetSample(applied+2).Members)
}

func (l *Leases) drawSample(output protocol.Hash) *Sample {
	return protocol.Memoize(l.config.Cache, "sample", func() protocol.Hash { return output }, func() *Sample {
		return DrawSample(output, l.config.Parameters.ValidatorCount, l.config.Parameters.SampleSize)
	})
}

// GetSample returns the one sample of a live epoch (R1).
func (l *Leases) GetSample(epoch uint64) *Sample {
	return l.held[GetPeriod(l.config.Self, epoch)-l.held[0].period].sample
}

// GetDetector returns the failure detector, whose members are the closing epoch's sample.
// A new sample of the open epoch has had no reason to send a status yet.
func (l *Leases) GetDetector() *peerhealth.Detector { return l.detector }

// Tick requests the leases that are not granted, and those of quiet members, which may have restarted.
func (l *Leases) Tick(now time.Time) {
	if now.Sub(l.requestedAt) < leaseRetryInterval {
		return
	}
	l.requestedAt = now
	l.retryCount++
	for _, lease := range l.held {
		isLive := lease.period <= GetPeriod(l.config.Self, l.applied+2)
		var members []protocol.ValidatorIndex
		for position, member := range lease.sample.Members {
			isQuiet := !l.detector.IsResponsive(now, member)
			if isLive && isQuiet && l.retryCount%quietRetryDivisor == 0 {
				lease.isGranted[position] = false
			}
			isDue := !isQuiet || lease.requestCount < quietRetryDivisor || l.retryCount%quietRetryDivisor == 0
			if isDue && !lease.isGranted[position] {
				members = append(members, member)
			}
		}
		lease.requestCount++
		if len(members) > 0 {
			l.config.Actions.Send(l.encodeRequest(now, lease), members...)
		}
	}
}

func (l *Leases) encodeRequest(now time.Time, lease *heldLease) []byte {
	return wire.AppendUvarint(slices.Clip(lease.request), l.requestOffset+uint64(max(now.Sub(l.startedAt).Milliseconds(), 0)))
}

// ResetRequests invalidates the acks of all earlier requests, and makes Tick request every lease. randomOffset must be new.
func (l *Leases) ResetRequests(randomOffset uint64) {
	l.requestOffset = randomOffset
	for _, lease := range l.held {
		clear(lease.isGranted)
	}
}

// ExpireGrants makes Tick request every lease again from validator.
func (l *Leases) ExpireGrants(validator protocol.ValidatorIndex) {
	for _, lease := range l.held {
		if position, isMember := lease.sample.FindPosition(validator); isMember {
			lease.isGranted[position] = false
		}
	}
}

// ReplacePeer drops the leases of validator in both directions, because its seat has new keys (R20).
func (l *Leases) ReplacePeer(validator protocol.ValidatorIndex) {
	l.grants[validator] = grant{}
	clear(l.lessees)
	l.ExpireGrants(validator)
}

// Renew requests every lease again from validator, which has restarted and lost its grants.
func (l *Leases) Renew(now time.Time, validator protocol.ValidatorIndex) {
	for _, lease := range l.held {
		if position, isMember := lease.sample.FindPosition(validator); isMember {
			lease.isGranted[position] = false
			l.config.Actions.Send(l.encodeRequest(now, lease), validator)
		}
	}
}

// LeaseAck holds the claims of a member. It has read ClockMillis, as in StatusHeader, at RequestedAt or later.
type LeaseAck struct {
	CertificateNumber uint64
	RequestedAt       time.Time
	ClockMillis       uint32
	UnixMillis        int64 // its wall clock
}

// HandleAck processes a lease ack.
func (l *Leases) HandleAck(now time.Time, from protocol.ValidatorIndex, message []byte) (ack LeaseAck, isValid bool) {
	reader := wire.NewReader(message[1:])
	certificateNumber, period, isGranted := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBool()
	requestMillis, clockMillis := reader.ReadUvarint()-l.requestOffset, uint32(reader.ReadInt(math.MaxUint32))
	unixMillis := int64(reader.ReadInt(math.MaxInt64))
	if reader.Finish() != nil || requestMillis > uint64(max(now.Sub(l.startedAt).Milliseconds(), 0)) {
		return LeaseAck{}, false
	}
	requestedAt := l.startedAt.Add(time.Duration(requestMillis) * time.Millisecond)
	l.detector.RecordRoundTrip(from, now.Sub(requestedAt))
	for _, lease := range l.held {
		if position, isMember := lease.sample.FindPosition(from); isMember && lease.period == period {
			lease.isGranted[position] = isGranted && (lease.isGranted[position] || now.Sub(requestedAt) <= maxLeaseRoundTrip)
		}
	}
	return LeaseAck{CertificateNumber: certificateNumber, RequestedAt: requestedAt, ClockMillis: clockMillis, UnixMillis: unixMillis}, true
}

// HandleRequest grants a lease if its VRF proof shows that this validator is in the sample (R1).
// It verifies at most one valid proof for each validator and period, and one invalid proof in PeriodEpochs checkpoints.
func (l *Leases) HandleRequest(now time.Time, from protocol.ValidatorIndex, message []byte, certificateNumber uint64, clockMillis uint32) {
	reader := wire.NewReader(message[1:])
	period := reader.ReadUvarint()
	var proof protocol.VRFProof
	reader.ReadInto(proof[:])
	requestMillis, state := reader.ReadUvarint(), &l.grants[from]
	if reader.Finish() != nil || l.applied < state.ignoredUntil {
		return
	}
	isInWindow := GetPeriod(from, l.applied+1) <= period && period <= GetPeriod(from, l.applied+PeriodEpochs)
	if isInWindow && state.periods[period%2] != period+1 {
		output, isValid := l.config.Keyring.VerifyVRF(from, ComputeSampleInput(l.config.NetworkID, period), proof)
		if !isValid {
			state.ignoredUntil = l.applied + PeriodEpochs
			return
		}
		state.periods[period%2], state.members[period%2] = period+1, nil
		sample := l.drawSample(output)
		if _, isMember := sample.FindPosition(l.config.Self); isMember {
			state.members[period%2] = sample.Members
		}
		clear(l.lessees)
	}
	ack := wire.AppendBool(wire.NewMessage(wire.KindLeaseAck, certificateNumber, period), state.coversPeriod(period))
	ack = wire.AppendUvarint(wire.AppendUvarint(ack, requestMillis), clockMillis)
	l.config.Actions.Send(wire.AppendUvarint(ack, uint64(max(now.UnixMilli(), 0))), from)
}

func (g *grant) coversPeriod(period uint64) bool {
	return g.periods[period%2] == period+1 && g.members[period%2] != nil
}

// GetMembers returns the sample in a live epoch of this validator or of one of that epoch's lessees.
func (l *Leases) GetMembers(validator protocol.ValidatorIndex, epoch uint64) []protocol.ValidatorIndex {
	if validator == l.config.Self {
		return l.GetSample(epoch).Members
	}
	return l.grants[validator].members[GetPeriod(validator, epoch)%2]
}

// GetLessees returns the validators that hold a lease for firstEpoch or lastEpoch. The result is immutable.
func (l *Leases) GetLessees(firstEpoch, lastEpoch uint64) []protocol.ValidatorIndex {
	key := [2]uint64{firstEpoch, lastEpoch}
	lessees, isCached := l.lessees[key]
	if !isCached {
		for index := range l.grants {
			validator, state := protocol.ValidatorIndex(index), &l.grants[index]
			if state.coversPeriod(GetPeriod(validator, firstEpoch)) || state.coversPeriod(GetPeriod(validator, lastEpoch)) {
				lessees = append(lessees, validator)
			}
		}
		l.lessees[key] = lessees
	}
	return lessees
}
