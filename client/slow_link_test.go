package client

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

const mockFinalityDelay = 900 * time.Millisecond

// largeNetwork mocks the gateways of 2,000 validators, for one sale at a time. A proof has 61 attestations with paths of 3 hashes, or 14 kB.
type largeNetwork struct {
	*fakeNetwork
	signed                  atomic.Pointer[payment.Signed]
	finalTime               atomic.Pointer[time.Time]
	proofCount, lookupCount atomic.Int64
	// servesCertificates answers with a batch certificate of 19 kB if the request accepts one, as real gateways do.
	servesCertificates bool
}

func runWithLargeNetwork(t *testing.T, test func(*testing.T, *largeNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, &largeNetwork{fakeNetwork: newFakeNetwork(t, 2000)}) })
}

func newSlowLink() *emulatedLink {
	return &emulatedLink{bitsPerSecond: 64_000, roundTrip: 600 * time.Millisecond}
}

func (n *largeNetwork) buildConfig() Config {
	return Config{Network: n.Network, OnContested: func(payment.ID) {}}
}

func (n *largeNetwork) buildProof(id payment.ID, request *http.Request) []byte {
	attestors := requireValue(payment.DecodeAttestors(request.URL.Query().Get("attestors"), n.validatorCount))
	if len(attestors) == 0 {
		return nil
	}
	if n.proofCount.Add(1); n.servesCertificates && request.URL.Query().Has("certificate_clock") {
		return n.buildBatchCertificate(id, attestors)
	}
	tree := merkle.Build([][32]byte{payment.HashOutcome(id, payment.StatusFinal, fakeEpoch), 7: {}})
	var attestations []payment.Attestation
	for _, validator := range attestors[:61] {
		signature := n.keyrings[validator].Sign(payment.ComputeAttestationDigest(n.GetID(), tree.GetRoot()))
		attestations = append(attestations, payment.Attestation{Validator: validator, Epoch: fakeEpoch, LeafCount: 8, Path: tree.GetPath(0), Signature: signature})
	}
	return payment.EncodeAttestations(attestations)
}

// buildBatchCertificate has a batch of 256 payments, and the 84 votes of a checkpoint with a bare quorum.
func (n *largeNetwork) buildBatchCertificate(id payment.ID, attestors []uint16) []byte {
	header, tree := ledger.Header{NetworkID: n.GetID(), TimeMillis: uint64(time.Now().UnixMilli())}, merkle.Build([][32]byte{batchcert.HashLeaf(id), 255: {}})
	certificate := batchcert.Certificate{LeafCount: 256, Path: tree.GetPath(0), Header: header.Encode(), Groups: []batchcert.Group{{}}}
	voted := agreement.Certificate{Epoch: 1, PreviousRoot: header.ComputeRoot()}
	for _, validator := range attestors[len(attestors)-84:] {
		certificate.Votes = append(certificate.Votes, batchcert.Vote{Validator: validator, Signature: n.keyrings[validator].Sign(voted.ComputeDigest(n.GetID(), agreement.PhaseCommit))})
	}
	rule, subject, group := params.ComputeCommitteeRule(n.validatorCount), batchcert.Subject{Epoch: fakeEpoch, LeafCount: 256, Root: tree.GetRoot()}, &certificate.Groups[0]
	for position, member := range batchcert.DrawCommittee(n.GetID(), rule, certificate.Seed, certificate.Lane)[:rule.Threshold] {
		group.Signatures = append(group.Signatures, batchcert.Signature{Position: uint8(position), Value: n.keyrings[member].Sign(subject.ComputeDigest(n.GetID(), nil))})
	}
	return certificate.Encode()
}

func (n *largeNetwork) serveGateway(writer http.ResponseWriter, request *http.Request) {
	signed, isSale := n.signed.Load(), strings.HasPrefix(request.URL.Path, "/v1/sales/")
	id := signed.ComputeID(n.GetID())
	switch {
	case request.URL.Path == "/v1/status":
		n.serveQuery(writer, request)
		return
	case request.Method == http.MethodPost:
		if posted, _ := readPayment(request); posted != *signed {
			return
		}
		n.finalTime.CompareAndSwap(nil, new(time.Now().Add(mockFinalityDelay)))
	case !isSale:
		n.lookupCount.Add(1)
	}
	isFinal := func() bool { finalTime := n.finalTime.Load(); return finalTime != nil && !finalTime.After(time.Now()) }
	wait, _ := time.ParseDuration(request.URL.Query().Get("wait_ms") + "ms")
	for deadline := time.Now().Add(wait); !isFinal() && time.Now().Before(deadline) && request.Context().Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	switch {
	case isSale && isFinal() && !request.URL.Query().Has("known"):
		writeJSON(writer, http.StatusOK, payment.SaleResponse{Payments: []payment.SalePayment{{
			Payer: signed.Payer, Sequence: signed.Sequence, ExpiresAt: payment.FormatTime(signed.ExpiresAt), PaymentID: id, Epoch: fakeEpoch, Attestations: n.buildProof(id, request),
		}}})
	case isSale:
		writeJSON(writer, http.StatusOK, payment.SaleResponse{})
	case isFinal():
		writeJSON(writer, http.StatusOK, payment.Response{PaymentID: id, Status: payment.StatusFinal, Epoch: fakeEpoch, Attestations: n.buildProof(id, request)})
	default:
		writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: id})
	}
}

// measureSale returns the latency of a submission or, if finalityDelay is positive, of a wait from the finality of its payment.
func (n *largeNetwork) measureSale(t *testing.T, c *Client, sequence uint64, finalityDelay time.Duration) time.Duration {
	t.Helper()
	signed, startTime := n.signPayment(sequence, 350), time.Now().Add(finalityDelay)
	n.signed.Store(signed)
	n.finalTime.Store(nil)
	n.proofCount.Store(0)
	n.lookupCount.Store(0)
	var err error
	if finalityDelay > 0 {
		n.finalTime.Store(&startTime)
		_, err = c.WaitForPayments(limitTime(t, 30*time.Second), ExpectRequest(signed.GetRequest()))
	} else {
		_, err = c.Submit(limitTime(t, 30*time.Second), signed, ExpectAnySale())
	}
	latency := time.Since(startTime)
	time.Sleep(5 * time.Second) // Requests can outlive the call.
	t.Logf("sale %d: latency %v, %d proofs, %d lookups", sequence, latency, n.proofCount.Load(), n.lookupCount.Load())
	assert.NoError(t, err)
	return latency
}

func TestSubmissionOnASlowLinkFetchesOneProof(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		link := newSlowLink()
		c := link.connectClient(t, n.buildConfig(), "https", n.serveGateway, n.serveGateway, n.serveGateway)
		for sequence, limit := range []time.Duration{6500 * time.Millisecond, 4 * time.Second, 4 * time.Second, 4 * time.Second} {
			latency := n.measureSale(t, c, uint64(sequence), 0)
			assert.LessOrEqual(t, latency, limit)
			assert.EqualValues(t, 1, n.proofCount.Load())
			assert.LessOrEqual(t, n.lookupCount.Load(), int64(latency/link.roundTrip))
		}
		require.EqualValues(t, 3, link.dialCount.Load())
	})
}

func TestClientOnASlowLinkPrefersAttestationsToBatchCertificates(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		n.servesCertificates = true
		c := newSlowLink().connectClient(t, n.buildConfig(), "https", n.serveGateway, n.serveGateway, n.serveGateway)
		for sequence, limit := range []time.Duration{6500 * time.Millisecond, 4 * time.Second, 4 * time.Second, 4 * time.Second} {
			assert.LessOrEqual(t, n.measureSale(t, c, uint64(sequence), 0), limit)
			assert.EqualValues(t, 1, n.proofCount.Load())
		}
	})
}

func TestWaitOnASlowLinkFetchesOneProof(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		link := newSlowLink()
		c := link.connectClient(t, n.buildConfig(), "https", n.serveGateway, n.serveGateway, n.serveGateway)
		// The second proof starts at the end of a slice, and ends after the timeout of that slice.
		for sequence, finalityDelay := range []time.Duration{4 * time.Second, 3200 * time.Millisecond, time.Second} {
			assert.LessOrEqual(t, n.measureSale(t, c, uint64(sequence), finalityDelay), 4*time.Second-mockFinalityDelay)
			assert.EqualValues(t, 1, n.proofCount.Load())
		}
		require.EqualValues(t, 3, link.dialCount.Load())
	})
}

// KB590
func TestReceiptOnASlowLinkIsFetchedOnce(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		var receiptCount atomic.Int64
		proof := n.buildReceipt(payment.ID{1}, n.quorum)
		serveReceipt := routeRequests("/v1/status", n.serveQuery, func(writer http.ResponseWriter, _ *http.Request) {
			receiptCount.Add(1)
			writeJSON(writer, http.StatusOK, proof)
		})
		c, startTime := newSlowLink().connectClient(t, n.buildConfig(), "https", serveReceipt, serveReceipt, serveReceipt), time.Now()
		_, err := c.FetchReceipt(limitTime(t, 20*time.Second), proof.PaymentID)
		t.Log("latency", time.Since(startTime))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, receiptCount.Load(), "count of receipts")
	})
}

// KB590. Each gateway names another checkpoint.
func TestLastEpochOnASlowLinkNeedsOneCertificate(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		var certificateCount atomic.Int64
		var gateways []http.HandlerFunc
		for offset := range uint64(3) {
			snapshot := n.buildSnapshot(fakeEpoch+offset, payment.Account{}, n.quorum)
			gateways = append(gateways, routeRequests("/latest/", (&fakeSnapshot{header: snapshot.header}).serveProofs(0), func(writer http.ResponseWriter, request *http.Request) {
				certificateCount.Add(1)
				snapshot.serveProofs(0)(writer, request)
			}))
		}
		c, startTime := newSlowLink().connectClient(t, n.buildConfig(), "https", gateways...), time.Now()
		_, err := c.ComputeLastEpoch(limitTime(t, 20*time.Second), time.Minute)
		t.Log("latency", time.Since(startTime))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, certificateCount.Load())
	})
}

func TestLastEpochOnASlowLinkFitsTheDefaultTimeout(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB590", "deadline exceeded") {
		return
	}
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		snapshot := n.buildSnapshot(fakeEpoch, payment.Account{}, n.quorum)
		c := newSlowLink().connectClient(t, n.buildConfig(), "https", routeRequests("/latest/", (&fakeSnapshot{header: snapshot.header}).serveProofs(0), snapshot.serveProofs(0)))
		_, err := c.ComputeLastEpoch(t.Context(), time.Minute)
		require.NoError(t, err)
	})
}

func TestReceiptOnASlowLinkFitsTheDefaultTimeout(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB590", "deadline exceeded") {
		return
	}
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		proof := n.buildReceipt(payment.ID{1}, n.quorum)
		c := newSlowLink().connectClient(t, n.buildConfig(), "https", routeRequests("/v1/status", n.serveQuery, func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, proof)
		}))
		_, err := c.FetchReceipt(t.Context(), proof.PaymentID)
		require.NoError(t, err)
	})
}

func TestSilentGatewayOnASlowLinkLosesTheProofLease(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		for _, finalityDelay := range []time.Duration{0, 4 * time.Second} {
			c := newSlowLink().connectClient(t, n.buildConfig(), "https", serveNothing, n.serveGateway, n.serveGateway)
			assert.Less(t, finalityDelay+n.measureSale(t, c, 0, finalityDelay), DefaultTimeout)
			assert.EqualValues(t, 1, n.proofCount.Load())
			assert.LessOrEqual(t, n.measureSale(t, c, 1, finalityDelay), 4*time.Second)
		}
	})
}

func TestVoidDoesNotWaitForTheProofLeaseOfItsDecline(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		link := newSlowLink()
		c := link.connectClient(t, n.buildConfig(), "https", routeRequests("/v1/payments", serveDecline, n.serveGateway))
		n.measureSale(t, c, 0, 0)
		require.LessOrEqual(t, n.measureSale(t, c, 1, 0), 4*time.Second+link.roundTrip)
	})
}

func TestSilentGatewayOnAFastLinkDelaysNoFirstPayment(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		link := &emulatedLink{bitsPerSecond: 100_000_000, roundTrip: 60 * time.Millisecond}
		c := link.connectClient(t, n.buildConfig(), "https", serveNothing, n.serveGateway, n.serveGateway)
		require.Less(t, n.measureSale(t, c, 0, 0), mockFinalityDelay+3*link.roundTrip+20*time.Millisecond)
	})
}

func TestClientDetectsASlowLinkWithAShortRoundTrip(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		link := &emulatedLink{bitsPerSecond: 64_000, roundTrip: 60 * time.Millisecond}
		c := link.connectClient(t, n.buildConfig(), "https", n.serveGateway, n.serveGateway, n.serveGateway)
		for sequence, limit := range []time.Duration{DefaultTimeout, 4 * time.Second, 4 * time.Second} {
			assert.LessOrEqual(t, n.measureSale(t, c, uint64(sequence), 0), limit)
		}
		require.EqualValues(t, 1, n.proofCount.Load())
	})
}

func TestWaitReusesNoIdleConnectionAfterNATRebinding(t *testing.T) {
	runWithLargeNetwork(t, func(t *testing.T, n *largeNetwork) {
		link := &emulatedLink{bitsPerSecond: 100_000_000, roundTrip: 10 * time.Millisecond}
		c := link.connectClient(t, n.buildConfig(), "http", n.serveGateway, n.serveGateway, n.serveGateway)
		time.AfterFunc(time.Second, func() { link.droppedCount.Store(link.dialCount.Load()) })
		require.LessOrEqual(t, n.measureSale(t, c, 0, time.Second), probeInterval+probeTimeout)
	})
}

func TestCaptivePortalIsNotAGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		for status, expectedText := range map[int]string{http.StatusOK: "captive portal", http.StatusFound: "HTTP 302", http.StatusNetworkAuthenticationRequired: "HTTP 511"} {
			for _, body := range []string{"<p>Sign in</p>", `{"captive": true}`} {
				c := f.newClient(t, func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("Date", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))
					writer.WriteHeader(status)
					_, _ = io.WriteString(writer, body)
				})
				signed := f.signPayment(0, 350)
				_, waitError := c.WaitForPayments(t.Context(), ExpectRequest(signed.GetRequest()))
				_, submitError := c.Submit(t.Context(), signed, ExpectAnySale())
				_, lookupError := c.LookUp(t.Context(), signed.ComputeID(f.GetID()))
				for _, err := range []error{waitError, submitError, lookupError} {
					require.ErrorContains(t, err, expectedText)
					require.NotContains(t, err.Error(), "clock")
				}
			}
		}
	})
}

// KB2425
func TestWalletThatSignsNothingNamesTheGatewayError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		tipRequest := newLastingRequest(350, 2)
		tipRequest.MinAmount, tipRequest.LastEpoch = 300, 10
		for _, request := range []payment.Request{newRequest(350, 1), tipRequest} {
			wallet := f.openWallet(t, getWalletPath(t), func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "<p>Sign in</p>") })
			signed, _, err := wallet.Send(t.Context(), request)
			require.Zero(t, signed)
			require.ErrorContains(t, err, "captive portal")
		}
	})
}

func TestDelayedDateHeaderDoesNotImplyAWrongClock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
			sleepFor(request.Context(), 4*time.Second)
			writeJSON(writer, http.StatusServiceUnavailable, payment.Problem{Code: "not_ready"})
		})
		_, err := c.Submit(t.Context(), f.signPayment(0, 350), ExpectAnySale())
		require.ErrorContains(t, err, "not_ready")
		require.NotContains(t, err.Error(), "clock")
	})
}
