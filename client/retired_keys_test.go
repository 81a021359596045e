package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/trust/trusttest"
	"voltra.dev/voltra/payment"
)

// startRetiredNetwork returns a network that has replaced all of its 10 validators and knows that, and a holder of the old keys.
func startRetiredNetwork(t *testing.T) (current, retired *fakeNetwork) {
	current, retired = newFakeNetwork(t, 10), newFakeNetwork(t, 10)
	current.changeValidators(trusttest.ListNumbers(10, 10), time.Now())
	require.NoError(t, current.ApplyUpdate(current.buildUpdate(0)))
	return current, retired
}

func TestRetiredQuorumCannotPayALaterRequest(t *testing.T) {
	for lastEpoch, isAccepted := range map[uint64]bool{fakeEpoch + payment.MaxLifetimeEpochs: true, fakeEpoch + payment.MaxLifetimeEpochs + 1: false} {
		synctest.Test(t, func(t *testing.T) {
			f, retired := startRetiredNetwork(t)
			signed, id := payerKey.Sign(f.GetID(), getSalePayment(0, 350))
			request, proof := signed.GetRequest(), retired.buildReceipt(id, retired.quorum)
			request.LastEpoch = lastEpoch
			claim := retired.buildSalePayment(signed.Payment, fakeEpoch)
			claim.Attestations = nil
			c := f.newClient(t, routeRequests("/receipt", func(writer http.ResponseWriter, _ *http.Request) {
				writeJSON(writer, http.StatusOK, proof)
			}, retired.serveListedSale(claim)))
			_, receiptError := f.VerifyReceipt(&signed.Payment, &proof, ExpectRequest(request))
			_, submitError := c.Submit(t.Context(), &signed, ExpectRequest(request))
			_, waitError := c.WaitForPayments(t.Context(), ExpectRequest(request))
			for _, err := range []error{receiptError, submitError, waitError} {
				require.Equal(t, isAccepted, err == nil, "last_epoch %d: %v", lastEpoch, err)
			}
		})
	}
}

func TestRetiredQuorumCannotProveACurrentAccountOrCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, retired := startRetiredNetwork(t)
		c := f.newClient(t, retired.getSnapshot("latest").serveProofs(0))
		_, err := c.GetAccount(t.Context(), shop)
		require.ErrorIs(t, err, ErrUnproven)
		_, err = c.GetLatestCheckpoint(t.Context())
		require.Error(t, err)
	})
}

func TestRetiredQuorumCannotForgeAReceipt(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB821", "the forged receipt is accepted") {
		return
	}
	f, retired := startRetiredNetwork(t)
	signed := f.signPayment(0, 350)
	_, err := f.VerifyReceipt(&signed.Payment, new(retired.buildReceipt(signed.ComputeID(f.GetID()), retired.quorum)), ExpectAnySale())
	require.Error(t, err, "the forged receipt is accepted")
}

func TestRetiredKeysCannotMisleadATerminalWithoutAState(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB821", "the forged change is accepted") {
		return
	}
	f, retired := startRetiredNetwork(t)
	retired.changeValidators(trusttest.ListNumbers(50, 10), time.Now())
	require.Error(t, requireValue(newNetwork(f.genesis, nil)).ApplyUpdate(retired.buildUpdate(0)), "the forged change is accepted")
}

func TestLiarsAndTwoRetiredKeysCannotAttestBeforeAnUpdate(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB821", "the false outcome is accepted") {
		return
	}
	_, outdated := startRetiredNetwork(t)
	c := outdated.newClient(t, serveNothing)
	require.Error(t, outdated.verifyAttestors(t, c, c.getAttestorOrder(), []uint16{0, 1, 2, 3}), "the false outcome is accepted")
}
