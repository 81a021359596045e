package promises

import (
	"fmt"
	"math"
	"net/http"
	"slices"

	"voltra.dev/voltra/payment"
)

const never = Millis(math.MaxInt64)

// Period is a range of record times that includes From and excludes To.
type Period struct{ From, To Millis }

// Expectations is what the checker must know about the injected faults. None of it relaxes a safety
// promise, except that ClockTolerance shifts the cutoffs.
type Expectations struct {
	// Exemptions are the periods in which the faults exceed the conditions of the latency promise.
	Exemptions []Period
	// Restarts are the times at which all validators were started again.
	Restarts []Millis
	// MaxResidentBytes is 0 for no limit.
	MaxResidentBytes int64
	// ClockTolerance is the most that the validators' clocks can be ahead of the recorder's.
	ClockTolerance Millis
}

// outcome is what the evidence says about one payment.
type outcome struct {
	*Payment
	// firstFinal, duplicate and refusal are nil without such an answer. audited is the audit's final answer.
	firstFinal, duplicate, refusal, audited *Answer
	// attestedAt is the time at which the terminal had a verified final answer, or never.
	attestedAt Millis
	// claimedEpoch is the lowest epoch that a final answer named.
	claimedEpoch uint64
}

// String implements fmt.Stringer.
func (o *outcome) String() string {
	if o.Request != 0 {
		return fmt.Sprintf("payment of wallet %d, request %d, device %d, to %d, scheduled at %s", o.Payer, o.Request, o.Device, o.Payee, o.ScheduledAt)
	}
	return fmt.Sprintf("payment of wallet %d, sequence %d, to %d, scheduled at %s", o.Payer, o.Sequence, o.Payee, o.ScheduledAt)
}

type checker struct {
	*Report
	record       *Record
	expectations Expectations
	outcomes     []outcome
}

// isEvidence reports whether an answer must be right: it is attested, or its validator is honest.
func (r *Record) isEvidence(answer Answer) bool {
	return answer.HTTPStatus == http.StatusOK && (answer.IsAttested || answer.IsAttestedByPrevious || !slices.Contains(r.Faulty, answer.Validator))
}

// Check checks a record against every promise. Other records of the same network add their checkpoints to the comparison.
func Check(record *Record, expectations Expectations, others ...*Record) *Report {
	c := &checker{record: record, expectations: expectations, Report: &Report{
		Violations: map[Promise]*Violation{}, PaymentCount: len(record.Payments), AccountReadCount: len(record.Accounts),
		CheckpointReadCount: len(record.Checkpoints), ReceiptCount: len(record.Receipts), MaxResidentBytes: record.MaxResidentBytes,
	}}
	for _, spend := range record.Payments {
		c.outcomes = append(c.outcomes, record.summarizeAnswers(spend))
		c.AnswerCount += len(spend.Answers)
	}
	c.checkOutcomes()
	c.checkRequests()
	c.checkSnapshots(others)
	c.checkCutoffs()
	c.checkAccounts()
	c.checkLatency()
	c.checkProgress()
	c.checkOverload()
	c.countBoundaryRivals()
	if min(c.FinalCount, c.AccountReadCount, c.CheckpointReadCount, c.ReceiptCount) == 0 {
		c.AddViolation(PromiseEvidence, "expected at least one final payment, account read, checkpoint read and receipt")
	}
	return c.Report
}

func (r *Record) summarizeAnswers(spend *Payment) outcome {
	result := outcome{Payment: spend, attestedAt: never, claimedEpoch: math.MaxUint64}
	for index := range spend.Answers {
		switch answer := &spend.Answers[index]; {
		case !r.isEvidence(*answer):
		case answer.Status == payment.StatusRefused:
			result.refusal = answer
		case answer.Status == payment.StatusDuplicate && (result.duplicate == nil || answer.Epoch < result.duplicate.Epoch):
			result.duplicate = answer
		case answer.Status == payment.StatusFinal:
			if result.firstFinal == nil || answer.ReceivedAt < result.firstFinal.ReceivedAt {
				result.firstFinal = answer
			}
			if answer.IsAudit {
				result.audited = answer
			}
			if answer.IsAttested {
				result.attestedAt = min(result.attestedAt, answer.ReceivedAt)
			}
			result.claimedEpoch = min(result.claimedEpoch, answer.Epoch)
		}
	}
	return result
}

// checkOutcomes checks that final payments stay final, have no final rival, and are never refused.
func (c *checker) checkOutcomes() {
	type coin struct {
		payer    uint32
		sequence uint64
	}
	spenders := map[coin]*outcome{}
	for index := range c.outcomes {
		current := &c.outcomes[index]
		if current.firstFinal == nil {
			continue
		}
		c.FinalCount++
		if current.audited == nil {
			c.AddViolation(PromiseDurability, "%s: final at %s on validator %d, but on no validator in the audit", current, current.firstFinal.ReceivedAt, current.firstFinal.Validator)
		}
		if current.refusal != nil {
			c.AddViolation(PromiseOneOutcome, "%s: final on validator %d and refused on validator %d", current, current.firstFinal.Validator, current.refusal.Validator)
		}
		if current.Request != 0 {
			continue
		}
		key := coin{current.Payer, current.Sequence}
		if rival := spenders[key]; rival != nil {
			c.AddViolation(PromiseOneSpend, "%s and %s are both final", rival, current)
		}
		spenders[key] = current
	}
	for index := range c.outcomes {
		if current := &c.outcomes[index]; current.refusal != nil {
			c.RefusedCount++
			// Only KindExpiring can expire within a run.
			if current.Kind != KindExpiring && spenders[coin{current.Payer, current.Sequence}] == nil {
				c.AddViolation(PromiseOneOutcome, "%s: refused on validator %d, but no rival is final", current, current.refusal.Validator)
			}
		}
	}
}
