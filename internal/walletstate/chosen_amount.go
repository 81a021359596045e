package walletstate

// The ledger settles each amount of a request with a MinAmount separately. So whatever this file has tried before,
// it discloses no amount of such a request without a search for a payment that another file has made.

import "voltra.dev/voltra/payment"

// amountSearch is the state of the TaskSearchAmount of a purchase.
type amountSearch struct {
	isStarted, hasEnded, isAnswered bool
	// isStrict is Task.IsStrict.
	isStrict bool
	// isPaid means that the amount of the purchase's request is that of a proven payment.
	isPaid bool
	// hasOtherExpiry is AmountSearchEnded.HasOtherExpiry.
	hasOtherExpiry bool
}

func (s *amountSearch) isUnanswered() bool { return s.isStarted && !s.isAnswered }

// isSearchable reports whether the payer chooses the amount of request, and gateways list its payments.
func isSearchable(request payment.Request) bool {
	return request.MinAmount != 0 && isListed(request)
}

func isListed(request payment.Request) bool {
	return request.LastEpoch != 0 && !request.IsReusable && request.Reference != payment.Reference{}
}

// needsAmountCheck reports whether the payment is one of a searchable request.
func (r *Record) needsAmountCheck() bool { return isSearchable(r.getRequest()) }

// advanceSearch starts the search if the purchase needs one.
func (p *purchase) advanceSearch(m *Machine) (isRunning bool) {
	if !p.search.isStarted && !p.IsConfirmedUnpaid && isSearchable(p.Request) {
		p.startSearch(m, false)
	}
	return p.search.isStarted && !p.search.hasEnded
}

func (p *purchase) startSearch(m *Machine, isStrict bool) {
	m.lastTaskID++
	p.search, m.searches[m.lastTaskID] = amountSearch{isStarted: true, isStrict: isStrict}, p
	m.actions.Tasks = append(m.actions.Tasks, Task{ID: m.lastTaskID, Kind: TaskSearchAmount, Timeout: QueryTimeout, Request: p.Request, IsStrict: isStrict})
}

// needsOtherFileSearch reports whether the account shows another file, which can have paid the request with another expiry or amount.
// For a fixed amount, that search needs no answer. For a chosen one it is strict, and follows a first search that has found no payment.
func (p *purchase) needsOtherFileSearch(m *Machine) bool {
	hasOtherFile := m.counters.SkippedAtMillis > 0 || m.account.latestRead.NextSequence > m.counters.SpentCount+uint64(len(m.unresolved))
	needsStrictSearch := isSearchable(p.Request) && p.search.isAnswered && !p.search.isStrict && !p.search.isPaid && !p.search.hasOtherExpiry
	return hasOtherFile && (p.isOnline && !p.search.isStarted || needsStrictSearch) && !p.IsConfirmedUnpaid && isListed(p.Request)
}

func (e AmountSearchEnded) applyTo(m *Machine) {
	p := m.searches[e.Task]
	delete(m.searches, e.Task)
	isChosen := isSearchable(p.Request)
	p.search.hasEnded, p.search.isAnswered, p.search.hasOtherExpiry = true, e.IsAnswered || !isChosen, e.HasOtherExpiry
	if isChosen && e.PaidAmount != 0 {
		p.search.isPaid, p.Request.Amount = true, e.PaidAmount
	}
}

// isSecondPayment reports whether the ledger would apply a pending payment beside the proven one.
func (p *purchase) isSecondPayment(sale *entry) bool {
	return p.search.isPaid && !p.hasLedgerRequest(sale) || p.search.hasOtherExpiry
}
