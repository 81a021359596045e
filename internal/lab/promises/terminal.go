package promises

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	// hedgeDelay is the time after which a terminal also asks another gateway. It doubles up to maxRetryDelay.
	hedgeDelay    = 800 * time.Millisecond
	maxRetryDelay = 4 * time.Second
	// immediateRetryCount failures are retried without a delay.
	immediateRetryCount = 3
	// A hedge or retry holds one of retrySlotCount slots until its answer or for hedgeDelay, so that the backlog of an
	// outage cannot saturate the recorder. A payment's first request needs none, and latency includes the wait for one.
	retrySlotCount = 4096
	// suspensionTime is the time between two trials of a gateway that has failed.
	suspensionTime = Millis(1000)
	// declineLimit declines end a payment that is not KindValid. One gateway can be a liar.
	declineLimit = 2
	// maxOverdraftAttempts ends the unfunded payment of an overdraft, which a gateway can hold as pending until it expires.
	maxOverdraftAttempts = 6

	orderCount       = 256
	maxAttestorCount = 160
)

// attestorOrder is a random prefix of the validators, and the path that asks for their attestations.
type attestorOrder struct {
	validators []uint16
	path       string
}

func drawOrders(validatorCount int, seed uint64) []attestorOrder {
	random := rand.New(rand.NewPCG(seed, 0))
	orders := make([]attestorOrder, orderCount)
	for index := range orders {
		order := &orders[index]
		for _, validator := range random.Perm(validatorCount)[:min(validatorCount, maxAttestorCount)] {
			order.validators = append(order.validators, uint16(validator))
		}
		order.path = "/v1/payments?wait_ms=3000&attestors=" + payment.EncodeAttestors(order.validators)
	}
	return orders
}

// submitPayment sends the same bytes to one gateway after another until an answer is attested, and returns
// its status. It never cancels a request, because a late answer is evidence too.
func (r *Recorder) submitPayment(ctx context.Context, spend *Payment, signed payment.Signed) payment.Status {
	body := signed.AppendJSON(nil)
	if spend.Kind == KindSurge {
		return r.submitToGateway(ctx, spend, body, r.drawGateway()).Status
	}
	answers, finished := make(chan Answer), make(chan struct{})
	defer close(finished)
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	gateway, attemptCount, declineCount, delay := -1, 0, 0, hedgeDelay
	var retrySlots chan struct{} // nil unless a retry is due
	var excluded []int
	startRequest := func() {
		// The other kinds start anywhere, so that they also reach both sides of a partition.
		chosen, isRetry := r.chooseGateway(excluded, attemptCount == 0 && spend.Kind != KindValid), attemptCount > 0
		if spend.Kind != KindRepeat { // Beyond the retention only an archive answers a repeat, so that tries each gateway, as the SDKs do.
			excluded = excluded[:0]
		}
		gateway, excluded, attemptCount, retrySlots = chosen, append(excluded, chosen), attemptCount+1, nil
		r.terminals.Go(func() {
			if isRetry {
				releaseSlot := sync.OnceFunc(func() { <-r.retrySlots })
				defer time.AfterFunc(hedgeDelay, releaseSlot).Stop()
				defer releaseSlot()
			}
			select {
			case answers <- r.submitToGateway(ctx, spend, body, chosen):
			case <-finished:
			}
		})
		if attemptCount <= immediateRetryCount {
			timer.Reset(hedgeDelay)
		} else {
			timer.Reset(addJitter(delay))
			delay = min(2*delay, maxRetryDelay)
		}
	}
	for startRequest(); ; {
		select {
		case <-ctx.Done():
			return payment.StatusPending
		case answer := <-answers:
			if answer.IsAttested {
				return answer.Status
			}
			if answer.HTTPStatus == http.StatusUnprocessableEntity && spend.Kind != KindValid {
				if declineCount++; declineCount == declineLimit {
					return payment.StatusPending
				}
			}
			if answer.Validator == gateway && attemptCount <= immediateRetryCount {
				timer.Reset(0)
			}
		case <-timer.C:
			if spend.Kind == KindOverdraft && spend.Sequence > 0 && attemptCount == maxOverdraftAttempts {
				return payment.StatusPending
			}
			if spend.Kind == KindValid {
				r.suspendGateway(gateway)
			}
			retrySlots = r.retrySlots
		case retrySlots <- struct{}{}:
			startRequest()
		}
	}
}

// submitToGateway submits the payment once and records the answer.
func (r *Recorder) submitToGateway(ctx context.Context, spend *Payment, body []byte, gateway int) Answer {
	attestors := r.getLatestVerifier()
	order := &attestors.orders[spend.id[0]]
	var response payment.Response
	answer := Answer{Validator: gateway, Configuration: attestors.members.Number, SentAt: r.GetElapsed()}
	answer.HTTPStatus = r.sendRequest(ctx, gateway, order.path, body, &response)
	if answer.HTTPStatus == http.StatusOK {
		answer.Status, answer.Epoch = response.Status, response.Epoch
		isAttested, isLatest := attestors.isAttested(spend.id, &response, order.validators), attestors == r.getLatestVerifier()
		answer.IsAttested, answer.IsAttestedByPrevious = isAttested && isLatest, isAttested && !isLatest
	}
	answer.ReceivedAt = r.GetElapsed()
	mutex := &r.answerMutexes[spend.id[0]]
	mutex.Lock()
	spend.Answers = append(spend.Answers, answer)
	mutex.Unlock()
	if answer.IsAttested && answer.ReceivedAt-answer.SentAt < ConvertToMillis(hedgeDelay) {
		r.suspendedUntil[gateway].Store(0)
	}
	if answer.IsAttested && answer.Status == payment.StatusFinal {
		r.lastFinalID.Store(&spend.id)
	}
	return answer
}

func (r *Recorder) drawGateway() int {
	gateways := *r.gateways.Load()
	return gateways[rand.IntN(len(gateways))]
}

func (r *Recorder) suspendGateway(gateway int) {
	r.suspendedUntil[gateway].Store(int64(r.GetElapsed() + suspensionTime))
}

// chooseGateway returns a random gateway, preferably one that is neither in excluded nor suspended.
func (r *Recorder) chooseGateway(excluded []int, acceptsSuspended bool) (gateway int) {
	const maxDrawCount = 16
	for range maxDrawCount {
		gateway = r.drawGateway()
		until := Millis(r.suspendedUntil[gateway].Load())
		switch {
		case slices.Contains(excluded, gateway):
		case until == 0 || acceptsSuspended:
			return gateway
		case until <= r.GetElapsed():
			r.suspendGateway(gateway) // Only this payment tries it.
			return gateway
		}
	}
	return gateway
}
