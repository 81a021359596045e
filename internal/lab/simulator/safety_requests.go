package simulator

import (
	"fmt"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// requestKey names what the ledger settles once.
type requestKey struct {
	payer payment.Address
	payment.RequestKey
}

func getRequestKey(spend *lane.Payment) requestKey {
	return requestKey{spend.Payer, spend.GetRequestKey()}
}

// requestFacts is what is known about one request of one payer.
type requestFacts struct {
	// settler is its final payment or void entry, or nil.
	settler           *lane.Payment
	isPaid, isRefused bool
	// replacer is the final payment with the lowest sequence number that replaces it, or nil.
	replacer *lane.Payment
}

// checkRequest compares a new outcome of a ranged payment with those of all other signatures, voids and replacements of its request.
func (c *checker) checkRequest(outcome observedOutcome) {
	spend, key := outcome.payment, getRequestKey(outcome.payment)
	request := c.requests[key]
	switch {
	case outcome.status != payment.StatusFinal:
	case request.settler == nil:
		request.settler = spend
	case request.settler.ID != spend.ID:
		c.reportOutcome(history.PromisePayOnce, outcome, fmt.Sprintf("%x has settled its request", request.settler.ID[:4]))
	}
	if spend.IsVoid() {
		request.isRefused = request.isRefused || outcome.status == payment.StatusFinal
	} else {
		request.isPaid, request.isRefused = request.isPaid || outcome.status.IsPaid(), request.isRefused || outcome.status == payment.StatusRefused
	}
	if request.isPaid && request.isRefused {
		c.reportOutcome(history.PromisePayOnce, outcome, "its request is both paid and refused")
	}
	if outcome.status.IsPaid() && uint64(outcome.epoch) > spend.LastEpoch {
		c.reportOutcome(history.PromisePayOnce, outcome, fmt.Sprintf("its last epoch is %d", spend.LastEpoch))
	}
	c.requests[key] = request
	if c.checkReplacement(outcome, request); !outcome.hasCoin {
		return
	}
	for replacedKey := range spend.Replaced.IterateKeys() {
		key.RequestKey = replacedKey
		if replaced := c.requests[key]; replaced.replacer == nil || spend.Sequence < replaced.replacer.Sequence {
			replaced.replacer = spend
			c.requests[key] = replaced
			c.checkReplacement(outcome, replaced)
		}
	}
}

func (c *checker) checkReplacement(outcome observedOutcome, request requestFacts) {
	if request.settler == nil || request.replacer == nil {
		return
	}
	if settled := c.payments[request.settler.ID]; settled.hasCoin && settled.sequence > request.replacer.Sequence {
		c.reportOutcome(history.PromisePayOnce, outcome, fmt.Sprintf("%x settles a request after %x has replaced it", request.settler.ID[:4], request.replacer.ID[:4]))
	}
}

// findAppliedEpoch returns the checkpoint that holds the payment which a final or duplicate outcome names, or 0.
func (c *checker) findAppliedEpoch(outcome observedOutcome) uint32 {
	if outcome.status == payment.StatusFinal {
		return c.payments[outcome.payment.ID].appliedEpoch
	}
	if settler := c.requests[getRequestKey(outcome.payment)].settler; settler != nil {
		return c.payments[settler.ID].appliedEpoch
	}
	return 0
}
