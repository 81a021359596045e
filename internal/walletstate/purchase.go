package walletstate

import (
	"cmp"
	"time"

	"voltra.dev/voltra/payment"
)

// DefaultLifetime is the time to expiry of a payment whose request names none.
const DefaultLifetime = time.Minute

// stage is what a purchase waits for. A purchase passes the stages in order, and starts again to replace a refused payment.
type stage uint8

const (
	stageStart    stage = iota
	stageRead           // the account read, if one is due
	stageEarlier        // the tasks of earlier payments
	stageProof          // the account proof, if one is due
	stagePrepared       // the pipeline
	stageOutcome        // the task of its own payment, and then that of its void
	stageConflict       // the proof that another payment has spent the coin of its refused one
)

type purchase struct {
	StartPurchase
	stage stage
	// replaceable is the payment of the request that was refused or had expired when the call began, or that has lost its coin.
	replaceable *entry
	// existing is the pending payment of the request for which the stages have run, or nil for a new one.
	existing *entry
	// submitted is the payment of stageOutcome.
	submitted         *entry
	isNew, isRepeat   bool // of submitted
	hasRead, isOnline bool
	hasRepeatedStages bool
	earlierDeadline   time.Time
	search            amountSearch
	// initialProofCount is accountQueries.currentProofCount at the start of the call.
	initialProofCount int
	// initialFenceCount is pipeline.fenceCount at the start of the call. A deposit can have followed the refusal of those fences.
	initialFenceCount int
}

func (p *purchase) isRanged() bool { return p.Request.LastEpoch != 0 }

func (p *purchase) getExpiry(m *Machine) uint64 {
	return cmp.Or(p.Request.ExpiresAt, uint64(m.now.Add(DefaultLifetime).Unix()))
}

func (e StartPurchase) applyTo(m *Machine) {
	current, key := &purchase{StartPurchase: e, initialProofCount: m.account.currentProofCount, initialFenceCount: m.pipeline.fenceCount}, GetSaleKey(e.Request)
	if m.sales[key] == nil && e.Indexed != nil {
		m.setRecord(m.addEntry(e.Indexed), *e.Indexed)
	}
	if sale := m.sales[key]; sale != nil && (sale.State == StateRefused || sale.State == StateDeclined || isExpired(m.now, sale.Signed.ExpiresAt)) {
		if current.replaceable = sale; sale.IsLost() {
			m.reopenLostSale(sale)
		}
	}
	m.pipeline.closeIfIdle()
	m.startCall(e.Call, current)
}

// hasLedgerRequest reports whether the ledger settles sale and a new payment of the call as one request.
func (p *purchase) hasLedgerRequest(sale *entry) bool {
	request := sale.Signed.GetRequest()
	request.MinAmount, request.IsReusable = p.Request.MinAmount, p.Request.IsReusable
	return sale.Signed.IsRanged() && request == p.Request
}

// canReplace reports whether the call may sign another payment for the request of sale.
func (p *purchase) canReplace(sale *entry) bool {
	return sale.State == StateRefused && !sale.IsCancelledByPayer && !p.hasLedgerRequest(sale) && (p.IsHandOver || p.replaceable == sale)
}

func (p *purchase) advance(m *Machine, isInterrupted bool) Reply {
	_, wasWaiting := m.pipeline.waitingCalls[p.Call]
	delete(m.pipeline.waitingCalls, p.Call)
	if p.stage >= stageOutcome {
		if reply, isRestarted := p.awaitOutcome(m, isInterrupted); !isRestarted {
			return reply
		}
		p.stage, p.replaceable, p.isNew = stageStart, p.submitted, false
	}
	sale := m.sales[GetSaleKey(p.Request)]
	if sale != nil && p.canReplace(sale) && (m.acceptsOutcome(sale) || sale == p.submitted) {
		sale = nil
	}
	switch {
	case sale != nil && isInterrupted && !p.IsHandOver:
		return Reply{IsDone: true, Record: sale.Record, IsRepeat: true}
	case isInterrupted && wasWaiting:
		return Reply{IsDone: true, Failure: FailureEarlierUnknown}
	case isInterrupted:
		return Reply{IsDone: true, Failure: FailureInterrupted}
	case sale != nil && sale.State == StateRefused && p.advanceSearch(m): // The request can be paid with another amount.
		return m.awaitTask()
	case sale != nil && sale.State != StatePending:
		return p.repeatOutcome(m, sale)
	case m.hasWriteFailed && sale == nil:
		return Reply{IsDone: true, Failure: FailureWrite}
	case sale != p.existing: // A replacement follows the later payments too.
		p.stage, p.existing = stageStart, sale
	}
	if sale != nil && !p.IsHandOver && !p.mayRepeatSkippedCoin(m) { // Otherwise fillGaps could cancel the payment that this step submits.
		m.storeFlag(sale, &sale.IsSuperseded, false)
	}
	isSearching := p.advanceSearch(m)
	switch reply, isPrepared := p.prepare(m); {
	case !isPrepared:
		return reply
	case isSearching:
		return m.awaitTask()
	case sale == nil && p.needsOtherFileSearch(m):
		p.startSearch(m, isSearchable(p.Request))
		return m.awaitTask()
	case sale == nil:
		return p.signNewPayment(m)
	case p.isSecondPayment(sale), m.hasReplacedSigner(&sale.Record), sale.IsSuperseded && p.mayRepeatSkippedCoin(m): // Its refusal restarts the purchase.
		m.storeFlag(sale, &sale.IsSuperseded, true)
		p.stage, p.submitted, p.replaceable, p.isRepeat = stageOutcome, sale, sale, false
		m.startTask(sale, Task{Kind: TaskCancel, Call: p.Call})
		return Reply{}
	}
	if p.IsHandOver && !m.isUsableByShop(sale) {
		return Reply{IsDone: true, Failure: FailureOutcomeUnknown, Record: sale.Record}
	}
	if p.lacksCheckpoint(m) {
		return Reply{IsDone: true, Failure: FailureDistantLastEpoch, Record: sale.Record}
	}
	if p.IsHandOver && p.search.isUnanswered() {
		return Reply{IsDone: true, Failure: FailureAmountUnconfirmed, Record: sale.Record}
	}
	if p.IsHandOver {
		sale.HandedOverAtMillis, sale.IsSuspended, sale.IsSuperseded = m.now.UnixMilli(), false, false
		m.addWrite(sale.Record)
		return Reply{IsDone: true, Record: sale.Record}
	}
	p.stage, p.submitted, p.isRepeat = stageOutcome, sale, sale.callTaskCount > 0
	m.startCallTask(p.Call, sale, p.search.isUnanswered())
	return Reply{}
}

func (m *Machine) acceptsOutcome(sale *entry) bool { return sale.IsVerified || m.config.TrustsGateways }

// repeatOutcome answers from the record, because validators forget a payment long before the wallet does.
func (p *purchase) repeatOutcome(m *Machine, sale *entry) Reply {
	if sale.GetStatus() != payment.StatusPending && m.acceptsOutcome(sale) {
		return Reply{IsDone: true, Record: sale.Record, IsRepeat: true}
	}
	kind := TaskObserve
	if record := sale.Record; record.State == StateDeclined {
		kind, record.State, record.HandedOverAtMillis = TaskCancel, StatePending, UnknownHandOverMillis
		m.storeRecord(sale, record)
	} else if record.State == StateFinal && !p.IsHandOver && !record.IsCancelledByPayer { // A false outcome has left its coin unspent.
		kind = TaskSubmit
	}
	p.stage, p.submitted, p.isRepeat = stageOutcome, sale, kind != TaskSubmit
	m.startTask(sale, Task{Kind: kind, Call: p.Call, ChecksAmount: kind == TaskSubmit && sale.needsAmountCheck()})
	return Reply{}
}

// awaitOutcome restarts the purchase if its payment is verified as refused and may be replaced.
func (p *purchase) awaitOutcome(m *Machine, isInterrupted bool) (reply Reply, isRestarted bool) {
	submitted := p.submitted
	done := Reply{IsDone: true, Record: submitted.Record, IsRepeat: p.isRepeat || submitted.State == StateFinal && submitted.IsFromVersion1()}
	if isInterrupted || submitted.State == StatePending {
		if p.IsHandOver && submitted.State == StatePending {
			done.Failure = FailureOutcomeUnknown
		}
		return done, false
	}
	if end, isWaiting := m.findWaitEnd(func(open *entry) bool { return open == submitted || open.IsFiller }); isWaiting {
		return Reply{WaitUntil: end}, false
	}
	m.cancelReplaced(submitted)
	if isExpired(m.now, p.Request.ExpiresAt) || submitted.IsCancelledByPayer {
		return done, false
	}
	if !p.isNew || !submitted.isDisplaced || submitted.Signed.IsRanged() {
		return done, !p.isNew && p.canReplace(submitted)
	}
	if p.stage == stageOutcome && submitted.Reason == payment.ReasonConflict {
		p.stage = stageConflict
		m.proveClosed(submitted, certificationTimeout)
	}
	if m.account.isProving {
		return m.awaitTask(), false
	}
	return done, m.isClosed(submitted) && !isExpired(m.now, submitted.Signed.ExpiresAt)
}

func (p *purchase) signNewPayment(m *Machine) Reply {
	sequence, _ := m.findFreeSequence()
	reservedCount := sequence - max(m.counters.SpentCount, m.counters.AssumedCount)
	uncancelled := p.listUncancelled(m)
	switch {
	case isExpired(m.now, p.Request.ExpiresAt):
		return Reply{IsDone: true, Failure: FailureRequestExpired, ExpiresAt: p.Request.ExpiresAt}
	case !p.isRanged() && m.isEmpty() && !m.account.latestRead.HasClaim: // The outcome of a payment of a long-spent coin would stay unknown.
		return Reply{IsDone: true, Failure: FailureSequenceUnknown}
	case p.lacksCheckpoint(m):
		return Reply{IsDone: true, Failure: FailureDistantLastEpoch}
	case p.search.isUnanswered():
		return Reply{IsDone: true, Failure: FailureAmountUnconfirmed}
	case p.search.hasOtherExpiry:
		return Reply{IsDone: true, Failure: FailureRenewalUnconfirmed}
	case p.needsConfirmation(m):
		return Reply{IsDone: true, Failure: FailureUnconfirmed}
	case p.reliesOnFile() && p.isOnline && !p.hasRepeatedStages && (m.hasUncheckedSpend(m.wasIgnored) || m.hasUncheckedSpend(m.isUnanswered)):
		p.stage, p.hasRepeatedStages = stageStart, true // The account proof has followed startEarlierTasks.
		return p.advance(m, false)
	case p.reliesOnFile() && p.isOnline && m.hasUncheckedSpend(m.isUnanswered), p.passesClaimedSpend(m) && !p.hasCurrentProof(m):
		return Reply{IsDone: true, Failure: FailureEarlierUnknown}
	case len(uncancelled) > 0:
		return m.awaitCancellations(uncancelled)
	case reservedCount >= MaxPendingCount:
		return Reply{IsDone: true, Failure: FailureFull}
	case p.reliesOnFile() && !p.IsHandOver && m.pipeline.unfundedFenceNumber > p.initialFenceCount: // No amount is below that of a fence.
		return Reply{IsDone: true, Failure: FailureUnfunded}
	case p.needsFence(m, reservedCount):
		return p.sendFence(m, sequence)
	case m.pipeline.state != pipelineOpen && p.reliesOnFile() && (reservedCount > 0 && !p.IsHandOver || m.isVerifyingSpends()):
		return p.awaitPipeline(m)
	case p.yieldsToPipeline(m):
		return Reply{WaitUntil: p.earlierDeadline}
	}
	fields := payment.Payment{
		Payee: p.Request.Payee, Amount: p.Request.Amount, Reference: p.Request.Reference,
		ExpiresAt: p.getExpiry(m),
	}
	if p.isRanged() {
		fields.Kind, fields.LastEpoch, fields.Nonce = payment.KindTransfer, p.Request.LastEpoch, p.Nonce
		fields.MinSequence, fields.Replaced = p.chooseMinSequence(m), p.chooseReplaced(m)
	} else {
		fields.Sequence = sequence
	}
	record := Record{HasChosenAmount: p.Request.MinAmount != 0, IsReusable: p.Request.IsReusable}
	if p.IsHandOver {
		record.HandedOverAtMillis = m.now.UnixMilli()
	}
	signed, err := m.signPayment(fields, record)
	if err != nil {
		return Reply{IsDone: true, Failure: FailureSigner, SignerError: err}
	} else if p.IsHandOver {
		return Reply{IsDone: true, Record: signed.Record}
	}
	p.stage, p.submitted, p.isNew, p.isRepeat = stageOutcome, signed, true, false
	if m.startCallTask(p.Call, p.submitted, false); !p.isRanged() {
		p.addToPipeline(m)
	}
	return Reply{}
}
