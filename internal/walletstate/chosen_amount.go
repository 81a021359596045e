package walletstate

// The ledger settles each amount of a request with a MinAmount separately. So whatever this file has tried before,
// it discloses no amount of such a request without a search for a payment that another file has made.

import "voltra.dev/voltra/payment"

// amountSearch is the state of the TaskSearchAmount of a purchase.
type amountSearch struct {
	isStarted, hasEnded, isAnswered bool
	// isPaid means that the amount of the purchase's request is that of a proven payment.
	isPaid bool
}

func (s *amountSearch) isUnanswered() bool { return s.isStarted && !s.isAnswered }

// isSearchable reports whether the payer chooses the amount of request, and gateways list its payments.
func isSearchable(request payment.Request) bool {
	return request.MinAmount != 0 && request.LastEpoch != 0 && !request.IsReusable && request.Reference != payment.Reference{}
}

// needsAmountCheck reports whether the payment is one of a searchable request.
func (r *Record) needsAmountCheck() bool { return isSearchable(r.getRequest()) }

// advanceSearch starts the search if the purchase needs one.
func (p *purchase) advanceSearch(m *Machine) (isRunning bool) {
	if !p.search.isStarted && !p.IsConfirmedUnpaid && isSearchable(p.Request) {
		m.lastTaskID++
		p.search.isStarted, m.searches[m.lastTaskID] = true, p
		m.actions.Tasks = append(m.actions.Tasks, Task{ID: m.lastTaskID, Kind: TaskSearchAmount, Timeout: QueryTimeout, Request: p.Request})
	}
	return p.search.isStarted && !p.search.hasEnded
}

func (e AmountSearchEnded) applyTo(m *Machine) {
	p := m.searches[e.Task]
	delete(m.searches, e.Task)
	if p.search.hasEnded, p.search.isAnswered = true, e.IsAnswered; e.PaidAmount != 0 {
		p.search.isPaid, p.Request.Amount = true, e.PaidAmount
	}
}

// isSecondPayment reports whether the ledger would apply a pending payment beside the proven one.
func (p *purchase) isSecondPayment(sale *entry) bool {
	return p.search.isPaid && !p.hasLedgerRequest(sale)
}
