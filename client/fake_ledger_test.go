package client

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

// fakeLedger executes the ranged payments of any account on a real ledger state, in epochs of fakeEpochDuration.
// It certifies a checkpoint one epoch after its end. payerKey and transportKey have opening balances.
type fakeLedger struct {
	*fakeNetwork
	startTime time.Time

	stateMutex  sync.Mutex // guards the following fields
	versions    []ledgerVersion
	checkpoints map[uint64]*fakeSnapshot
	outcomes    map[payment.ID]ledgerOutcome
	// settled holds the status of any further payment of a request.
	settled map[payment.RequestKey]payment.Status
	// firstRetainedEpoch ends the outcomes that the validators have forgotten.
	firstRetainedEpoch uint64
}

// ledgerVersion is the state from the end of epoch on.
type ledgerVersion struct {
	epoch uint64
	state *ledger.State
}

// ledgerOutcome is that of a final payment.
type ledgerOutcome struct {
	fields   payment.Payment
	epoch    uint64
	finalAt  time.Time
	sequence uint64
}

func newFakeLedger(f *fakeNetwork) *fakeLedger {
	accounts := requireValue(ledger.NewGenesisAccounts([]payment.Address{payerKey.GetAddress(), transportKey.GetAddress()}, []uint64{genesis.TestWalletBalance, genesis.TestWalletBalance}))
	state := ledger.NewState(f.genesis, accounts)
	state.Commit(state.Prepare(ledger.Input{UpgradesHeader: true}))
	return &fakeLedger{
		fakeNetwork: f, startTime: time.Now().Add(-fakeEpoch * fakeEpochDuration), versions: []ledgerVersion{{0, state}}, firstRetainedEpoch: 1,
		checkpoints: map[uint64]*fakeSnapshot{}, outcomes: map[payment.ID]ledgerOutcome{}, settled: map[payment.RequestKey]payment.Status{},
	}
}

func (l *fakeLedger) getOpenEpoch() uint64 {
	return uint64(time.Since(l.startTime) / fakeEpochDuration)
}

func (l *fakeLedger) getCertifiedNumber() uint64 { return l.getOpenEpoch() - 2 }

// exceedRetention waits until no signed payment can apply, and forgets all outcomes.
func (l *fakeLedger) exceedRetention() {
	time.Sleep((payment.MaxLifetimeEpochs + 3) * fakeEpochDuration)
	l.forgetOutcomes()
}

// forgetOutcomes is a state sync of all validators.
func (l *fakeLedger) forgetOutcomes() {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.firstRetainedEpoch = l.getCertifiedNumber()
}

func readLedgerAccount(state *ledger.State, address payment.Address) (account payment.Account) {
	if index, exists := state.FindIndex(&address); exists {
		account = payment.Account(state.GetAccount(index))
	}
	return account
}

// readAccount includes all final payments.
func (l *fakeLedger) readAccount(address payment.Address) payment.Account {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return readLedgerAccount(l.versions[len(l.versions)-1].state, address)
}

// findOutcome requires stateMutex. The epoch is 0 for a pending payment.
func (l *fakeLedger) findOutcome(fields *payment.Payment) (status payment.Status, epoch uint64) {
	if final, isFinal := l.outcomes[fields.ComputeID(l.GetID())]; isFinal {
		return payment.StatusFinal, final.epoch
	} else if status, isSettled := l.settled[fields.GetRequestKey()]; isSettled && fields.IsVoid() {
		return payment.StatusRefused, min(l.getOpenEpoch(), fields.LastEpoch)
	} else if isSettled {
		return status, min(l.getOpenEpoch(), fields.LastEpoch)
	} else if l.getCertifiedNumber() >= fields.LastEpoch {
		return payment.StatusRefused, fields.LastEpoch
	}
	return payment.StatusPending, 0
}

// executePayment returns the code of a decline, or nothing.
func (l *fakeLedger) executePayment(fields payment.Payment) (declineCode string) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	epoch, state := l.getOpenEpoch(), l.versions[len(l.versions)-1].state
	payer, isAllowed := readLedgerAccount(state, fields.Payer), true
	if fields.IsOfReserve() {
		_, isAllowed = fields.UpdateRegister(state.GetRegister(new(fields.GetRegister())))
	}
	isPast := func(seconds uint64) bool {
		seconds -= uint64(l.clockOffset / time.Second)
		return isExpired(seconds) && (fields.Kind != payment.KindCapture || seconds <= state.GetCaptureGrace().GetCaptureTime(uint64(time.Now().Unix())))
	}
	switch status, _ := l.findOutcome(&fields); {
	case status != payment.StatusPending:
		return ""
	case epoch > fields.LastEpoch || !fields.IsVoid() && isPast(fields.ExpiresAt):
		return "expired"
	case fields.Kind == payment.KindRelease && (!isAllowed || !isExpired(fields.GetReleaseTime())):
		return "reserve_locked"
	case !isAllowed:
		return "voucher_used"
	case payer.Balance < fields.Amount:
		return "insufficient_funds"
	}
	if l.versions[len(l.versions)-1].epoch < epoch {
		state = state.Clone()
		l.versions = append(l.versions, ledgerVersion{epoch, state})
	}
	entry := payment.Signed{Payment: fields}
	entry.Sequence, entry.LastEpoch = payer.NextSequence, state.GetHeader().Number+1 // The state counts payments, not epochs.
	transition := state.Prepare(ledger.Input{TimeMillis: state.GetHeader().TimeMillis, Eligible: []*lane.Payment{new(lane.NewPayment(l.GetID(), &entry))}})
	if state.Commit(transition); len(transition.Applied) == 0 {
		return "deposit_too_small"
	}
	l.outcomes[fields.ComputeID(l.GetID())] = ledgerOutcome{fields, epoch, time.Now(), payer.NextSequence}
	if l.settled[fields.GetRequestKey()] = payment.StatusDuplicate; fields.IsVoid() {
		l.settled[fields.GetRequestKey()] = payment.StatusRefused
	}
	for key := range fields.Replaced.IterateKeys() {
		if _, isSettled := l.settled[key]; !isSettled {
			l.settled[key] = payment.StatusRefused
		}
	}
	return ""
}

// serveGateway is a correct gateway.
func (l *fakeLedger) serveGateway(writer http.ResponseWriter, request *http.Request) {
	time.Sleep(10 * time.Millisecond)
	switch segments := strings.Split(request.URL.Path, "/"); {
	case request.Method == http.MethodPost:
		l.serveSubmission(writer, request)
	case strings.HasSuffix(request.URL.Path, "/proof"):
		l.serveCheckpoint(writer, request, l.getCertifiedNumber(), true)
	case segments[2] == "accounts":
		writeJSON(writer, http.StatusOK, l.readAccount(requireValue(payment.ParseAddress(segments[3]))))
	case segments[2] == "sales":
		l.serveSale(writer, request)
	case strings.HasSuffix(request.URL.Path, "/receipt"):
		l.serveReceipt(writer, request, requireValue(payment.ParseID(segments[3])))
	default:
		l.serveQuery(writer, request)
	}
}

// serveReplay is a gateway that proves only checkpoint number, and loses each submission.
func (l *fakeLedger) serveReplay(number uint64) http.HandlerFunc {
	return routeRequests("/proof", func(writer http.ResponseWriter, request *http.Request) {
		l.serveCheckpoint(writer, request, number, false)
	}, serveNothing)
}

func (l *fakeLedger) serveCheckpoint(writer http.ResponseWriter, request *http.Request, number uint64, reportsPending bool) {
	name := strings.Split(request.URL.Path, "/")[3]
	if requested, err := strconv.ParseUint(name, 10, 64); err == nil {
		number = min(number, requested)
	}
	if minNumber, _ := strconv.ParseUint(request.URL.Query().Get("min_checkpoint"), 10, 64); number < minNumber {
		writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "checkpoint_not_found"})
		return
	}
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if l.checkpoints[number] == nil {
		snapshot := &fakeSnapshot{}
		for _, version := range l.versions {
			if version.epoch <= number {
				snapshot.state, snapshot.header = version.state, *version.state.GetHeader()
			}
		}
		header, epochStart := &snapshot.header, l.startTime.Add(l.clockOffset+time.Duration(number)*fakeEpochDuration)
		header.Number, header.PreviousTimeMillis, header.TimeMillis = number, uint64(epochStart.UnixMilli()), uint64(epochStart.Add(fakeEpochDuration).UnixMilli())
		header.PreviousTimeFloorMillis, header.TimeFloorMillis = header.PreviousTimeMillis, header.TimeMillis
		snapshot.certificate, l.checkpoints[number] = l.buildCertificate(header, l.quorum), snapshot
	}
	var pendingCheckpoint uint64
	latest := l.versions[len(l.versions)-1]
	if address, err := payment.ParseAddress(name); err == nil && reportsPending && readLedgerAccount(latest.state, address) != readLedgerAccount(l.checkpoints[number].state, address) {
		pendingCheckpoint = latest.epoch
	}
	l.checkpoints[number].serveProofs(pendingCheckpoint)(writer, request)
}

func (l *fakeLedger) encodeAttestations(request *http.Request, id payment.ID, status payment.Status, epoch uint64) []byte {
	attestors := requireValue(payment.DecodeAttestors(request.URL.Query().Get("attestors"), l.validatorCount))
	return payment.EncodeAttestations(l.attestOutcome(id, status, epoch, attestors...))
}

func (l *fakeLedger) serveSubmission(writer http.ResponseWriter, request *http.Request) {
	signed, void := readPayment(request)
	if request.URL.Query().Get("subject") == subjectVoid {
		signed.Payment = signed.GetVoidEntry()
	}
	if void != nil && (void.Authority != payment.AuthorityUnpayable || l.readAccount(signed.Payer).Balance < signed.Amount) {
		l.executePayment(signed.GetVoidEntry())
	} else if request.URL.Path != "/v1/outcomes" {
		if code := l.executePayment(signed.Payment); code != "" {
			writeJSON(writer, http.StatusUnprocessableEntity, payment.Problem{Code: code})
			return
		}
	}
	response := payment.Response{PaymentID: signed.ComputeID(l.GetID())}
	for deadline := time.Now().Add(requireValue(time.ParseDuration(request.URL.Query().Get("wait_ms") + "ms"))); ; sleepFor(request.Context(), pollInterval) {
		l.stateMutex.Lock()
		status, epoch := l.findOutcome(&signed.Payment)
		final := l.outcomes[response.PaymentID]
		response.IsForgotten = epoch > 0 && epoch < l.firstRetainedEpoch
		l.stateMutex.Unlock()
		if status != payment.StatusPending && !response.IsForgotten {
			response.Status, response.Epoch, response.Attestations = status, epoch, l.encodeAttestations(request, response.PaymentID, status, epoch)
			if status == payment.StatusFinal {
				response.AgeMillis = uint64(time.Since(final.finalAt).Milliseconds())
			}
			writeJSON(writer, http.StatusOK, response)
			return
		} else if response.IsForgotten || !time.Now().Before(deadline) || request.Context().Err() != nil {
			writeJSON(writer, http.StatusAccepted, response)
			return
		}
	}
}

func (l *fakeLedger) serveSale(writer http.ResponseWriter, request *http.Request) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	response := payment.SaleResponse{Payments: []payment.SalePayment{}, IndexedEpochs: payment.EpochRange{First: l.firstRetainedEpoch, Last: l.getOpenEpoch() - 1}}
	for id, final := range l.outcomes {
		if fields := &final.fields; final.epoch >= l.firstRetainedEpoch && strings.HasSuffix(request.URL.Path, fields.Payee.String()+"/"+fields.Reference.String()) {
			response.Payments = append(response.Payments, payment.SalePayment{
				Payer: fields.Payer, ExpiresAt: payment.FormatTime(fields.ExpiresAt), PaymentID: id, Epoch: final.epoch, Amount: fields.Amount,
				RangedFields: fields.GetRangedFields(), Attestations: l.encodeAttestations(request, id, payment.StatusFinal, final.epoch),
			})
		}
	}
	writeJSON(writer, http.StatusOK, response)
}

func (l *fakeLedger) serveReceipt(writer http.ResponseWriter, request *http.Request, id payment.ID) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	final, isFinal := l.outcomes[id]
	if !isFinal || final.epoch < l.firstRetainedEpoch || final.epoch > l.getCertifiedNumber() {
		l.serveQuery(writer, request)
		return
	}
	header := &ledger.Header{NetworkID: l.GetID(), Number: final.epoch, PaymentCount: 1, PaymentsRoot: payment.HashPaymentLeaf(id, &final.sequence)}
	proof := receipt.Build(id, header, l.buildCertificate(header, l.quorum), 0, nil)
	proof.Sequence = &final.sequence
	writeJSON(writer, http.StatusOK, proof)
}
