package load

import (
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"sync"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	mockLaneCount     = 8
	mockBatchInterval = 80 * time.Millisecond
	// Each answer has the signatures of one of mockAggregatorCount aggregators.
	mockAggregatorCount = 4
)

// mockBatch holds the payments of one lane and one interval.
type mockBatch struct {
	leaves    []protocol.Hash
	tree      merkle.Tree
	groups    [mockAggregatorCount]batchcert.Group
	certified chan struct{}
}

// mockSale is complete once submitted is closed.
type mockSale struct {
	fields    payment.Payment
	batch     *mockBatch
	lane      uint8
	leafIndex int
	submitted chan struct{}
}

// checkoutGateway answers submissions and waits with batch certificates, as the gateways of a large network do.
type checkoutGateway struct {
	*mockGateway
	rule   params.CommitteeRule
	header []byte
	votes  []payment.Signature

	batches [mockLaneCount]*mockBatch // mockGateway.mutex guards them
	sales   sync.Map                  // from a reference in hex to its *mockSale
}

func newCheckoutGateway(g *genesis.Genesis, delay time.Duration) *checkoutGateway {
	header := ledger.Header{NetworkID: g.NetworkID, TimeMillis: uint64(time.Now().UnixMilli())}
	gateway := &checkoutGateway{mockGateway: newMockGateway(g, delay), rule: params.ComputeCommitteeRule(len(g.Validators)), header: header.Encode()}
	voted := agreement.Certificate{Epoch: 1, PreviousRoot: header.ComputeRoot()}
	for _, signer := range gateway.keyrings {
		gateway.votes = append(gateway.votes, signer.Sign(voted.ComputeDigest(g.NetworkID, agreement.PhaseCommit)))
	}
	return gateway
}

func (c *checkoutGateway) getSale(reference string) *mockSale {
	stored, _ := c.sales.LoadOrStore(reference, &mockSale{submitted: make(chan struct{})})
	return stored.(*mockSale)
}

func (c *checkoutGateway) addPayment(fields *payment.Payment) *mockSale {
	sale, lane := c.getSale(fields.Reference.String()), fields.Payer[0]%mockLaneCount
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sale.batch != nil {
		return sale
	}
	if c.batches[lane] == nil {
		c.batches[lane] = &mockBatch{certified: make(chan struct{})}
		time.AfterFunc(mockBatchInterval, func() { c.certifyBatch(lane) })
	}
	sale.fields, sale.batch, sale.lane, sale.leafIndex = *fields, c.batches[lane], lane, len(c.batches[lane].leaves)
	sale.batch.leaves = append(sale.batch.leaves, batchcert.HashLeaf(fields.ComputeID(c.networkID)))
	close(sale.submitted)
	return sale
}

func (c *checkoutGateway) certifyBatch(lane uint8) {
	certifiedTime := time.Now().Add(c.delay)
	c.mutex.Lock()
	batch := c.batches[lane]
	c.batches[lane] = nil
	c.mutex.Unlock()
	batch.tree = merkle.Build(batch.leaves)
	subject := batchcert.Subject{Epoch: mockEpoch, LeafCount: uint16(len(batch.leaves)), Root: batch.tree.GetRoot()}
	var signatures []batchcert.Signature
	for position, member := range batchcert.DrawCommittee(c.networkID, c.rule, protocol.Hash{}, lane) {
		signatures = append(signatures, batchcert.Signature{Position: uint8(position), Value: c.keyrings[member].Sign(subject.ComputeDigest(c.networkID, nil))})
	}
	for index := range batch.groups {
		for _, position := range rand.Perm(len(signatures))[:c.rule.Threshold] {
			batch.groups[index].Signatures = append(batch.groups[index].Signatures, signatures[position])
		}
	}
	time.Sleep(time.Until(certifiedTime))
	close(batch.certified)
}

// awaitProof returns false if request ends first. The proof is empty for a request without attestors.
func (c *checkoutGateway) awaitProof(request *http.Request, sale *mockSale) (proof []byte, isFinal bool) {
	select {
	case <-sale.submitted:
		<-sale.batch.certified
	case <-request.Context().Done():
		return nil, false
	}
	attestors, _ := payment.DecodeAttestors(request.URL.Query().Get("attestors"), len(c.keyrings))
	if len(attestors) == 0 {
		return nil, true
	}
	certificate := batchcert.Certificate{
		Lane: sale.lane, LeafCount: uint16(len(sale.batch.leaves)), LeafIndex: uint16(sale.leafIndex), Path: sale.batch.tree.GetPath(sale.leafIndex),
		Header: c.header, Groups: []batchcert.Group{sale.batch.groups[rand.IntN(mockAggregatorCount)]},
	}
	for _, attestor := range attestors[:c.requiredCount] {
		certificate.Votes = append(certificate.Votes, batchcert.Vote{Validator: attestor, Signature: c.votes[attestor]})
	}
	return certificate.Encode(), true
}

func (c *checkoutGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var signed payment.Signed
	if request.URL.Path == "/v1/status" {
		writeJSON(writer, payment.ValidatorStatus{NetworkID: c.networkID})
	} else if request.Method == http.MethodGet {
		sale := c.getSale(path.Base(request.URL.Path))
		if proof, isFinal := c.awaitProof(request, sale); isFinal {
			writeJSON(writer, payment.SaleResponse{IndexedEpochs: payment.EpochRange{First: 1, Last: 1}, Payments: []payment.SalePayment{{
				Payer: sale.fields.Payer, Sequence: sale.fields.Sequence, Amount: sale.fields.Amount, ExpiresAt: payment.FormatTime(sale.fields.ExpiresAt),
				PaymentID: sale.fields.ComputeID(c.networkID), Epoch: mockEpoch, Attestations: proof, AgeMillis: 1, RangedFields: sale.fields.GetRangedFields(),
			}}})
		}
	} else if body, _ := io.ReadAll(request.Body); signed.UnmarshalJSON(body) != nil {
		http.Error(writer, "malformed", http.StatusBadRequest)
	} else if proof, isFinal := c.awaitProof(request, c.addPayment(&signed.Payment)); isFinal {
		writeJSON(writer, payment.Response{PaymentID: signed.ComputeID(c.networkID), Status: payment.StatusFinal, Epoch: mockEpoch, Attestations: proof})
	}
}
