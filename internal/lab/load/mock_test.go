package load

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/payment"
)

const (
	mockValidatorCount = 20
	mockWalletCount    = 200_000
	mockEpoch          = 3
	mockTick           = 50 * time.Millisecond
)

func getMockSeed(index int) [32]byte { return [32]byte{byte(index), byte(index >> 8)} }

func newMockGenesis(t testing.TB, validatorCount int) (*genesis.Genesis, *client.Network) {
	var options genesis.Options
	for index := range validatorCount {
		options.Validators = append(options.Validators, node.NewDescriptor(fmt.Sprint("mock-", index), fmt.Sprint("127.0.0.1:", 1+index), getMockSeed(index)))
	}
	g, err := genesis.NewWithTestWallets(options, mockWalletCount)
	if err != nil {
		t.Fatal(err)
	}
	network, err := client.ParseNetwork(g.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return g, network
}

// mockRound holds the payments of one tick, which every validator attests under one root.
type mockRound struct {
	leaves     [][32]byte
	tree       merkle.Tree
	signatures []payment.Signature
	signed     chan struct{}
}

// mockGateway reports every payment as final, with valid attestations, after a delay.
type mockGateway struct {
	networkID payment.NetworkID
	keyrings  []*keyring.Keyring
	delay     time.Duration
	// requiredCount is the number of attestations that the first threshold needs.
	requiredCount int

	mutex sync.Mutex
	round *mockRound
}

func newMockGateway(g *genesis.Genesis, delay time.Duration) *mockGateway {
	gateway := &mockGateway{networkID: g.NetworkID, delay: delay, requiredCount: g.SelectThresholds()[0].RequiredCount}
	for index := range g.Validators {
		gateway.keyrings = append(gateway.keyrings, keyring.New(getMockSeed(index), nil))
	}
	return gateway
}

func (m *mockGateway) joinRound(id payment.ID) (*mockRound, int) {
	leaf := payment.HashOutcome(id, payment.StatusFinal, mockEpoch)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.round == nil {
		m.round = &mockRound{signed: make(chan struct{})}
		time.AfterFunc(mockTick, m.signRound)
	}
	m.round.leaves = append(m.round.leaves, leaf)
	return m.round, len(m.round.leaves) - 1
}

func (m *mockGateway) signRound() {
	m.mutex.Lock()
	round := m.round
	m.round = nil
	m.mutex.Unlock()
	round.tree = merkle.Build(round.leaves)
	for _, signer := range m.keyrings {
		round.signatures = append(round.signatures, signer.Sign(payment.ComputeAttestationDigest(m.networkID, round.tree.GetRoot())))
	}
	time.Sleep(m.delay)
	close(round.signed)
}

func (m *mockGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var signed payment.Signed
	body, _ := io.ReadAll(request.Body)
	attestors, err := payment.DecodeAttestors(request.URL.Query().Get("attestors"), len(m.keyrings))
	if err != nil || signed.UnmarshalJSON(body) != nil {
		http.Error(writer, "malformed", http.StatusBadRequest)
		return
	}
	id := signed.ComputeID(m.networkID)
	round, index := m.joinRound(id)
	<-round.signed
	var attestations []payment.Attestation
	for _, validator := range attestors[:m.requiredCount] {
		attestations = append(attestations, payment.Attestation{
			Validator: validator, Epoch: mockEpoch, LeafIndex: uint16(index), LeafCount: uint16(len(round.leaves)),
			Path: round.tree.GetPath(index), Signature: round.signatures[validator],
		})
	}
	writeJSON(writer, payment.Response{PaymentID: id, Status: payment.StatusFinal, Epoch: mockEpoch, Attestations: payment.EncodeAttestations(attestations)})
}

func writeJSON(writer http.ResponseWriter, value any) { _ = json.NewEncoder(writer).Encode(value) }

func startServer(t testing.TB, handler http.Handler) string {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 16384}
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}
