package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// One validator of 2,000 can upload a bundle of the peak load every 24 s. The other validators are only senders here.
func TestFloodOfBundleRequestsLeavesCapacityForAValidatorThatCatchesUp(t *testing.T) {
	const liarCount = 400
	for name, requestsPerTick := range map[string]int{"repeated requests": 1, "one request each": 0} {
		t.Run(name, func(t *testing.T) {
			s, random, servedBytes := newServerScript(t), rand.New(rand.NewPCG(1, 1)), 0
			s.header.Number, s.downloader.highest.Number = 0, 0 // No certificates form, so every peer is served as by a backup.
			startTime := s.now
			requestBundle := func(peer int) { s.sendRequests(wire.KindBundleRequest, 1, protocol.ValidatorIndex(peer)) }
			runFlood := func(duration time.Duration) {
				for end := s.now.Add(duration); s.now.Before(end); servedBytes += s.tickServer() {
					for range requestsPerTick {
						requestBundle(1 + random.IntN(liarCount))
					}
					s.now = s.now.Add(50 * time.Millisecond)
				}
			}
			for liar := range liarCount {
				requestBundle(1 + liar)
			}
			for honest := liarCount + 1; honest <= liarCount+3; honest++ {
				runFlood(time.Minute)
				requestBundle(honest)
				if runFlood(bundleHedgeDelay); s.servedBytes[protocol.ValidatorIndex(honest)] < peakBundleBytes {
					t.Fatalf("validator %d has no bundle %v after its request, and %d others have one", honest, bundleHedgeDelay, len(s.servedBytes))
				}
			}
			if limit := int(s.now.Sub(startTime).Seconds())*egress.DivideNetworkQuota(networkServedBytesPerSecond, len(s.members.Validators)) + egress.MaxBurstBytes + 2*peakBundleBytes; servedBytes > limit {
				t.Fatalf("%d bytes were served, expected at most %d", servedBytes, limit)
			}
		})
	}
}

// serverScript is validator 0 of 2,000 in a network that forms a checkpoint of the peak load every 2 s. The test plays the others.
type serverScript struct {
	*fixture
	servedBytes map[protocol.ValidatorIndex]int
}

const peakBundleBytes, peakCertificateBytes = 3 << 20, 77 << 10

func newServerScript(t *testing.T) *serverScript {
	network := &genesis.Genesis{Validators: make([]genesis.Validator, 2000), LaneCount: 2, MaxBatchPayments: 512}
	s := &serverScript{fixture: newFixture(t, network, nil), servedBytes: map[protocol.ValidatorIndex]int{}}
	s.serveFor(time.Minute, func() {}) // The initial rates follow the growth of the log.
	s.storedBundle = make([]byte, peakBundleBytes)
	s.header.Number, s.downloader.highest.Number, s.downloader.highestMessage = 1, 1, make([]byte, peakCertificateBytes)
	return s
}

// tickServer returns the bytes that one tick sends.
func (s *serverScript) tickServer() (totalBytes int) {
	s.server.config.Egress.AdjustRates(s.now, egress.LinkState{ResponseTime: 400 * time.Millisecond})
	s.server.Tick(s.now)
	for _, message := range s.takeMessages() {
		s.servedBytes[message.To[0]] += len(message.Payload)
		totalBytes += len(message.Payload)
	}
	return totalBytes
}

// serveFor runs only the serving of validator 0, calls beforeCheckpoint every 2 s, and returns the bytes sent.
func (s *serverScript) serveFor(duration time.Duration, beforeCheckpoint func()) (totalBytes int) {
	for tick := range int(duration / (50 * time.Millisecond)) {
		if s.now = s.now.Add(50 * time.Millisecond); tick%40 == 0 {
			beforeCheckpoint()
			s.downloader.highest.Number, s.downloader.highest.ReceivedAt = s.downloader.highest.Number+1, s.now
			s.server.RefillQuotas(peakBundleBytes)
		}
		totalBytes += s.tickServer()
	}
	return totalBytes
}

// splitPeers returns the peers that validator 0 is a provider of, and the others.
func (s *serverScript) splitPeers() (provided, others []protocol.ValidatorIndex) {
	for peer := protocol.ValidatorIndex(1); int(peer) < len(s.members.Validators); peer++ {
		if s.server.isProviderOf(peer) {
			provided = append(provided, peer)
		} else {
			others = append(others, peer)
		}
	}
	require.Len(s.t, provided, maxProviderCount)
	return provided, others
}

func (s *serverScript) sendRequests(kind wire.Kind, number uint64, peers ...protocol.ValidatorIndex) {
	for _, peer := range peers {
		if kind == wire.KindBundleRequest {
			s.server.HandleBundleRequest(s.now, peer, wire.NewMessage(kind, number))
		} else {
			s.server.HandleCertificateRequest(s.now, peer, wire.NewMessage(kind, number))
		}
	}
}

// A quarter of the quotas are those of liars, which is above the mean of a fifth.
func TestLiarsThatUseTheirQuotasDrawLittleAndDelayNoOtherPeer(t *testing.T) {
	s := newServerScript(t)
	provided, others := s.splitPeers()
	liars, honest := append(others[:397:397], provided[:3]...), provided[3]
	flood := func() { s.sendRequests(wire.KindBundleRequest, 1, liars...) }
	s.serveFor(time.Minute, flood)
	bytesPerSecond := s.serveFor(5*time.Minute, flood) / 300
	t.Logf("400 liars draw %d B/s", bytesPerSecond)
	require.Less(t, bytesPerSecond, 500_000)
	s.serveFor(bundleHedgeDelay, func() {
		flood()
		s.sendRequests(wire.KindBundleRequest, 1, honest)
	})
	require.Greater(t, s.servedBytes[honest], peakBundleBytes)
}

func TestPeerThatIsErasedTwiceIsServedAtFullSpeedTwice(t *testing.T) {
	s := newServerScript(t)
	provided, _ := s.splitPeers()
	s.header.Number = 128
	for range 2 {
		// The log from an image has 128 bundles, and 8 of the providers answer.
		for range 128 / 8 {
			require.Greater(t, s.serveFor(bundleHedgeDelay, func() { s.sendRequests(wire.KindBundleRequest, 1, provided[0]) }), peakBundleBytes)
		}
		s.serveFor(7*time.Minute, func() {})
	}
}

// KB520. A peer that got such copies from all its providers fell further behind.
func TestProviderSendsNoBundleAfterThePeerHasAskedAnother(t *testing.T) {
	s := newServerScript(t)
	provided, _ := s.splitPeers()
	s.storedBundle = make([]byte, 4*peakBundleBytes)
	s.sendRequests(wire.KindBundleRequest, 1, provided[:2]...)
	s.serveFor(requestLifetime, func() {})
	require.Len(t, s.servedBytes, 1)
}

func TestOnlyProvidersAndBackupsServeBundlesWhileCertificatesForm(t *testing.T) {
	s := newServerScript(t)
	_, others := s.splitPeers()
	var backedPeer protocol.ValidatorIndex
	for _, peer := range others {
		if backups := s.server.assignment.listBackups(peer, 1); slices.Contains(backups[:], 0) {
			backedPeer = peer
		} else {
			s.sendRequests(wire.KindBundleRequest, 1, peer)
		}
	}
	require.Zero(t, s.server.backupBundles.CountWaiting())
	s.sendRequests(wire.KindBundleRequest, 1, backedPeer)
	s.serveFor(bundleHedgeDelay, func() {})
	require.Len(t, s.servedBytes, 1)
	require.Greater(t, s.servedBytes[backedPeer], peakBundleBytes)
}

func TestCertificatesGoSlowlyToPeersWithoutALease(t *testing.T) {
	s := newServerScript(t)
	provided, others := s.splitPeers()
	flood := func() { s.sendRequests(wire.KindCertificateRequest, 0, others[:400]...) }
	require.Less(t, s.serveFor(time.Minute, flood)/60, 5_000)
	s.serveFor(100*time.Millisecond, func() {
		flood()
		s.sendRequests(wire.KindCertificateRequest, 0, provided[0])
		s.sendRequests(wire.KindCertificateRequest, s.downloader.highest.Number, provided[1])
	})
	require.Equal(t, peakCertificateBytes, s.servedBytes[provided[0]])
	require.Zero(t, s.servedBytes[provided[1]], "the peer has the highest certificate")
}

func TestCertificateRequestWithinTheLimitNeedsNoTick(t *testing.T) {
	s := newServerScript(t)
	provided, _ := s.splitPeers()
	for range 100 {
		s.sendRequests(wire.KindCertificateRequest, 0, provided[0])
	}
	messages := s.takeMessages()
	require.Len(t, messages, 1+egress.MaxBurstBytes/peakCertificateBytes)
	require.Len(t, messages[0].Payload, peakCertificateBytes)
}
