package api

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const outcomePath = "/v1/outcomes"

// outcomeSubjects holds the values of the parameter subject.
var outcomeSubjects = []any{"payment", "void"}

// serveOutcome answers like a submission, but verifies no signature and forwards nothing.
func (s *Server) serveOutcome(writer http.ResponseWriter, request *http.Request) {
	var input submitInput
	var response payment.Response
	subject := request.URL.Query().Get("subject")
	failure := s.parseSubmission(request, &input)
	if subject != "" && !slices.Contains(outcomeSubjects, any(subject)) {
		failure = newProblem(http.StatusBadRequest, codeMalformed, "subject is %.32q, expected payment or void", subject)
	} else if failure == nil {
		observed := lane.NewPayment(s.config.NetworkID, &payment.Signed{Payment: input.signed.Payment})
		if subject == "void" {
			observed = lane.NewVoidEntry(s.config.NetworkID, &input.signed.Payment)
		}
		response, failure = s.observeOutcome(request.Context(), &observed, &input)
	}
	if failure != nil {
		s.writeProblem(writer, failure)
		return
	}
	writeBody(writer, newPaymentOutput(response).Status, jsonContentType, append(response.AppendJSON(nil), '\n'))
}

// observeOutcome names no rival, because anyone can ask about any coin.
func (s *Server) observeOutcome(ctx context.Context, observed *lane.Payment, input *submitInput) (payment.Response, *problem) {
	if !s.config.Backend.IsReady() {
		return payment.Response{}, errNotReady
	}
	slot := httplimit.AcquireWaitingSlot(ctx, s.PaymentQuota.Waiting)
	if slot == nil {
		return payment.Response{}, errTooManyWaiting
	}
	requestedAt, knownFinalTime := time.Now(), s.outcomes.findFinalTime(observed.ID)
	wait, replies, isCancelled := s.limitAttestedWait(input.waitMillis, len(input.attestors)), make(chan gateway.Reply, 1), new(atomic.Bool)
	defer isCancelled.Store(true)
	requestID := s.observations.addObservation(observation{id: observed.ID, slot: slot, replies: replies})
	if !s.config.Backend.Submit(gateway.Submission{
		RequestID: requestID, Payment: observed, Attestors: input.attestors, CertificateClock: input.certificateClock,
		Deadline: requestedAt.Add(wait), IsCancelled: isCancelled, IsObservation: true,
	}) {
		s.completeObservation(&gateway.Reply{RequestID: requestID})
		return payment.Response{}, errOverloaded
	}
	reply, _ := httplimit.ReceiveValue(ctx, replies, wait+replyTimeout)
	if reply.Outcome.ID = observed.ID; reply.Decline != "" {
		return payment.Response{}, s.chooseDecline(&reply)
	} else if reply.IsForgotten {
		if epoch, isKnown := s.config.Backend.FindPayment(observed.ID); isKnown {
			return s.addPaymentTime(newResponse(newFinalOutcome(observed.ID, epoch))), nil
		}
	}
	return s.buildResponse(&reply, requestedAt, knownFinalTime), nil
}

func describeOutcomeRoute(document *huma.OpenAPI) {
	operation := *document.Paths[submitPath].Post
	operation.OperationID, operation.Path, operation.Summary = "observe-payment", outcomePath, "Get the attested outcome of a payment without submitting it"
	operation.Description = "The signature is ignored, so send zeros: a faulty gateway could submit a real one."
	const subjectText = "With void, the response is about the payment's void entry, which is final if a void has spent a coin"
	operation.Parameters = append(slices.Clone(operation.Parameters), &huma.Param{
		Name: "subject", In: "query", Description: subjectText, Schema: &huma.Schema{Type: huma.TypeString, Enum: outcomeSubjects, Default: outcomeSubjects[0]},
	})
	document.AddOperation(&operation)
}
