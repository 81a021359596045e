package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// A validator cannot see a certificate that it does not receive, so it answers terminals only while
// recent statuses show that no certificate is more than maxCertificateLag ahead (R13). A signer of
// certificate m has applied m-1. So a status *confirms* the local state if its applied checkpoint is less
// than maxCertificateLag ahead. A false status withholds one confirmation, as silence does.
const (
	// contactTimeout is how long a confirmation is valid. With maxTickDelay and 500 ms of network
	// delay it gives the 5 s of the freshness promise.
	contactTimeout = 3500 * time.Millisecond
	// maxTickDelay is the longest delay of a tick that is not a pause. For the same time after a pause no
	// status is a confirmation, because it can have waited in the socket's buffer.
	maxTickDelay = time.Second
)

// contactState holds times as durations since contactTimeout before the start, so 0 has always expired.
type contactState struct {
	origin              time.Time
	tickedAt, resumedAt time.Duration
	// confirmedAt is the latest time since which enough of a sample has confirmed.
	confirmedAt     time.Duration
	peerConfirmedAt []time.Duration // by validator
	sortBuffer      []time.Duration
}

func (r *Replica) initializeContact(now time.Time) {
	r.contact = contactState{origin: now.Add(-contactTimeout), tickedAt: contactTimeout, peerConfirmedAt: make([]time.Duration, len(r.peers))}
}

// countRequiredConfirmations returns more than half of the sample. If the sample is the whole network,
// the count also includes an honest signer of every certificate.
func countRequiredConfirmations(parameters *params.Parameters) int {
	count := parameters.SampleSize/2 + 1
	if parameters.SampleSize == parameters.ValidatorCount {
		count = max(count, countCoveringReplies(parameters))
	}
	return count
}

// detectPause returns now on the clock of contactState.
func (r *Replica) detectPause(now time.Time) time.Duration {
	state := &r.contact
	elapsed := now.Sub(state.origin)
	if elapsed-state.tickedAt > r.config.Timing.Tick+maxTickDelay {
		state.resumedAt = elapsed
	}
	return elapsed
}

// recordConfirmation processes the applied checkpoint of a status.
func (r *Replica) recordConfirmation(now time.Time, from protocol.ValidatorIndex, applied uint64) {
	if elapsed := r.detectPause(now); elapsed-r.contact.resumedAt > maxTickDelay && applied < r.header.Number+maxCertificateLag {
		r.contact.peerConfirmedAt[from] = elapsed
	}
}

func (r *Replica) tickContact(now time.Time) {
	state := &r.contact
	state.tickedAt = r.detectPause(now)
	times := state.sortBuffer[:0]
	for _, member := range r.leases.GetSample(r.epochs[1].number).Members {
		if confirmedAt := state.peerConfirmedAt[member]; confirmedAt > state.confirmedAt {
			times = append(times, confirmedAt)
		}
	}
	if requiredCount := countRequiredConfirmations(&r.config.Genesis.Parameters); len(times) >= requiredCount {
		slices.Sort(times)
		state.confirmedAt = times[len(times)-requiredCount]
	}
	state.sortBuffer = times
}

// getContactDuration returns how much longer the confirmations are valid. It is negative once they have expired.
func (r *Replica) getContactDuration() time.Duration {
	return r.contact.confirmedAt + contactTimeout - r.now.Sub(r.contact.origin)
}

func (r *Replica) hasContact() bool { return r.getContactDuration() > 0 }
