package load

// The SDK has two goroutines and three timers for each payment. With several hundred thousand payments in flight, the Go
// scheduler then starves the generator's serial stages. So plain submissions run the SDK's gateway policy and its attestation
// check on event loops, as the simulator does, without voids and without the receipt fallback. See journal/load-generator.md.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/multiplex"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

const (
	// terminalsPerLoop terminals make 5,000 payments/s, which take a fraction of a core even if all of them are overdue.
	terminalsPerLoop = 500
	// maxQueuedResponses bounds the responses that wait for a verifier. A loop blocks beyond it, which shows as lag.
	maxQueuedResponses  = 4096
	typicalPaymentBytes = 512
)

var errNoAnswer = errors.New("no gateway answered in time")

// eventLoop runs terminals on the tick loop of its transport, which owns all of its fields and its sales.
type eventLoop struct {
	generator *generator
	transport *multiplex.Transport
	verifier  *failover.Verifier
	responses chan<- *loopRequest
	policies  map[uint32]*failover.Terminal // by terminal
	sales     map[*loopSale]struct{}
	isStopped bool
}

// loopSale is one payment in flight.
type loopSale struct {
	*submission
	loop     *eventLoop
	attempt  *failover.Attempt
	requests []*loopRequest // without an answer
	pollTime time.Time      // of the earliest scheduled poll, or zero
	lag      time.Duration
	probe    *contestedProbe
	// latest is the latest answered request, or the verified one.
	latest     *loopRequest
	isReported bool
}

// loopRequest is one request of a sale. A verifier owns it between the response and handleAnswer.
type loopRequest struct {
	failover.Request
	sale     *loopSale
	exchange *multiplex.Exchange

	answer     failover.Answer
	answerTime time.Time
	epoch      uint64
	err        error // nil only for a verified final outcome
}

// startEventLoops returns loops whose sales end early if ctx does. The caller must call stop once all sales have ended.
func (g *generator) startEventLoops(ctx context.Context) (loops []*eventLoop, stop func()) {
	verifier := &failover.Verifier{
		NetworkID: g.Genesis.NetworkID, Keyring: keyring.New([32]byte{}, g.Genesis.GetPublicKeys()), Committee: params.ComputeCommitteeRule(len(g.Genesis.Validators)),
		Thresholds: g.Genesis.SelectThresholds(), Cache: failover.NewSignatureCache(len(g.Genesis.Validators)),
	}
	responses := make(chan *loopRequest, maxQueuedResponses)
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for request := range responses {
				request.classifyResponse()
				request.answerTime = time.Now()
				request.sale.loop.transport.ScheduleCall(request.answerTime, request.handleAnswer)
			}
		}()
	}
	for range (len(g.GatewayURLs) + terminalsPerLoop - 1) / terminalsPerLoop {
		loop := &eventLoop{
			generator: g, transport: g.link.newTransport(), verifier: verifier, responses: responses,
			policies: map[uint32]*failover.Terminal{}, sales: map[*loopSale]struct{}{},
		}
		context.AfterFunc(ctx, func() { loop.transport.ScheduleCall(time.Now(), loop.stopSales) })
		loops = append(loops, loop)
	}
	return loops, func() {
		for _, loop := range loops {
			loop.transport.Close()
		}
		close(responses)
	}
}

func (l *eventLoop) stopSales() {
	l.isStopped = true
	for sale := range l.sales {
		sale.reportResult()
	}
}

// scheduleSale can be called from any goroutine.
func (l *eventLoop) scheduleSale(current *submission) {
	l.transport.ScheduleCall(current.dueTime, func() {
		sale := &loopSale{submission: current, loop: l, lag: max(time.Since(current.dueTime), 0)}
		if delay := l.generator.payers.handOver(current.item, current.signed); delay > 0 {
			l.transport.ScheduleCall(time.Now().Add(delay), sale.beginAttempt)
		} else {
			sale.beginAttempt()
		}
	})
}

func (s *loopSale) beginAttempt() {
	l, g := s.loop, s.loop.generator
	if l.sales[s] = struct{}{}; l.isStopped {
		s.reportResult()
		return
	}
	policy := l.policies[s.item.Terminal]
	if policy == nil {
		policy = failover.NewTerminal(failover.Config{GatewayCount: len(g.GatewayURLs[s.item.Terminal]), ValidatorCount: len(g.Genesis.Validators), Random: g.link.random})
		l.policies[s.item.Terminal] = policy
	}
	s.attempt = policy.Begin(time.Now(), s.dueTime.Add(g.Timeout))
	s.attempt.SetPayer(s.signed.Payer)
	s.attempt.SetPaymentID(s.id)
	s.pollAttempt()
}

func (s *loopSale) pollAttempt() {
	if s.isReported {
		return
	}
	now := time.Now()
	s.cancelExpiredRequests(now)
	requests, next := s.attempt.Poll(now)
	for _, request := range requests {
		s.sendRequest(request)
	}
	if s.attempt.GetVerdict() != failover.VerdictOpen {
		s.reportResult()
	} else if s.pollTime.IsZero() || next.Before(s.pollTime) {
		s.pollTime = next
		s.loop.transport.ScheduleCall(next, func() {
			if s.pollTime.Equal(next) {
				s.pollTime = time.Time{}
				s.pollAttempt()
			}
		})
	}
}

func (s *loopSale) cancelExpiredRequests(now time.Time) {
	s.requests = slices.DeleteFunc(s.requests, func(request *loopRequest) bool {
		isExpired := !now.Before(request.Timeout)
		if isExpired {
			s.loop.transport.CancelExchange(request.exchange)
		}
		return isExpired
	})
}

func (s *loopSale) sendRequest(request failover.Request) {
	l, link := s.loop, s.loop.generator.link
	gatewayURL := l.generator.GatewayURLs[s.item.Terminal][request.Gateway]
	if link.requestCount.Add(1); s.item.Class == workload.ClassRival && request.Number == 0 {
		if s.probe = link.createProbe(s.id); s.probe != nil {
			go link.runProbe(s.probe, gatewayURL)
		}
	}
	sent := &loopRequest{Request: request, sale: s}
	sent.exchange = &multiplex.Exchange{
		Method: http.MethodPost, Host: strings.TrimPrefix(gatewayURL, "http://"), ContentType: "application/json", Body: s.signed.AppendJSON(make([]byte, 0, typicalPaymentBytes)),
		Path:  "/v1/payments?" + request.FormatQuery() + failover.FormatProofQuery(request.Attestors, time.Now()),
		OnEnd: func() { l.responses <- sent },
	}
	s.requests = append(s.requests, sent)
	l.transport.StartExchange(sent.exchange)
}

// classifyResponse runs on a verifier.
func (r *loopRequest) classifyResponse() {
	exchange := r.exchange
	if r.answer.Kind, r.err = failover.AnswerFailed, exchange.Err; r.err != nil {
		if operation, isOperation := errors.AsType[*net.OpError](r.err); isOperation && operation.Op == "dial" {
			r.answer.Kind = failover.AnswerUnavailable
		}
		return
	}
	switch exchange.Status {
	case http.StatusOK:
		r.verifyOutcome()
		return
	case http.StatusAccepted:
		r.answer.Kind = failover.AnswerPending
	case http.StatusUnprocessableEntity:
		r.answer.Kind = failover.AnswerDeclined
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		r.answer = failover.Answer{Kind: failover.AnswerUnavailable, IsOverloaded: exchange.Status == http.StatusTooManyRequests, RetryAfter: failover.ParseRetryAfter(exchange.RetryAfter, exchange.RetryAfterMillis)}
	}
	r.err = statusError{exchange}
}

// statusError defers the formatting, because an overload causes many and a report shows one.
type statusError struct{ exchange *multiplex.Exchange }

func (e statusError) Error() string {
	return fmt.Sprintf("gateway %s: HTTP %d %.200q", e.exchange.Host, e.exchange.Status, e.exchange.Content)
}

func (r *loopRequest) verifyOutcome() {
	response, isParsed := payment.ParseFinalResponse(r.exchange.Content)
	if !isParsed {
		response = payment.Response{}
		if r.err = json.Unmarshal(r.exchange.Content, &response); r.err != nil {
			return
		}
	}
	outcome := payment.Outcome{ID: r.sale.id, Status: response.Status, Epoch: response.Epoch}
	proof, err := batchcert.DecodeProof(response.Attestations)
	if r.err = cmp.Or(err, failover.VerifyProof(r.sale.loop.verifier, r.sale.attempt.GetOrder(), time.Now(), outcome, proof)); r.err != nil {
		r.answer.Kind = failover.AnswerUnproven
	} else if r.answer.Kind, r.epoch = failover.AnswerVerified, outcome.Epoch; outcome.Status == payment.StatusRefused {
		r.err = &client.RefusedError{PaymentID: outcome.ID, Reason: response.Reason}
	}
}

func (r *loopRequest) handleAnswer() {
	s := r.sale
	if s.requests = slices.DeleteFunc(s.requests, func(other *loopRequest) bool { return other == r }); s.attempt.GetVerdict() == failover.VerdictOpen {
		s.latest = r
	}
	s.attempt.HandleAnswer(time.Now(), r.Request, r.answer)
	s.pollAttempt()
}

// reportResult leaves the other requests open until their timeouts, as the SDK does.
func (s *loopSale) reportResult() {
	g := s.loop.generator
	delete(s.loop.sales, s)
	s.isReported = true
	for _, request := range s.requests {
		s.loop.transport.ScheduleCall(request.Timeout, func() { s.cancelExpiredRequests(request.Timeout) })
	}
	scheduledTime := g.Start.Add(s.item.Offset)
	completed := &completion{id: s.id, lag: s.lag, err: errNoAnswer, record: history.Payment{
		Item: s.item, Latency: time.Since(scheduledTime), ContestedAfter: s.probe.endProbe(scheduledTime),
	}}
	if latest := s.latest; latest != nil && latest.answer.Kind == failover.AnswerVerified {
		completed.err, completed.record.Latency, completed.record.Epoch = latest.err, latest.answerTime.Sub(scheduledTime), uint32(latest.epoch)
	} else if latest != nil {
		completed.err = latest.err
	}
	g.completions <- completed
	g.inFlight.Done()
}
