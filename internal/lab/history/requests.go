package history

import "voltra.dev/voltra/internal/lab/workload"

// sale sums up the records of one ranged request, or is the record of one exact payment. The ledger applies a sale at most once.
type sale struct {
	*Payment // the first record
	// Each of these is the first record with that outcome, or nil.
	final, duplicate, refused *Payment
	isCancelled               bool
}

func (s *sale) isPaid() bool { return s.final != nil || s.duplicate != nil }

// groupSales relies on the workload's own requests, so that a defect in the request ID cannot hide a second debit.
func (h *History) groupSales(verdict *Verdict) []sale {
	// The items of different load hosts have different payers.
	type requestKey struct{ payer, index uint32 }
	type signatureKey struct {
		requestKey
		nonce uint16
	}
	sales, saleIndexes, isDuplicate := make([]sale, 0, len(h.Payments)), map[requestKey]int{}, map[signatureKey]bool{}
	getKey := func(record *Payment) signatureKey {
		return signatureKey{requestKey{record.Payer, record.Request.Index}, record.Nonce}
	}
	for index := range h.Payments {
		record := &h.Payments[index]
		saleIndex, isKnown := saleIndexes[getKey(record).requestKey]
		if !isKnown || !record.IsRanged {
			if saleIndex, sales = len(sales), append(sales, sale{Payment: record}); record.IsRanged {
				saleIndexes[getKey(record).requestKey] = saleIndex
			}
		}
		if record.Result == workload.ResultDuplicate {
			isDuplicate[getKey(record)] = true
		}
		sales[saleIndex].addRecord(verdict, record)
	}
	for _, current := range sales {
		switch {
		case !current.IsRanged:
		case current.isPaid() && current.refused != nil:
			verdict.AddViolation(PromisePayOnce, "%s is refused, but its request is paid", current.refused.formatName())
		case current.final != nil && isDuplicate[getKey(current.final)]:
			verdict.AddViolation(PromisePayOnce, "%s is both final and a duplicate", current.final.formatName())
		}
	}
	return sales
}

func (s *sale) addRecord(verdict *Verdict, record *Payment) {
	s.isCancelled = s.isCancelled || record.IsCancellation
	if record.Result == workload.ResultDuplicate && s.duplicate == nil {
		s.duplicate = record
	}
	if record.isRefused() && s.refused == nil {
		s.refused = record
	}
	switch {
	case !record.isFinal():
	case s.final == nil:
		s.final = record
	case s.final.Nonce != record.Nonce:
		verdict.AddViolation(PromisePayOnce, "%s and payment %d are both final, and pay one request", record.formatName(), s.final.Index)
	}
}
