package batcher

import (
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// screeningDuration is many terms, because screening costs an honest gateway only the time of a job.
const screeningDuration = 10 * time.Minute

// screeningLimits counts forwards. Each needs a verification of its own.
var screeningLimits = peerbudget.Limits{Reserved: guaranteedQueueLength, Shared: 2048, Period: time.Second}

// screener verifies the forwards of suspects before they enter a queue. A suspect has forwarded an invalid signature,
// which fails the verification of a whole batch. Its valid forwards are still packed, and its invalid ones
// take neither a slot nor a coin from another gateway.
type screener struct {
	actions  *protocol.Actions
	suspects *peerbudget.Penalties
	// rate limits the verifications of a period, and backlog those that wait for the job.
	rate, backlog *peerbudget.Budget
	waiting       []screenedForward
	isVerifying   bool
}

type screenedForward struct {
	gateway protocol.ValidatorIndex
	// verify runs in a job, and accept on the event loop.
	verify func() error
	accept protocol.Completion
}

func newScreener(actions *protocol.Actions) *screener {
	return &screener{actions: actions, suspects: peerbudget.NewPenalties(screeningDuration), rate: peerbudget.New(screeningLimits), backlog: peerbudget.New(screeningLimits)}
}

func (s *screener) addSuspects(now time.Time, forgers []protocol.ValidatorIndex) {
	s.suspects.AdvanceTime(now)
	for _, gateway := range forgers {
		s.suspects.AddPeer(gateway)
	}
}

// addForward drops a forward that exceeds screeningLimits. Its gateway repeats it.
func (s *screener) addForward(now time.Time, forward screenedForward) {
	if s.rate.Renew(now); s.rate.Acquire(forward.gateway, 1) && s.backlog.Acquire(forward.gateway, 1) {
		s.waiting = append(s.waiting, forward)
		s.startVerification()
	}
}

func (s *screener) startVerification() {
	if s.isVerifying || len(s.waiting) == 0 {
		return
	}
	forwards := s.waiting
	s.waiting, s.isVerifying = nil, true
	s.actions.StartJob(protocol.JobService, func() protocol.Completion {
		areValid := make([]bool, len(forwards))
		for index, forward := range forwards {
			areValid[index] = forward.verify() == nil
		}
		return func(now time.Time) {
			for index, forward := range forwards {
				if s.backlog.Release(forward.gateway, 1); areValid[index] {
					forward.accept(now)
				}
			}
			s.isVerifying = false
			s.startVerification()
		}
	})
}

func (b *Batcher) screenPayment(now time.Time, from protocol.ValidatorIndex, signed payment.Signed) {
	network := b.config.Members.NetworkID
	b.screener.addForward(now, screenedForward{
		gateway: from,
		verify: func() error {
			_, err := signed.Verify(network)
			return err
		},
		accept: func(now time.Time) { b.addForward(now, from, &signed) },
	})
}

func (b *VoidBatcher) screenVoid(now time.Time, from protocol.ValidatorIndex, void payment.Void) {
	network := b.config.Members.NetworkID
	b.payments.screener.addForward(now, screenedForward{
		gateway: from,
		verify:  func() error { return void.Verify(network) },
		accept:  func(now time.Time) { b.addForward(now, from, &void) },
	})
}
