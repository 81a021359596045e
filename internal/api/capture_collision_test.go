package api

import (
	"cmp"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

func TestCaptureOfAnotherVoucherIsNoDuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, owner, operator := newFixture(nil), payment.NewKey([32]byte{1}), payment.NewKey([32]byte{2})
		voucher := &payment.Voucher{Reserve: payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}, Amount: 200, ExpiresAt: 2_000_000_000}
		owner.SignVoucher(testNetwork, voucher)
		body := new(operator.SignCapture(testNetwork, voucher, 200, 10)).AppendJSON(nil)
		for path, expectedStatus := range map[string]int{submitPath: http.StatusUnprocessableEntity, batchPath: http.StatusOK} {
			result := f.startRequest("POST", path, body)
			f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusDuplicate, Epoch: 1}})
			answer := decodeBody[struct {
				Code    string
				Problem payment.Problem
			}](t, <-result, expectedStatus)
			require.Equal(t, payment.CodeCaptureCollision, cmp.Or(answer.Code, answer.Problem.Code))
		}
	})
}
