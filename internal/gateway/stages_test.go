package gateway

import (
	"testing"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func TestStagesDivideTheLatencyOfAForwardedPayment(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend, testAttestors...)
	f.runFor(validatortest.TickInterval)
	f.AddEntry(0, spend, snow.Voted)
	f.runFor(3 * validatortest.TickInterval)
	f.DecidePayment(1, spend)
	f.runFor(2 * validatortest.TickInterval)
	for _, attestor := range testAttestors {
		f.sendAttestation(attestor, attestor, payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch})
	}
	expected := Stages{Entry: 2 * validatortest.TickInterval, Outcome: 3 * validatortest.TickInterval, Attestations: validatortest.TickInterval}
	if stages := f.takeOnlyReply().Stages; stages == nil || *stages != expected {
		t.Fatalf("the stages are %+v, expected %+v", stages, expected)
	}
	f.submitPayment(spend)
	if stages := f.takeOnlyReply().Stages; stages != nil {
		t.Errorf("a second submission has the stages %+v, expected none", stages)
	}
}

func TestPaymentThatAnotherGatewayForwardedHasNoStages(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.AddEntry(0, spend, snow.Voted)
	f.submitPayment(spend)
	f.DecidePayment(1, spend)
	f.runFor(validatortest.TickInterval)
	if reply := f.takeOnlyReply(); reply.Outcome.Status != payment.StatusFinal || reply.Stages != nil {
		t.Fatalf("the reply is %+v, expected a final payment without stages", reply)
	}
}
