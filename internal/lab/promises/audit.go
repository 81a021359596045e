package promises

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	auditWorkerCount = 128
	// maxAuditedValidators are asked until one knows a payment; one that fetched a snapshot has no earlier history.
	maxAuditedValidators = 16
	maxReceiptCount      = 500
	rateLimitRetryCount  = 20
)

// waitForAuditNumber returns the honest validators that serve every checkpoint that an outcome has named.
func (r *Recorder) waitForAuditNumber(ctx context.Context) (available []int) {
	r.editRecord(func(record *Record) {
		for _, spend := range record.Payments {
			for _, answer := range spend.Answers {
				if record.isEvidence(answer) {
					record.AuditNumber = max(record.AuditNumber, answer.Epoch)
				}
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, r.config.DrainTimeout)
	defer cancel()
	isAvailable := make([]bool, len(r.honest))
	var waiters sync.WaitGroup
	for position, validator := range r.honest {
		waiters.Go(func() {
			for !isAvailable[position] && SleepFor(ctx, minProbeInterval) {
				number, status := r.readCheckpoint(ctx, validator, "latest")
				isAvailable[position] = status == http.StatusOK && number >= r.record.AuditNumber
			}
		})
	}
	waiters.Wait()
	for position, validator := range r.honest {
		if isAvailable[position] {
			available = append(available, validator)
		} else {
			r.record.Unavailable = append(r.record.Unavailable, validator)
		}
	}
	return available
}

// auditValidators only reads. Submitting a payment again would repair the loss that the audit must find.
// The accounts come first, so that the lookups find every payment that a balance includes.
func (r *Recorder) auditValidators(ctx context.Context, available []int) {
	payments := r.record.Payments
	isUsed := map[uint32]bool{}
	for _, spend := range payments {
		isUsed[spend.Payer], isUsed[spend.Payee] = true, true
	}
	wallets := slices.Sorted(maps.Keys(isUsed))
	runInParallel(len(wallets), func(index int) {
		needsEveryValidator := wallets[index] < r.getFrequentPayer(frequentPayerCount)
		queryValidators(available, index, func(validator int) bool {
			status := retryRateLimited(ctx, func() int { return r.readAccount(ctx, validator, wallets[index], true) })
			return status == http.StatusOK && !needsEveryValidator
		})
	})
	receiptStride := len(payments)/maxReceiptCount + 1
	runInParallel(len(payments), func(index int) {
		var status payment.Status
		queryValidators(available, index, func(validator int) bool {
			status = r.lookUpPayment(ctx, validator, payments[index])
			return status != payment.StatusPending
		})
		readReceipt := func(validator int) bool { return r.readReceipt(ctx, validator, index) }
		if status == payment.StatusFinal && index%receiptStride == 0 && !queryValidators(available, index, readReceipt) {
			r.editRecord(func(record *Record) { record.MissingReceipts = append(record.MissingReceipts, index) })
		}
	})
	// Validators that restarted have rebuilt these checkpoints since the observers read them.
	firstNumber := r.record.AuditNumber
	for _, read := range r.record.Checkpoints {
		firstNumber = min(firstNumber, read.Number)
	}
	runInParallel(int(r.record.AuditNumber-firstNumber+1), func(index int) {
		queryValidators(available, index, func(validator int) bool {
			retryRateLimited(ctx, func() int {
				_, status := r.readCheckpoint(ctx, validator, strconv.FormatUint(firstNumber+uint64(index), 10))
				return status
			})
			return false
		})
	})
}

func (r *Recorder) lookUpPayment(ctx context.Context, validator int, spend *Payment) payment.Status {
	var response payment.Response
	answer := Answer{Validator: validator, SentAt: r.GetElapsed(), IsAudit: true}
	answer.HTTPStatus = retryRateLimited(ctx, func() int { return r.sendRequest(ctx, validator, "/v1/payments/"+spend.id.String(), nil, &response) })
	answer.ReceivedAt, answer.Status, answer.Epoch = r.GetElapsed(), response.Status, response.Epoch
	spend.Answers = append(spend.Answers, answer)
	return answer.Status
}

func (r *Recorder) readReceipt(ctx context.Context, validator, paymentIndex int) (isServed bool) {
	var receipt payment.Receipt
	id := r.record.Payments[paymentIndex].id
	path := "/v1/payments/" + id.String() + "/receipt"
	if retryRateLimited(ctx, func() int { return r.sendRequest(ctx, validator, path, nil, &receipt) }) != http.StatusOK {
		return false
	}
	read := decodeReceipt(paymentIndex, id, &receipt)
	read.HasInvalidCertificate = !r.isCertified(read.Number, read.Root, receipt.Certificate)
	r.editRecord(func(record *Record) { record.Receipts = append(record.Receipts, read) })
	return true
}

// retryRateLimited repeats send while its HTTP status is 429, and returns the last status. A large audit exceeds the query limits.
func retryRateLimited(ctx context.Context, send func() int) (status int) {
	for range rateLimitRetryCount {
		if status = send(); status != http.StatusTooManyRequests || !SleepFor(ctx, addJitter(time.Second)) {
			break
		}
	}
	return status
}

// queryValidators calls ask for validators, from an offset on, until it returns true, and reports whether it did.
func queryValidators(validators []int, offset int, ask func(validator int) (isDone bool)) bool {
	count := min(len(validators), maxAuditedValidators)
	for step := range count {
		if ask(validators[(offset+step*len(validators)/count)%len(validators)]) {
			return true
		}
	}
	return false
}

func runInParallel(count int, run func(index int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range auditWorkerCount {
		workers.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				run(index)
			}
		})
	}
	workers.Wait()
}
