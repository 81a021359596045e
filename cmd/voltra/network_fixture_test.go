package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// maxRejectionTime is how long a test tolerates status 429 or 503, so that a longer outage fails it.
const maxRejectionTime = 10 * time.Second

// networkFixture sends plain HTTP requests to a devnet, as a client without the SDK does.
type networkFixture struct {
	*devnet.Devnet
	t    *testing.T
	urls []string
	// retryTimeout is maxRejectionTime, except with short epochs, for which a busy machine causes far more of status 503.
	retryTimeout time.Duration
}

// paymentAnswer is the body of a response about a payment: an outcome, or the code of a problem.
type paymentAnswer struct {
	httpStatus int
	Status     any    `json:"status"` // a number in a problem
	Reason     string `json:"reason"`
	Epoch      uint64 `json:"epoch"`
	Code       string `json:"code"`
}

func (a paymentAnswer) isFinal() bool { return a.httpStatus == http.StatusOK && a.Status == "final" }

func startNetworkFixture(t *testing.T, options devnet.Options) *networkFixture {
	network := startDevnet(t, options)
	return &networkFixture{Devnet: network, t: t, urls: network.GetAPIURLs(), retryTimeout: maxRejectionTime}
}

func deriveWalletKey(index int) *payment.Key {
	return payment.NewKey(genesis.DeriveTestWalletSeed(uint64(index)))
}

func newTestPayment(sequence uint64, payeeIndex int, amount uint64) payment.Payment {
	return payment.Payment{
		Sequence: sequence, Payee: deriveWalletKey(payeeIndex).GetAddress(), Amount: amount,
		ExpiresAt: uint64(time.Now().Add(10 * time.Minute).Unix()),
	}
}

func (f *networkFixture) signPayment(payerIndex int, fields payment.Payment) (body []byte, id payment.ID) {
	signed, id := deriveWalletKey(payerIndex).Sign(f.Genesis.NetworkID, fields)
	return signed.AppendJSON(nil), id
}

// sendRequest decodes the response into result and returns its status, or 0 if there is none.
func sendRequest(method, url string, body []byte, result any) int {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return 0
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	if json.NewDecoder(response.Body).Decode(result) != nil {
		return 0
	}
	return response.StatusCode
}

// sendWithRetries repeats sendRequest after status 429 or 503, as a client must. A busy machine causes both: a validator that
// gets no CPU is briefly not ready (R13), and a saturated gateway rejects submissions of a connection on which others have failed.
func sendWithRetries(timeout time.Duration, method, url string, body []byte, result any) int {
	for deadline := time.Now().Add(timeout); ; time.Sleep(20 * time.Millisecond) {
		var response json.RawMessage
		status := sendRequest(method, url, body, &response)
		if (status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable) && time.Now().Before(deadline) {
			continue
		}
		if json.Unmarshal(response, result) != nil {
			return 0
		}
		return status
	}
}

func (f *networkFixture) postPayment(validator int, body []byte, waitMillis int) (answer paymentAnswer) {
	answer.httpStatus = sendWithRetries(f.retryTimeout, "POST", fmt.Sprintf("%s/v1/payments?wait_ms=%d", f.urls[validator], waitMillis), body, &answer)
	return answer
}

func (f *networkFixture) getPayment(validator int, id payment.ID, waitMillis int) (answer paymentAnswer) {
	answer.httpStatus = sendWithRetries(f.retryTimeout, "GET", fmt.Sprintf("%s/v1/payments/%s?wait_ms=%d", f.urls[validator], id, waitMillis), nil, &answer)
	return answer
}

// finalizePayment makes a payment through one validator.
func (f *networkFixture) finalizePayment(validator, payerIndex int, fields payment.Payment) (body []byte, id payment.ID, epoch uint64) {
	f.t.Helper()
	body, id = f.signPayment(payerIndex, fields)
	answer := f.postPayment(validator, body, 30000)
	if !answer.isFinal() {
		f.t.Fatalf("validator %d answered %+v, expected final", validator, answer)
	}
	return body, id, answer.Epoch
}

func (f *networkFixture) expectAccount(validator, walletIndex int, balance, nextSequence uint64) {
	f.t.Helper()
	var account api.Account
	status := sendWithRetries(f.retryTimeout, "GET", fmt.Sprintf("%s/v1/accounts/%s", f.urls[validator], deriveWalletKey(walletIndex).GetAddress()), nil, &account)
	if status != http.StatusOK || account.Balance != balance || account.NextSequence != nextSequence {
		f.t.Errorf("validator %d answered %d %+v for wallet %d, expected balance %d and next sequence %d",
			validator, status, account, walletIndex, balance, nextSequence)
	}
}

func (f *networkFixture) getStatus(validator int) *api.Status {
	f.t.Helper()
	status, err := api.FetchStatus(f.t.Context(), http.DefaultClient, f.urls[validator])
	if err != nil {
		f.t.Fatal(err)
	}
	return status
}

// expectSameSnapshot waits until all validators have certified checkpoint number, compares their answers and returns one.
func (f *networkFixture) expectSameSnapshot(number uint64) payment.Checkpoint {
	f.t.Helper()
	checkpoints := make([]payment.Checkpoint, len(f.urls))
	for validator, url := range f.urls {
		waitUntil(f.t, fmt.Sprintf("validator %d has certified checkpoint %d", validator, number), func() bool {
			return sendRequest("GET", fmt.Sprintf("%s/v1/checkpoints/%d", url, number), nil, &checkpoints[validator]) == http.StatusOK
		})
		if checkpoint := checkpoints[validator]; checkpoint != checkpoints[0] || checkpoint.TotalSupply != f.Genesis.Accounts.TotalSupply {
			f.t.Errorf("validator %d has %+v, and validator 0 has %+v", validator, checkpoint, checkpoints[0])
		}
	}
	return checkpoints[0]
}

func (f *networkFixture) restartValidators(indexes ...int) {
	f.t.Helper()
	if err := f.StartValidators(indexes...); err != nil {
		f.t.Fatal(err)
	}
	if err := f.WaitUntilVoting(newTestContext(f.t)); err != nil {
		f.t.Fatal(err)
	}
}
