package api

import (
	"cmp"
	"sync"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

type appliedCheckpoint struct {
	header    *ledger.Header
	appliedAt time.Time
}

// missedCheckpoints describes the latest checkpoints that can have formed while this validator heard too few others.
// Their payments were final at others earlier than their headers show.
type missedCheckpoints struct {
	mutex sync.Mutex
	// silentSince is the start of the present silence, or zero. missedSince is that of the silence of numbers.
	silentSince, missedSince time.Time
	numbers                  payment.EpochRange
}

// SetSilenceAge takes the time since the start of a silence during which the next checkpoint can have formed, or 0.
func (s *Server) SetSilenceAge(age time.Duration) {
	s.missed.mutex.Lock()
	defer s.missed.mutex.Unlock()
	if s.missed.silentSince = (time.Time{}); age > 0 {
		s.missed.silentSince = time.Now().Add(-age)
	}
}

func (m *missedCheckpoints) recordApplied(number uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.silentSince.IsZero() {
		return
	}
	if m.numbers.Last == 0 || number != m.numbers.Last+1 {
		m.numbers.First, m.missedSince = number, m.silentSince
	}
	m.numbers.Last = number
}

func (m *missedCheckpoints) findSilenceStart(number uint64) (start time.Time, isMissed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.missedSince, m.numbers.First <= number && number <= m.numbers.Last && m.numbers.Last > 0
}

func getPaidID(response *payment.Response) payment.ID {
	return *cmp.Or(response.FirstPaymentID, &response.PaymentID)
}

// wasFinalBefore reports whether others can have finalized the payment before requestedAt, although this validator has learned of it later.
func (s *Server) wasFinalBefore(response *payment.Response, requestedAt time.Time) bool {
	if !response.Status.IsPaid() {
		return false
	} else if s.outcomes.findDelayedAge(getPaidID(response)) > time.Since(requestedAt) {
		return true
	} else if age, isRecent := s.outcomes.findAge(getPaidID(response)); isRecent {
		return age > time.Since(requestedAt)
	}
	header := s.findPaymentHeader(response)
	if header == nil {
		return false
	}
	age, isMissed := s.estimateAge(header)
	return isMissed && age > time.Since(requestedAt)
}

// addPaymentTime returns response with the time at which its request was paid, if it was. Without a record of that time, it marks a repeat.
func (s *Server) addPaymentTime(response payment.Response) payment.Response {
	if !response.Status.IsPaid() {
		return response
	}
	age, isRecent := s.outcomes.findAge(getPaidID(&response))
	if header := s.findAppliedHeader(response.Epoch); header != nil {
		response.FinalAt = time.UnixMilli(int64(header.PreviousTimeMillis)).UTC() // the cutoff (R11)
	}
	if !isRecent {
		header := s.findPaymentHeader(&response)
		if response.IsRepeat = header == nil; response.IsRepeat {
			return response
		}
		age, _ = s.estimateAge(header)
	}
	age = max(age, s.outcomes.findDelayedAge(getPaidID(&response)))
	if response.AgeMillis = uint64(max(age.Milliseconds(), 0)); !response.FinalAt.IsZero() {
		response.AgeMillis = max(response.AgeMillis, 1) // Without an age, a client compares FinalAt with its own clock.
	}
	return response
}

// raiseAge returns the AgeMillis of a result of addPaymentTime, or the time since knownFinalTime if that is longer.
func raiseAge(dated payment.Response, knownFinalTime time.Time) uint64 {
	if knownFinalTime.IsZero() || dated.IsRepeat || !dated.Status.IsPaid() {
		return dated.AgeMillis
	}
	return max(dated.AgeMillis, uint64(time.Since(knownFinalTime).Milliseconds()))
}

// estimateAge returns the age of a payment that only the checkpoint with header has made final here.
func (s *Server) estimateAge(header *ledger.Header) (age time.Duration, isMissed bool) {
	if silenceStart, isMissed := s.missed.findSilenceStart(header.Number); isMissed {
		// The epoch has opened at the cutoff of the previous checkpoint.
		openingMillis := cmp.Or(s.findAppliedHeader(header.Number-1), header).PreviousTimeMillis
		return min(time.Since(silenceStart), s.measureCertifiedAge(openingMillis)), true
	}
	if applied := s.applied.Load(); applied != nil && applied.header.Number == header.Number {
		return time.Since(applied.appliedAt), false
	}
	return s.measureCertifiedAge(header.TimeMillis), false
}

// measureCertifiedAge returns the time since a certified one. The latest checkpoint gives the lower bound if this machine's clock is behind.
func (s *Server) measureCertifiedAge(unixMillis uint64) time.Duration {
	latest := s.applied.Load()
	if latest == nil { // The stored checkpoints precede the start.
		number, _ := s.config.Backend.GetLatestCertifiedNumber()
		latest = &appliedCheckpoint{header: cmp.Or(s.findAppliedHeader(number), &ledger.Header{}), appliedAt: s.outcomes.startedAt}
	}
	ageAtLatest := time.Duration(max(latest.header.TimeMillis, unixMillis)-unixMillis) * time.Millisecond
	return max(time.Since(time.UnixMilli(int64(unixMillis))), ageAtLatest+time.Since(latest.appliedAt))
}

// findPaymentHeader returns the header of the checkpoint that has applied the payment, or nil. Attestations can have raised the epoch of response.
func (s *Server) findPaymentHeader(response *payment.Response) *ledger.Header {
	if epoch, isStored := s.config.Backend.FindPayment(getPaidID(response)); isStored {
		return s.findAppliedHeader(epoch)
	}
	return s.findAppliedHeader(response.Epoch)
}

// findAppliedHeader returns nil for a checkpoint that is not applied yet or is past retention.
func (s *Server) findAppliedHeader(number uint64) *ledger.Header {
	if applied := s.applied.Load(); applied != nil && applied.header.Number == number {
		return applied.header
	}
	if header, _, isKnown := s.config.Backend.GetCertifiedHeader(number); isKnown {
		return header
	}
	return nil
}
