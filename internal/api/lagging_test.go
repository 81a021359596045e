package api

import (
	"net/http"
	"strings"
	"testing"

	"voltra.dev/voltra/payment"
)

// laggingBackend is ready, but cannot confirm that its checkpoint is current.
type laggingBackend struct{ *fixture }

func (b laggingBackend) QueryAccount(query AccountQuery) bool {
	if !query.IsForCheckpoint {
		return b.fixture.QueryAccount(query)
	}
	query.Result <- nil
	return true
}

func TestLaggingGatewayServesNoCheckpointAsTheLatest(t *testing.T) {
	f, address := newFixture(nil), payment.NewKey([32]byte{1}).GetAddress()
	f.certifyAccount(t, address)
	f.config.Backend = laggingBackend{f}
	for _, target := range []string{"/v1/checkpoints/latest", "/v1/checkpoints/latest/proof", "/v1/accounts/" + address.String() + "/proof"} {
		expectProblem(t, f.sendRequest("GET", target, nil), http.StatusServiceUnavailable, "not_ready")
	}
	decodeBody[payment.CheckpointProof](t, f.sendRequest("GET", "/v1/checkpoints/1/proof", nil), http.StatusOK)
}

func TestUnknownAttestorIsMalformedOnlyAtACurrentGateway(t *testing.T) {
	body, _ := signPayment(0)
	salePath := "/v1/sales/" + payment.NewKey([32]byte{2}).GetAddress().String() + "/" + strings.Repeat("01", 16) + "?amount=1&"
	current, lagging, unready := newFixture(nil), newFixture(nil), newFixture(nil)
	lagging.config.Backend = laggingBackend{lagging}
	unready.isReady.Store(false)
	for path, method := range map[string]string{submitPath + "?": "POST", batchPath + "?": "POST", salePath: "GET"} {
		for _, attestors := range [][]uint16{{5}, {0, 1, 2, 3, 4, 5}} {
			target := path + "attestors=" + payment.EncodeAttestors(attestors)
			expectProblem(t, current.sendRequest(method, target, body), http.StatusBadRequest, codeMalformed)
			for _, f := range []*fixture{lagging, unready} {
				expectProblem(t, f.sendRequest(method, target, body), http.StatusServiceUnavailable, "not_ready")
				expectProblem(t, f.sendRequest(method, path+"attestors=!", body), http.StatusBadRequest, codeMalformed)
			}
		}
	}
}
