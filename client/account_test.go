package client

import (
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

func (f *fakeNetwork) requireProvenAccount(t *testing.T, c *Client) {
	t.Helper()
	account, err := c.GetAccount(t.Context(), shop)
	require.NoError(t, err)
	require.Equal(t, f.getAccount(), account.Account)
	require.True(t, account.IsVerified)
	require.False(t, account.IsOutdated)
}

func TestNoGatewayCanChooseTheBalance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		uncertified := f.buildSnapshot(fakeEpoch, payment.Account{Balance: 1}, f.quorum-1)
		otherTree, otherHeader := *f.getSnapshot("latest"), *uncertified
		otherTree.state, otherHeader.certificate = uncertified.state, otherTree.certificate
		for _, forged := range []*fakeSnapshot{uncertified, &otherTree, &otherHeader} {
			liar := forged.serveProofs(0)
			for _, gateways := range [][]http.HandlerFunc{{liar}, {serveBadGateway, serveNothing, liar}} {
				c := f.newClient(t, gateways...)
				for range 2 { // The second read finds the root in the cache.
					_, err := c.GetAccount(t.Context(), shop)
					require.ErrorIs(t, err, ErrUnproven)
				}
			}
			f.requireProvenAccount(t, f.newClient(t, liar, liar, serveNothing, liar, delayRequests(3*time.Second, f.serveHonestly)))
		}
	})
}

func TestReplayedAccountProofIsReplacedOrMarked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		replay := f.getSnapshot("latest").serveProofs(0)
		f.addFunds(1)
		time.Sleep(maxCheckpointAge + time.Second)
		f.requireProvenAccount(t, f.newClient(t, replay, replay, delayRequests(time.Second, f.serveHonestly)))
		account := requireValue(f.newClient(t, replay).GetAccount(t.Context(), shop))
		require.True(t, account.IsOutdated)
		require.EqualValues(t, fakeEpoch, account.Checkpoint.Number)
		_, err := f.newClient(t, replay).GetCertifiedAccount(t.Context(), shop, fakeEpoch+1)
		require.ErrorIs(t, err, ErrUnproven)
	})
}

func TestCheckpointWithATimeInTheFutureIsNotCurrent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		ahead := f.buildSnapshot(fakeEpoch-1, payment.Account{Balance: 1}, f.quorum)
		ahead.header.TimeMillis += uint64(time.Hour.Milliseconds())
		ahead.certificate = f.buildCertificate(&ahead.header, f.quorum)
		f.requireProvenAccount(t, f.newClient(t, ahead.serveProofs(0), f.serveHonestly))
	})
}

func TestAccountReadsOfOneClientNeverGoBack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c := f.newClient(t, f.getSnapshot("latest").serveProofs(0), f.serveHonestly)
		f.addFunds(1)
		require.EqualValues(t, fakeEpoch+1, requireValue(c.GetCertifiedAccount(t.Context(), shop, fakeEpoch+1)).Checkpoint.Number)
		f.requireProvenAccount(t, c)
	})
}

func TestClaimOfNoAccountIsReplacedOrMarked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		liar := f.replaceInResponses(`"proof":"[^"]*"`, `"proof":""`)
		f.requireProvenAccount(t, f.newClient(t, liar, liar, delayRequests(2*time.Second, f.serveHonestly)))
		account := requireValue(f.newClient(t, f.serveHonestly, serveNothing).GetAccount(t.Context(), payment.NewKey([32]byte{9}).GetAddress()))
		require.False(t, account.IsVerified)
		require.Zero(t, account.Account)
		require.Zero(t, account.Checkpoint)
	})
}

func TestGetAccountWaitsForTheCheckpointOfAFinalPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c := f.newClient(t, f.serveHonestly)
		f.requireProvenAccount(t, c)
		f.applyPayment(f.signPayment(0, 350))
		for _, early := range []Account{requireValue(c.GetCertifiedAccount(t.Context(), shop, 0)), requireValue(c.GetAccount(limitTime(t, time.Second), shop))} {
			require.True(t, early.IsVerified && early.IsOutdated)
			require.EqualValues(t, genesis.TestWalletBalance, early.Balance)
		}
		hiding := f.replaceInResponses(`"pending_checkpoint":\d+`, `"pending_checkpoint":0`)
		f.requireProvenAccount(t, f.newClient(t, f.serveHonestly, hiding))
		f.requireProvenAccount(t, f.newClient(t, f.getSnapshot("latest").serveProofs(math.MaxUint64), f.serveHonestly))
	})
}

func TestConcurrentReadsFetchOneCertificateFromOneGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var certificateCount, otherGatewayCount atomic.Int32
		c := f.newClient(t, delayRequests(50*time.Millisecond, func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/v1/checkpoints/") && !request.URL.Query().Has("header_only") {
				certificateCount.Add(1)
			}
			f.serveHonestly(writer, request)
		}), func(http.ResponseWriter, *http.Request) { otherGatewayCount.Add(1) })
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() { assert.True(t, requireValue(c.GetAccount(t.Context(), shop)).IsVerified) })
		}
		readers.Wait()
		require.EqualValues(t, fakeEpoch, requireValue(c.GetLatestCheckpoint(t.Context())).Number)
		require.EqualValues(t, 1, certificateCount.Load())
		require.Zero(t, otherGatewayCount.Load())
	})
}

func TestWithheldCertificateComesFromAnotherGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.requireProvenAccount(t, f.newClient(t, routeRequests("/v1/checkpoints/", serveNothing, f.serveHonestly), f.serveHonestly))
	})
}
