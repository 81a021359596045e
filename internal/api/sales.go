package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// attestationTimeout is how long past wait_ms a request waits for the attestations of a final payment.
const attestationTimeout = time.Second

// maxCandidateCount bounds the payments that one request examines. Beyond it, the request ends early.
const maxCandidateCount = 4 * maxFinalMatches

type saleInput struct {
	Payee            string   `path:"payee" doc:"bech32m with the prefix vlt"`
	Reference        string   `path:"reference" doc:"32 hex digits, not all zero"`
	Amount           string   `query:"amount" required:"true" doc:"Minor units"`
	Known            []string `query:"known" maxItems:"64" doc:"IDs of payments to leave out, separated by commas"`
	Attestors        string   `query:"attestors" doc:"Validators to attest each payment, as in a submission"`
	CertificateClock string   `query:"certificate_clock" doc:"As in a submission"`
	WaitMillis       int64    `query:"wait_ms" minimum:"0" doc:"Hold the request until a payment is final or this time has passed"`
	MinEpoch         uint64   `query:"min_epoch" doc:"Leave out the payments of earlier epochs"`
	Limit            int      `query:"limit" minimum:"1" maximum:"16" default:"16" doc:"The most payments to return; the newest are chosen"`

	HasOtherAmounts bool   `query:"other_amounts" doc:"Also return the payments with this payee and reference and another amount"`
	MinAmount       uint64 `query:"min_amount" doc:"Leave out the other amounts below this one, in minor units"`
	PaymentID       string `query:"payment_id" doc:"Return only this payment, of any amount, if it has the payee and the reference and a stored checkpoint has applied it"`
}

// saleQuery is one request for the payments of a sale.
type saleQuery struct {
	server *Server
	client httplimit.ClientIndex
	// cancel ends the request, and isEnded then ends its observations.
	cancel           func()
	isEnded          *atomic.Bool
	sale             sale
	known            []payment.ID
	attestors        []uint16
	certificateClock time.Time
	deadline         time.Time
	minEpoch         uint64
	limit            int

	candidates []*saleCandidate
	// These count the candidates that addMatches has observed as live and as final, and so bound the replies.
	liveCount, finalCount int
	replies               chan gateway.Reply
	// hasForgottenMatch tells that the index has a payment which the history has dropped, and which is therefore not listed.
	hasForgottenMatch bool
}

// saleCandidate is a payment of the sale. Its Epoch is set once it is known to be final.
type saleCandidate struct {
	payment.SalePayment
	fields      lane.Payment
	isObserving bool
	// isLookedUp tells that the payment has matched as a final one. It then gets at most one more observation.
	isLookedUp bool
	// knownFinalTime is the result of findFinalTime at the first match.
	knownFinalTime time.Time
}

func (s *Server) registerSaleRoutes() {
	registerRoute(s, huma.Operation{
		OperationID: "wait-for-sale", Method: http.MethodGet, Path: "/v1/sales/{payee}/{reference}",
		Summary:     "Wait for the final payments with a payee, a reference and an amount",
		Description: "It finds recent payments through any gateway. An empty list proves nothing.",
	}, s.waitForSale)
}

func (s *Server) parseSaleQuery(ctx context.Context, input *saleInput) (query *saleQuery, failure *problem) {
	query = &saleQuery{
		server: s, known: make([]payment.ID, len(input.Known)), deadline: time.Now().Add(s.limitWait(input.WaitMillis)), minEpoch: input.MinEpoch, limit: input.Limit,
	}
	var err error
	if query.sale.payee, err = payment.ParseAddress(input.Payee); err != nil {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "payee: %v", err)
	}
	if query.sale.reference.UnmarshalText([]byte(input.Reference)) != nil || query.sale.reference == (payment.Reference{}) {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "reference is %.64q, expected 32 hex digits that are not all zero", input.Reference)
	}
	if query.sale.amount, err = strconv.ParseUint(input.Amount, 10, 64); err != nil || query.sale.amount == 0 {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "amount is %.32q, expected minor units of at least 1", input.Amount)
	}
	for index, text := range input.Known {
		if query.known[index], err = payment.ParseID(text); err != nil {
			return nil, newProblem(http.StatusBadRequest, codeMalformed, "known: %v", err)
		}
	}
	if query.attestors, failure = s.parseAttestors(ctx, input.Attestors); failure != nil {
		return nil, failure
	}
	query.certificateClock, failure = parseCertificateClock(input.CertificateClock)
	return query, failure
}

func (s *Server) waitForSale(ctx context.Context, input *saleInput) (*bodyOutput[payment.SaleResponse], *problem) {
	query, failure := s.parseSaleQuery(ctx, input)
	if failure != nil {
		return nil, failure
	}
	if !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	slot := httplimit.AcquireWaitingSlot(ctx, s.QueryQuota.Waiting)
	if slot == nil {
		return nil, errTooManyWaiting
	}
	defer httplimit.RetainSlot(ctx, slot)
	query.client, query.cancel, query.isEnded = httplimit.GetClient(ctx), slot.PreemptHolder, new(atomic.Bool)
	defer query.isEnded.Store(true)
	indexedBefore := s.sales.getIndexedEpochs()
	wait := s.sales.addWait(query.sale)
	defer s.sales.removeWait(query.sale, wait)
	anyAmountWait := &saleWait{}
	if anyAmount := (sale{payee: query.sale.payee, reference: query.sale.reference, minAmount: input.MinAmount}); input.HasOtherAmounts {
		anyAmountWait = s.sales.addWait(anyAmount)
		defer s.sales.removeWait(anyAmount, anyAmountWait)
	}
	if failure := query.addSoughtPayment(ctx, input.PaymentID); failure != nil {
		return nil, failure
	}
	if len(s.sales.getMatches(wait).final) == 0 {
		query.addMatches(nil, s.listArchivedMatches(time.Now(), query.sale, input))
	}
	query.awaitPayments(ctx, wait, anyAmountWait)
	response := payment.SaleResponse{Payments: []payment.SalePayment{}}
	isComplete := !query.hasForgottenMatch && anyAmountWait.skippedCount < maxSkippedMatches
	if indexed := (payment.EpochRange{First: s.sales.getIndexedEpochs().First, Last: indexedBefore.Last}); indexed.First > 0 && indexed.First <= indexed.Last && isComplete {
		response.IndexedEpochs = indexed
	}
	for _, candidate := range query.candidates {
		if candidate.Epoch != 0 && len(response.Payments) < query.limit {
			dated := s.addPaymentTime(newResponse(newFinalOutcome(candidate.PaymentID, candidate.Epoch)))
			candidate.AgeMillis, candidate.IsRepeat = raiseAge(dated, candidate.knownFinalTime), dated.IsRepeat
			response.Payments = append(response.Payments, candidate.SalePayment)
		}
	}
	if len(response.Payments) == 0 && httplimit.IsWaitPreempted(ctx) {
		return nil, errTooManyWaiting
	}
	if len(response.Payments) == 0 && input.WaitMillis > 0 && s.sales.areWaitsDisabled.Load() {
		return nil, errNotReady
	}
	return &bodyOutput[payment.SaleResponse]{response}, nil
}

// addSoughtPayment makes the payment with the ID idText the only result, if it is of the sale. Its read shares the rate of the spend proofs.
func (q *saleQuery) addSoughtPayment(ctx context.Context, idText string) *problem {
	if idText == "" {
		return nil
	}
	id, err := payment.ParseID(idText)
	if err != nil {
		return newProblem(http.StatusBadRequest, codeMalformed, "payment_id: %v", err)
	}
	if _, isApplied := q.server.config.Backend.FindPayment(id); !isApplied {
		return nil
	}
	release, isAcquired := q.server.spendProofs.acquireRead(ctx)
	if !isAcquired {
		return errOverloaded
	}
	defer release()
	if fields, isKnown := q.server.config.Backend.ReadPayment(id); isKnown && fields.Payee == q.sale.payee && fields.Reference == q.sale.reference {
		q.limit = 1
		q.addMatches(nil, []payment.Payment{fields})
	}
	return nil
}

// awaitPayments returns once a payment is final and no final one still awaits its attestations, or at the deadline.
func (q *saleQuery) awaitPayments(ctx context.Context, wait, anyAmountWait *saleWait) {
	httplimit.BeginWait(ctx)
	defer httplimit.EndWait(ctx)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for len(q.candidates) < maxCandidateCount {
		matches, anyAmountMatches := q.server.sales.getMatches(wait), q.server.sales.getMatches(anyAmountWait)
		q.addMatches(matches.live, matches.final)
		q.addMatches(nil, anyAmountMatches.final)
		end := q.deadline
		if slices.ContainsFunc(q.candidates, func(candidate *saleCandidate) bool { return candidate.Epoch != 0 && candidate.isObserving }) {
			end = end.Add(attestationTimeout)
		} else if q.server.sales.areWaitsDisabled.Load() || slices.ContainsFunc(q.candidates, func(candidate *saleCandidate) bool { return candidate.Epoch != 0 }) {
			return
		}
		timer.Reset(time.Until(end))
		select {
		case <-matches.changed:
		case <-anyAmountMatches.changed:
		case reply := <-q.replies:
			q.handleReply(&reply)
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (q *saleQuery) addMatches(live, final []payment.Payment) {
	for index := len(final) - 1; index >= 0 && q.finalCount < q.limit; index-- {
		candidate := q.findCandidate(&final[index])
		if candidate == nil || candidate.isLookedUp || candidate.Attestations != nil {
			continue
		}
		// The record rules out a collision of hashes, and a payment whose attestations no validator could give any more.
		candidate.isLookedUp = true
		if record, _ := q.server.findRecord(candidate.PaymentID); record.Status == payment.StatusFinal && record.Epoch >= q.minEpoch {
			q.finalCount++
			candidate.Epoch, candidate.Sequence = record.Epoch, final[index].Sequence
			q.observeCandidate(candidate)
		} else if record.Status != payment.StatusFinal {
			q.hasForgottenMatch = true
		}
	}
	for index := range live {
		if count := len(q.candidates); q.liveCount < maxLiveMatches && q.findCandidate(&live[index]) != nil && len(q.candidates) > count {
			q.liveCount++
			q.observeCandidate(q.candidates[count])
		}
	}
}

// findCandidate adds the candidate of a new payment. It returns nil for a payment that the client knows.
func (q *saleQuery) findCandidate(fields *payment.Payment) *saleCandidate {
	id := fields.ComputeID(q.server.config.NetworkID)
	if index := slices.IndexFunc(q.candidates, func(candidate *saleCandidate) bool { return candidate.PaymentID == id }); index >= 0 {
		return q.candidates[index]
	}
	if slices.Contains(q.known, id) {
		return nil
	}
	candidate := &saleCandidate{fields: lane.NewPayment(q.server.config.NetworkID, &payment.Signed{Payment: *fields}), knownFinalTime: q.server.outcomes.findFinalTime(id)}
	candidate.SalePayment = payment.SalePayment{
		Payer: fields.Payer, Sequence: fields.Sequence, ExpiresAt: payment.FormatTime(fields.ExpiresAt), PaymentID: id,
		Amount: fields.Amount, RangedFields: fields.GetRangedFields(),
	}
	q.candidates = append(q.candidates, candidate)
	return candidate
}

func (q *saleQuery) observeCandidate(candidate *saleCandidate) {
	if candidate.isObserving || len(q.attestors) == 0 {
		return
	}
	if q.replies == nil {
		q.replies = make(chan gateway.Reply, maxLiveMatches+maxFinalMatches)
	}
	candidate.isObserving = true
	q.server.startObservation(&candidate.fields, q)
}

func (q *saleQuery) handleReply(reply *gateway.Reply) {
	candidate := q.candidates[slices.IndexFunc(q.candidates, func(candidate *saleCandidate) bool { return candidate.PaymentID == reply.Outcome.ID })]
	if candidate.isObserving = false; reply.Outcome.Status == payment.StatusFinal && reply.Outcome.Epoch >= q.minEpoch {
		candidate.Epoch, candidate.Attestations = reply.Outcome.Epoch, reply.GetProof().Encode()
	}
}
