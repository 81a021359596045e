package client

import (
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/internal/trust/trusttest"
	"voltra.dev/voltra/payment"
)

// changeValidators must not run during a request.
func (f *fakeNetwork) changeValidators(keyNumbers []int, checkpointTime time.Time) {
	f.members.AppendValidChange(keyNumbers, checkpointTime)
	f.selectLatestMembers()
}

func (f *fakeNetwork) buildUpdate(previousNumber uint64) []byte {
	return new(trust.Publisher).BuildUpdate(f.members.Changes, previousNumber)
}

// serveWithUpdates is a correct gateway of a network that changes.
func (f *fakeNetwork) serveWithUpdates(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(trust.ConfigurationHeader, strconv.Itoa(len(f.members.Changes)-1))
	if request.URL.Path != trust.UpdatePath {
		f.serveHonestly(writer, request)
		return
	}
	update := f.buildUpdate(requireValue(strconv.ParseUint(request.URL.Query().Get("after"), 10, 64)))
	writeJSON(writer, http.StatusOK, trust.UpdateResponse{NetworkID: f.GetID(), Update: update})
}

func (f *fakeNetwork) submitNextPayment(t *testing.T, c *Client) (Result, error) {
	return c.Submit(t.Context(), f.signPayment(f.getAccount().NextSequence, 1), ExpectAnySale())
}

func TestClientFollowsChangesPastFaultyGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, forger := newFakeNetwork(t, 5), newFakeNetwork(t, 5)
		old := f.signPayment(9, 1)
		oldReceipt := f.buildReceipt(old.ComputeID(f.GetID()), f.quorum)
		for number := 1; number <= 6; number++ {
			f.changeValidators(trusttest.ListNumbers(number, 5+number/3), time.Now())
		}
		forger.members.AppendChange(trusttest.ListNumbers(50, 5), 2, time.Now())
		c := f.newClient(t, routeRequests(trust.UpdatePath, serveNothing, f.serveWithUpdates),
			routeRequests(trust.UpdatePath, forger.serveWithUpdates, f.serveWithUpdates), f.serveWithUpdates)
		startTime := time.Now()
		result, err := f.submitNextPayment(t, c)
		require.NoError(t, err)
		require.Equal(t, EvidenceAttestations, result.Evidence)
		require.Less(t, time.Since(startTime), time.Second)
		require.EqualValues(t, 6, f.GetConfigurationNumber())

		paid := f.signPayment(0, 1)
		proof := requireValue(c.FetchReceipt(t.Context(), result.PaymentID))
		restored, offline := requireValue(newNetwork(f.genesis, nil)), requireValue(newNetwork(f.genesis, nil))
		_, err = offline.VerifyReceipt(&paid.Payment, &proof, ExpectAnySale())
		require.ErrorIs(t, err, trust.ErrUnknownConfiguration)
		require.NoError(t, restored.RestoreState(f.EncodeState()))
		require.NoError(t, restored.RestoreState(offline.EncodeState()), "an older state has no effect")
		for _, update := range requireValue(c.FetchUpdates(t.Context())) {
			require.NoError(t, offline.ApplyUpdate(update))
		}
		for _, network := range []*Network{f.Network, restored, offline} {
			requireValue(network.VerifyReceipt(&paid.Payment, &proof, ExpectAnySale()))
			requireValue(network.VerifyReceipt(&old.Payment, &oldReceipt, ExpectAnySale()))
		}
	})
}

func (f *fakeNetwork) verifyAttestors(t *testing.T, c *Client, attestors attestorOrder, validators []uint16) error {
	outcome := payment.Outcome{ID: payment.ID{1}, Status: payment.StatusFinal, Epoch: fakeEpoch}
	encoded := payment.EncodeAttestations(f.attestOutcome(outcome.ID, outcome.Status, outcome.Epoch, validators...))
	return c.verifyAttestations(t.Context(), attestors, ExpectAnySale(), outcome, encoded)
}

func TestOnlyAVerifiedChangeReplacesTheOrderAndTheKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeNetwork(t, 5)
		c := f.newClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(trust.ConfigurationHeader, "1")
			writeJSON(writer, http.StatusOK, trust.UpdateResponse{NetworkID: f.GetID()})
		})
		previous, withRevoked := c.getAttestorOrder(), []uint16{0, 1, 4}
		require.NoError(t, f.verifyAttestors(t, c, previous, withRevoked))
		_, err := f.submitNextPayment(t, c)
		require.ErrorIs(t, err, ErrUnproven)
		require.Same(t, previous.order, c.getAttestorOrder().order)

		f.members.AppendValidChange([]int{0, 1, 2, 3, 5}, time.Now())
		require.NoError(t, f.ApplyUpdate(f.buildUpdate(0)))
		require.NotSame(t, previous.order, c.getAttestorOrder().order)
		require.ErrorIs(t, f.verifyAttestors(t, c, previous, withRevoked), errOutdatedOrder)
		require.ErrorContains(t, f.verifyAttestors(t, c, c.getAttestorOrder(), withRevoked), "2 of 3 attestations")
	})
}

func TestLiarsAndOneRevokedKeyDoNotDeceiveAnOutdatedTerminal(t *testing.T) {
	f := newFakeNetwork(t, 2000)
	c := f.newClient(t, serveNothing)
	attestors, faulty := c.getAttestorOrder(), make([]uint16, 401)
	for index := range faulty {
		faulty[index] = uint16(index)
	}
	require.ErrorContains(t, f.verifyAttestors(t, c, attestors, faulty), "meet no threshold")
	require.NoError(t, f.verifyAttestors(t, c, attestors, attestors.order.GetAttestors()[160-84:]))
	require.Equal(t, params.ComputeAttestationThresholds(2000)[:4], attestors.verifier.Thresholds)
}

func TestLiarsAndOneRevokedKeyDoNotDeceiveATerminalOfASmallNetwork(t *testing.T) {
	for _, validatorCount := range []int{2, 5, 20, 128} {
		f := newFakeNetwork(t, validatorCount)
		c := f.newClient(t, serveNothing)
		attestors := c.getAttestorOrder()
		require.ErrorContains(t, f.verifyAttestors(t, c, attestors, attestors.order.GetAttestors()[validatorCount-validatorCount/5-1:]), "meet no threshold")
		require.NoError(t, f.verifyAttestors(t, c, attestors, attestors.order.GetAttestors()[validatorCount-validatorCount/5-2:]))
	}
}

func TestAttestationsNeedACheckpointOfTheLastWeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeNetworkOf(trusttest.NewNetwork(5, uint64(time.Now().Add(-2*trust.CertificatePeriod).UnixMilli())))
		withholding := routeRequests("/receipt", serveDecline, routeRequests("/v1/checkpoints/", serveDecline, f.serveHonestly))
		_, err := f.submitNextPayment(t, f.newClient(t, withholding))
		require.ErrorContains(t, err, "confirms the validators")

		var requestCount atomic.Int64
		c := f.newClient(t, routeRequests("/v1/checkpoints/", func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			f.serveHonestly(writer, request)
		}, f.serveWithUpdates))
		for range 3 {
			require.Equal(t, EvidenceAttestations, requireValue(f.submitNextPayment(t, c)).Evidence)
		}
		require.EqualValues(t, 2, requestCount.Load(), "one header and its certificate")

		f.changeValidators([]int{0, 1, 2, 3, 5}, time.Now())
		requireValue(f.submitNextPayment(t, c))
		time.Sleep(trust.CertificatePeriod + time.Second)
		_, err = f.submitNextPayment(t, c)
		require.ErrorIs(t, err, ErrTrustExpired)
		_, err = c.fetchReceipt(t.Context(), c.config.Gateways[0], payment.ID{}, Sale{})
		require.ErrorIs(t, err, ErrTrustExpired, "before any request")
	})
}

// buildUpdateVectors replaces every key of the genesis of f, which it changes.
func buildUpdateVectors(t *testing.T, f *fakeNetwork, signed *payment.Signed) object {
	id, changeTime := signed.ComputeID(f.GetID()), time.UnixMilli(1893456000000)
	invalid := map[string][]byte{}
	f.members.AppendChange(trusttest.ListNumbers(50, 10), f.quorum-1, changeTime)
	invalid["no quorum"], f.members.Changes = f.buildUpdate(0), f.members.Changes[:1]
	for name, keys := range map[string][]int{"two fifths": {0, 1, 2, 3, 50, 51, 52, 4, 5, 6}, "repeated keys": {0, 1, 2, 3, 3, 3, 3, 4, 5, 6}} {
		f.members.AppendChange(keys, 0, changeTime)
		f.members.AppendValidChange(trusttest.ListNumbers(50, 10), changeTime)
		var publisher trust.Publisher // It keeps the steps of the first call, and the second call hides the small overlap from it.
		publisher.BuildUpdate(f.members.Changes, 0)
		invalid[name] = publisher.BuildUpdate(slices.Concat(f.members.Changes[1:2], f.members.Changes[1:]), 0)
		f.members.Changes = f.members.Changes[:1]
		require.ErrorContains(t, f.ApplyUpdate(invalid[name]), "4 signers with a trusted key")
	}
	receipts := []payment.Receipt{f.buildReceipt(id, f.quorum)}
	for number := 1; number <= 5; number++ {
		f.changeValidators(trusttest.ListNumbers(2*number, 9+number%3), changeTime)
		receipts = append(receipts, f.buildReceipt(id, f.quorum))
	}
	invalid["gap"], invalid["other key"] = f.buildUpdate(1), f.buildUpdate(0)
	invalid["other key"][350]++
	for name, update := range invalid {
		require.Error(t, f.ApplyUpdate(update), name)
	}
	var updates []object
	for update := f.buildUpdate(0); update != nil; update = f.buildUpdate(f.GetConfigurationNumber()) {
		updates = append(updates, object{"after": f.GetConfigurationNumber(), "update": update})
		require.NoError(t, f.ApplyUpdate(update))
	}
	response := payment.Response{PaymentID: id, Status: payment.StatusFinal, Epoch: fakeEpoch}
	response.Attestations = payment.EncodeAttestations(f.attestOutcome(id, payment.StatusFinal, fakeEpoch, 0, 3, 5, 10))
	return object{
		"time_ms": changeTime.UnixMilli(), "updates": updates, "invalid_updates": invalid, "receipts": receipts, "response": response,
		"state": trust.Anchor{Chain: f.state.Load().Chain, ConfirmedAt: changeTime}.Encode(),
	}
}
