package client

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

const fakeEpochDuration = 2 * time.Second

// fakeSnapshots holds certified snapshots. The first read gets number fakeEpoch, which then rises every fakeEpochDuration.
type fakeSnapshots struct {
	mutex     sync.Mutex
	startTime time.Time
	byNumber  map[uint64]*fakeSnapshot
}

// fakeSnapshot gives payerKey and shop the same account.
type fakeSnapshot struct {
	account     payment.Account
	state       *ledger.State
	header      ledger.Header
	certificate []byte
}

func (f *fakeNetwork) buildSnapshot(number uint64, account payment.Account, signerCount int) *fakeSnapshot {
	keys := []payment.Address{payerKey.GetAddress(), shop}
	state := ledger.NewState(f.genesis, requireValue(ledger.NewGenesisAccounts(keys, []uint64{account.Balance, account.Balance})))
	var voids []*lane.Payment
	for _, key := range keys {
		for sequence := range account.NextSequence {
			voids = append(voids, new(lane.NewPayment(f.GetID(), &payment.Signed{Payment: payment.Payment{Payer: key, Sequence: sequence, Payee: key}})))
		}
	}
	state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(time.Now().UnixMilli()), Eligible: voids}))
	snapshot := &fakeSnapshot{account: account, state: state, header: *state.GetHeader()}
	snapshot.header.Number, snapshot.header.PreviousTimeMillis = number, snapshot.header.TimeMillis
	snapshot.certificate = f.buildCertificate(&snapshot.header, signerCount)
	return snapshot
}

// getSnapshot returns the snapshot with the number in name, or else the latest. Its first read fixes its account and time.
func (f *fakeNetwork) getSnapshot(name string) *fakeSnapshot {
	s := &f.snapshots
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byNumber == nil {
		s.startTime, s.byNumber = time.Now(), map[uint64]*fakeSnapshot{}
	}
	number, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		number = fakeEpoch + uint64(time.Since(s.startTime)/fakeEpochDuration)
	}
	if s.byNumber[number] == nil {
		s.byNumber[number] = f.buildSnapshot(number, f.getAccount(), f.quorum)
	}
	return s.byNumber[number]
}

func (f *fakeNetwork) serveProof(writer http.ResponseWriter, request *http.Request) {
	snapshot := f.getSnapshot(strings.Split(request.URL.Path, "/")[3])
	if minNumber, _ := strconv.ParseUint(request.URL.Query().Get("min_checkpoint"), 10, 64); snapshot.header.Number < minNumber {
		writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "checkpoint_not_found"})
	} else if snapshot.account != f.getAccount() {
		snapshot.serveProofs(snapshot.header.Number+3)(writer, request)
	} else {
		snapshot.serveProofs(0)(writer, request)
	}
}

// serveProofs returns a gateway that answers every request for a proof from s.
func (s *fakeSnapshot) serveProofs(pendingCheckpoint uint64) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		address, err := payment.ParseAddress(strings.Split(request.URL.Path, "/")[3])
		if err != nil {
			writeJSON(writer, http.StatusOK, payment.CheckpointProof{Number: s.header.Number, Header: s.header.Encode(), Certificate: s.certificate})
			return
		}
		_, proof := s.state.ProveAccount(&address, s.state.GetHeader().Number)
		writeJSON(writer, http.StatusOK, payment.AccountProof{Checkpoint: s.header.Number, Header: s.header.Encode(), Proof: proof, PendingCheckpoint: pendingCheckpoint})
	}
}

// buildAccountVectors proves an opening account and a created one.
func buildAccountVectors(f *fakeNetwork) (vectors []object) {
	state := ledger.NewState(f.genesis, ledger.NewTestWalletAccounts(100))
	transfer := payment.Payment{Payer: state.GetKey(93), Payee: payment.NewKey([32]byte{9}).GetAddress(), Amount: 350}
	state.Commit(state.Prepare(ledger.Input{TimeMillis: 1893456000000, Eligible: []*lane.Payment{new(lane.NewPayment(f.GetID(), &payment.Signed{Payment: transfer}))}}))
	for _, address := range []payment.Address{transfer.Payer, transfer.Payee} {
		header, proof := state.ProveAccount(&address, 1)
		vectors = append(vectors, object{
			"address": address, "account": payment.Account(ledger.GetProvenAccount(proof)), "certificate": f.buildCertificate(header, f.quorum),
			"response": payment.AccountProof{Checkpoint: header.Number, Header: header.Encode(), Proof: proof},
		})
	}
	return vectors
}
