// Package linksurvey asks every validator whether it votes and which peers it reaches, which shows cut links between
// other validators. The result informs only operators, and no protocol decision depends on it.
// docs/formats/transport.md has the messages, and journal/operator-tools.md the alternatives.
package linksurvey

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// headerBytes holds the kind and the ID of the survey.
	headerBytes = 1 + 8

	attemptCount   = 4
	attemptTimeout = 500 * time.Millisecond
	// Requests leave in bursts, so that their replies displace no votes from a socket buffer.
	burstPeerCount = 64
	burstInterval  = 10 * time.Millisecond

	// startIntervalPerPeer limits the surveys that any number of callers can cause to 100 peers a second.
	startIntervalPerPeer = 10 * time.Millisecond
	minStartInterval     = time.Second
	maxStartInterval     = 20 * time.Second
	// MaxWait exceeds the time from RequestSurvey to the end of its survey.
	MaxWait = maxStartInterval + 10*time.Second
)

// Config holds the dependencies of a Surveyor.
type Config struct {
	ValidatorCount int
	Self           protocol.ValidatorIndex
	// Period is the time after which a survey starts without a request, or 0 for never.
	Period time.Duration
	// Send must not block.
	Send func([]protocol.Message)
	// ListLinks returns whether the link to each validator works, or nil if this validator does not vote.
	ListLinks func(now time.Time) []bool
}

// Survey is one round of requests to all validators.
type Survey struct {
	// Done is closed once Result is set.
	Done   chan struct{}
	Result Result
}

// Surveyor runs the surveys of one validator, and replies to those of its peers. It is safe for concurrent use.
type Surveyor struct {
	config              Config
	requested, answered chan struct{}
	lastResult          atomic.Pointer[Result]

	mutex sync.Mutex
	// next has not started yet.
	next *Survey
	// id, replies and missingCount belong to the running survey. replies is nil between surveys.
	id           uint64
	replies      []peerBitmap
	missingCount int
	replyBudget  *peerbudget.Budget
}

// New returns a Surveyor that replies at once, and surveys during Run.
func New(config Config) *Surveyor {
	s := &Surveyor{
		config: config, requested: make(chan struct{}, 1), next: &Survey{Done: make(chan struct{})},
		replyBudget: peerbudget.New(peerbudget.Limits{Reserved: 2 * attemptCount, Period: computeStartInterval(config.ValidatorCount)}),
	}
	s.lastResult.Store(&Result{})
	return s
}

// computeStartInterval returns the least time between the starts of two surveys.
func computeStartInterval(validatorCount int) time.Duration {
	return min(max(time.Duration(validatorCount)*startIntervalPerPeer, minStartInterval), maxStartInterval)
}

// RequestSurvey returns a survey that starts after this call, so it never counts a validator that has stopped before.
// Concurrent callers share it.
func (s *Surveyor) RequestSurvey() *Survey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case s.requested <- struct{}{}:
	default:
	}
	return s.next
}

// GetLastResult returns the result of the last survey, or the zero value before the first.
func (s *Surveyor) GetLastResult() *Result { return s.lastResult.Load() }

// Run runs surveys until ctx ends.
func (s *Surveyor) Run(ctx context.Context) {
	periodic := time.Tick(s.config.Period)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.requested:
		case <-periodic:
		}
		nextStart := time.Now().Add(computeStartInterval(s.config.ValidatorCount))
		s.runSurvey(ctx)
		waitForSignal(ctx, nil, time.Until(nextStart))
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(timeout):
	}
}

func (s *Surveyor) runSurvey(ctx context.Context) {
	survey, request := s.startSurvey()
	for range attemptCount {
		missing := s.listMissingPeers()
		if len(missing) == 0 {
			break
		}
		for peers := range slices.Chunk(missing, burstPeerCount) {
			s.config.Send([]protocol.Message{{To: peers, Payload: request}})
			waitForSignal(ctx, s.answered, burstInterval)
		}
		waitForSignal(ctx, s.answered, attemptTimeout)
	}
	s.mutex.Lock()
	replies := s.replies
	s.replies = nil
	s.mutex.Unlock()
	survey.Result = evaluateReplies(replies, int(s.config.Self))
	s.lastResult.Store(&survey.Result)
	close(survey.Done)
}

func (s *Surveyor) startSurvey() (survey *Survey, request []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-s.requested: // This survey also serves the requests since Run has woken.
	default:
	}
	survey, s.next = s.next, &Survey{Done: make(chan struct{})}
	s.id, s.replies, s.missingCount = rand.Uint64(), make([]peerBitmap, s.config.ValidatorCount), s.config.ValidatorCount-1
	s.answered = make(chan struct{})
	return survey, encodeHeader(wire.KindSurveyRequest, s.id)
}

func encodeHeader(kind wire.Kind, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(kind)}, id)
}

func (s *Surveyor) listMissingPeers() (peers []protocol.ValidatorIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, reply := range s.replies {
		if reply == nil && index != int(s.config.Self) {
			peers = append(peers, protocol.ValidatorIndex(index))
		}
	}
	return peers
}

// HandleMessage takes a request or a reply from an authenticated peer, and retains payload. It ignores malformed ones.
func (s *Surveyor) HandleMessage(now time.Time, from protocol.ValidatorIndex, payload []byte) {
	if len(payload) < headerBytes {
		return
	}
	id, bitmap := binary.BigEndian.Uint64(payload[1:]), peerBitmap(payload[headerBytes:])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wire.Kind(payload[0]) == wire.KindSurveyRequest {
		if s.replyBudget.Renew(now); s.replyBudget.Acquire(from, 1) {
			s.config.Send([]protocol.Message{{To: []protocol.ValidatorIndex{from}, Payload: encodeReply(id, s.config.ListLinks(now))}})
		}
		return
	}
	isExpected := s.replies != nil && id == s.id && s.replies[from] == nil
	if isExpected && (len(bitmap) == 0 || len(bitmap) == countBitmapBytes(s.config.ValidatorCount)) {
		s.replies[from] = bitmap
		if s.missingCount--; s.missingCount == 0 {
			close(s.answered)
		}
	}
}

func encodeReply(id uint64, links []bool) []byte {
	bitmap := make(peerBitmap, countBitmapBytes(len(links)))
	for index, isWorking := range links {
		if isWorking {
			bitmap.addPeer(index)
		}
	}
	return append(encodeHeader(wire.KindSurveyReply, id), bitmap...)
}
