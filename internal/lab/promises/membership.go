package promises

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
)

const configurationHeader, changesPath = "Voltra-Configuration", "/v1/changes/"

// StartObserving reads from one of the last Config.AbsentCount validators, whose process has started.
func (r *Recorder) StartObserving(validator int, isFaulty bool) {
	r.editRecord(func(record *Record) {
		if isFaulty {
			record.Faulty = append(slices.Clip(record.Faulty), validator)
		} else {
			r.honest = append(r.honest, validator)
			r.startObserver(validator)
		}
	})
}

// StopObserving exempts a validator that has left from the reads and the audit.
func (r *Recorder) StopObserving(validator int) {
	r.editRecord(func(*Record) {
		if stop := r.stopObserver[validator]; stop != nil {
			stop()
		}
		r.honest = slices.DeleteFunc(r.honest, func(other int) bool { return other == validator })
	})
}

// SetGateways selects the validators to which the terminals submit.
func (r *Recorder) SetGateways(validators []int) { r.gateways.Store(new(slices.Clone(validators))) }

func (r *Recorder) getLatestVerifier() *verifier {
	verifiers := *r.verifiers.Load()
	return verifiers[len(verifiers)-1]
}

// isCertified uses the configuration of the certificate's epoch.
func (r *Recorder) isCertified(number uint64, root [32]byte, certificate []byte) bool {
	for _, signers := range slices.Backward(*r.verifiers.Load()) {
		if signers.members.FirstEpoch <= number+1 {
			return signers.isCertified(number, root, certificate)
		}
	}
	return false
}

// followConfiguration adds the changes up to the configuration that a response of validator names, as far as that validator proves them.
func (r *Recorder) followConfiguration(ctx context.Context, validator int, header http.Header) {
	number, _ := strconv.ParseUint(header.Get(configurationHeader), 10, 64) // It is 0 without the header.
	if number <= r.getLatestVerifier().members.Number {
		return
	}
	r.changeMutexes[validator].Lock()
	defer r.changeMutexes[validator].Unlock()
	for previous := r.getLatestVerifier(); previous.members.Number < number; previous = r.getLatestVerifier() {
		var encoded struct{ Change []byte }
		if r.sendRequest(ctx, validator, fmt.Sprint(changesPath, previous.members.Number+1), nil, &encoded) != http.StatusOK {
			return
		}
		next := previous.verifyChange(encoded.Change)
		if next == nil {
			return
		}
		r.editRecord(func(record *Record) {
			if r.getLatestVerifier() == previous {
				r.verifiers.Store(new(append(slices.Clip(*r.verifiers.Load()), newVerifier(next, r.config.Seed))))
				record.Changes = append(record.Changes, Change{ReceivedAt: r.GetElapsed(), FirstEpoch: next.FirstEpoch, ValidatorCount: len(next.Validators)})
				close(previous.replaced)
			}
		})
	}
}

// verifyChange returns the configuration of encoded, or nil unless v's validators have certified it as their successor.
func (v *verifier) verifyChange(encoded []byte) *membership.Configuration {
	change, err := membership.DecodeChange(v.members.NetworkID, encoded)
	if err != nil {
		return nil
	}
	next, root := change.Configuration, sha256.Sum256(append([]byte(snapshotDomain), change.Header...))
	header, err := ledger.DecodeHeader(change.Header)
	if err != nil || header.PendingConfigurationRoot != next.Hash || header.Number+2 != next.FirstEpoch || next.PreviousHash != v.members.Hash ||
		!v.isCertified(header.Number, root, change.Certificate) {
		return nil
	}
	return next
}

// submitRivalsAcrossBoundary holds the second payment until the terminals have the next configuration, but for at most maxRivalDelay.
func (r *Recorder) submitRivalsAcrossBoundary(ctx context.Context, first, second *Payment) {
	replaced := r.getLatestVerifier().replaced
	r.terminals.Go(func() { r.submitPayment(ctx, first, r.signPayment(first)) })
	select {
	case <-replaced:
	case <-time.After(maxRivalDelay):
	}
	second.ScheduledAt = r.GetElapsed()
	r.submitPayment(ctx, second, r.signPayment(second))
}

// countBoundaryRivals sets Report.Boundaries.
func (c *checker) countBoundaryRivals() {
	for _, change := range c.record.Changes {
		c.Boundaries = append(c.Boundaries, Boundary{Change: change})
	}
	firstConfigurations := map[uint32]uint64{} // by payer
	for _, spend := range c.record.Payments {
		if spend.Kind != KindRival || len(spend.Answers) == 0 {
			continue
		}
		number := spend.Answers[0].Configuration
		if other, isKnown := firstConfigurations[spend.Payer]; isKnown {
			for index := min(number, other); index < min(max(number, other), uint64(len(c.Boundaries))); index++ {
				c.Boundaries[index].RivalCount++
			}
		}
		firstConfigurations[spend.Payer] = number
	}
}
