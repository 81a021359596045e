package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/internal/trust/trusttest"
)

// KB1514. The first gateway names the latest checkpoint, whose time floor lags as after an outage, and withholds its certificate.
func TestStalledCertificateDelaysAPaymentByOneHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeNetworkOf(trusttest.NewNetwork(5, uint64(time.Now().Add(-2*trust.AttestationPeriod).UnixMilli())))
		latest, startTime := f.getSnapshot("latest"), time.Now()
		latest.header.UpgradeNumber, latest.header.TimeFloorMillis = 1, uint64(startTime.Add(-time.Hour).UnixMilli())
		latest.certificate = f.buildCertificate(&latest.header, f.quorum)
		stalling := routeRequests("/v1/checkpoints/7/", serveNothing, f.serveHonestly)
		c := f.newClient(t, stalling, f.serveHonestly, f.serveHonestly)
		require.Equal(t, EvidenceAttestations, requireValue(c.Submit(t.Context(), f.signPayment(0, 350), ExpectAnySale())).Evidence)
		require.Less(t, time.Since(startTime), 2*queryHedgeDelay)
	})
}
