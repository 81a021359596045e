package api

import (
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

// signVoid returns the void of a payment by the key of seed, which is 1 for its payer and 2 for its payee.
func signVoid(t *testing.T, seed byte) (payment.Void, payment.ID) {
	body, id := signPayment(0)
	var target payment.Signed
	require.NoError(t, target.UnmarshalJSON(body))
	void, err := payment.NewKey([32]byte{seed}).SignVoid(testNetwork, &target)
	require.NoError(t, err)
	return void, id
}

func encodeVoid(t *testing.T, void payment.Void) []byte {
	body, err := json.Marshal(void)
	require.NoError(t, err)
	return body
}

// A follow-up without the void would submit the cancelled payment.
func TestFollowUpOfAVoidDoesNotSubmitItsTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		void, id := signVoid(t, 1)
		result := f.startRequest("POST", voidPath, encodeVoid(t, void))
		require.Equal(t, &void, f.answerSubmission(gateway.Reply{}).Void)
		require.Equal(t, id, decodeBody[payment.Response](t, <-result, http.StatusAccepted).PaymentID)
		require.True(t, f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusRefused}}).IsFollowUp)
		require.Equal(t, payment.StatusRefused, decodeBody[payment.Response](t, f.sendRequest("GET", "/v1/payments/"+id.String(), nil), http.StatusOK).Status)
	})
}

func TestFollowUpsEndWithTheTrackingOfTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		void, _ := signVoid(t, 1)
		f.startRequest("POST", voidPath, encodeVoid(t, void))
		f.answerSubmission(gateway.Reply{})
		f.answerSubmission(gateway.Reply{IsAbandoned: true})
		require.Empty(t, f.submissions)
	})
}

func TestVoidNeedsEachOfItsSignatures(t *testing.T) {
	f := newFixture(nil)
	byPayee, _ := signVoid(t, 2)
	forgedProof, forgedTarget := byPayee, byPayee
	forgedProof.Proof[0] ^= 1
	forgedTarget.SignatureProof[0] ^= 1
	unsigned := payment.Void{Target: byPayee.Target, Authority: payment.AuthorityPayee, Proof: byPayee.Proof}
	for _, void := range []payment.Void{forgedProof, forgedTarget, unsigned, payment.NewUnpayableVoid(&forgedTarget.Target)} {
		expectProblem(t, f.sendRequest("POST", voidPath, encodeVoid(t, void)), http.StatusBadRequest, "invalid_signature")
	}
	expectProblem(t, f.sendRequest("POST", voidPath, byPayee.Target.AppendJSON(nil)), http.StatusBadRequest, "malformed_payment")
	require.Empty(t, f.submissions)
	require.Zero(t, f.PaymentQuota.Waiting.GetTotal())
}

func TestGatewayConcealsTheCredentialsThatAClientSends(t *testing.T) {
	payee := payment.NewKey([32]byte{2})
	for _, secret := range []payment.Secret{{3}, payment.NewSecret()} {
		target, _ := payment.NewKey([32]byte{1}).Sign(testNetwork, payment.Payment{Payee: payee.GetAddress(), Amount: 5, Reference: payment.DeriveReference(secret)})
		byPayee, err := payee.SignVoid(testNetwork, &target)
		require.NoError(t, err)
		bySecret, err := secret.SignVoid(testNetwork, &target)
		require.NoError(t, err)
		for posted, expected := range map[payment.Void]payment.Void{
			{Target: target, Authority: payment.AuthorityPayee, Proof: byPayee.Proof}: byPayee,
			{Target: target, Authority: bySecret.Authority, Proof: bySecret.Proof}:    bySecret,
			bySecret: bySecret,
		} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(nil)
				f.startRequest("POST", voidPath, encodeVoid(t, posted))
				submission := f.answerSubmission(gateway.Reply{IsAbandoned: true})
				require.Equal(t, &expected, submission.Void)
				require.Zero(t, submission.Payment.Signature)
			})
		}
	}
}
