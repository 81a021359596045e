package payment

import "cmp"

// MaxBatchPayments is the most payments in one request to POST /v1/payments/batch.
const MaxBatchPayments = 256

// BatchProblem is a line of the response to POST /v1/payments/batch in place of a Response: the error that POST /v1/payments would give.
type BatchProblem struct {
	PaymentID        ID      `json:"payment_id"`
	Problem          Problem `json:"problem"`
	RetryAfterMillis int64   `json:"retry_after_ms,omitempty" doc:"With the statuses 429 and 503"`
}

// CompareBySequence orders the payments of one payer as they can apply. A ranged payment counts with its MinSequence.
func CompareBySequence(first, second *Payment) int {
	return cmp.Compare(max(first.Sequence, first.MinSequence), max(second.Sequence, second.MinSequence))
}
