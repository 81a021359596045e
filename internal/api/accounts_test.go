package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

func (f *fixture) ProveAccount(address payment.Address, number uint64) (header *ledger.Header, proof []byte, appliedNumber uint64) {
	header, proof = f.state.ProveAccount(&address, number)
	return header, proof, f.state.GetHeader().Number
}

// certifyAccount gives address a balance of 700 in the certified checkpoint 1.
func (f *fixture) certifyAccount(t *testing.T, address payment.Address) {
	opening, err := ledger.NewGenesisAccounts([]payment.Address{address}, []uint64{700})
	require.NoError(t, err)
	f.state = ledger.NewState(&genesis.Genesis{}, opening)
	f.state.Commit(f.state.Prepare(ledger.Input{}))
	f.headers[1] = f.state.GetHeader()
	f.state.Commit(f.state.Prepare(ledger.Input{}))
}

func TestAccountProofNamesTheCheckpointOfLaterPayments(t *testing.T) {
	f, address := newFixture(nil), payment.NewKey([32]byte{1}).GetAddress()
	target := "/v1/accounts/" + address.String() + "/proof"
	expectProblem(t, f.sendRequest("GET", target, nil), http.StatusNotFound, "checkpoint_not_found")
	f.certifyAccount(t, address)

	body := decodeBody[payment.AccountProof](t, f.sendRequest("GET", target+"?min_checkpoint=1", nil), http.StatusOK)
	account, _, err := ledger.VerifyAccountProof(f.headers[1], &address, body.Proof)
	require.NoError(t, err)
	require.Equal(t, ledger.Account{Balance: 700}, account)
	require.Equal(t, account, ledger.GetProvenAccount(body.Proof))
	require.Equal(t, payment.AccountProof{Checkpoint: 1, Header: f.headers[1].Encode(), Proof: body.Proof, PendingCheckpoint: 4}, body)
	expectProblem(t, f.sendRequest("GET", target+"?min_checkpoint=2", nil), http.StatusNotFound, "checkpoint_not_found")
	expectProblem(t, f.sendRequest("GET", target+"?min_checkpoint=-1", nil), http.StatusBadRequest, codeMalformed)

	for suffix, certificate := range map[string][]byte{"1/proof": []byte("certificate"), "latest/proof?header_only=true": nil} {
		proof := decodeBody[payment.CheckpointProof](t, f.sendRequest("GET", "/v1/checkpoints/"+suffix, nil), http.StatusOK)
		require.Equal(t, payment.CheckpointProof{Number: 1, Header: body.Header, Certificate: certificate}, proof)
	}
}
