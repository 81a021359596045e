package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// One validator of 2,000 can upload a bundle of the peak load every 24 s. The other validators are only senders here.
func TestFloodOfBundleRequestsLeavesRoomForAValidatorThatCatchesUp(t *testing.T) {
	const validatorCount, liarCount, bundleBytes = 2000, 400, 3 << 20
	for name, requestsPerTick := range map[string]int{"repeated requests": 1, "one request each": 0} {
		t.Run(name, func(t *testing.T) {
			n, random := newTestNetwork(t, validatorCount), rand.New(rand.NewPCG(1, 1))
			server := n.startValidator(0)
			n.disks[0].bundles = [][]byte{make([]byte, bundleBytes)}
			isServed, servedBytes := map[protocol.ValidatorIndex]bool{}, 0
			n.isLost = func(next delivery) bool {
				if wire.Kind(next.payload[0]) == wire.KindBundle {
					isServed[next.to], servedBytes = true, servedBytes+len(next.payload)
				}
				return true
			}
			requestBundle := func(peer int) {
				server.HandleMessage(n.now, protocol.ValidatorIndex(peer), wire.NewMessage(wire.KindBundleRequest, 1))
			}
			runFlood := func(duration time.Duration) {
				for end := n.now.Add(duration); n.now.Before(end); n.runTick() {
					for range requestsPerTick {
						requestBundle(1 + random.IntN(liarCount))
					}
				}
			}
			for liar := range liarCount {
				requestBundle(1 + liar)
			}
			for honest := liarCount + 1; honest <= liarCount+3; honest++ {
				runFlood(time.Minute)
				requestBundle(honest)
				if runFlood(bundleHedgeDelay); !isServed[protocol.ValidatorIndex(honest)] {
					t.Fatalf("validator %d has no bundle %v after its request, and %d others have one", honest, bundleHedgeDelay, len(isServed))
				}
			}
			if limit := int(n.now.Sub(testStartTime).Seconds())*server.getUploadShare(networkServedBytesPerSecond) + servedBurstBytes + 2*bundleBytes; servedBytes > limit {
				t.Fatalf("%d bytes were served, expected at most %d", servedBytes, limit)
			}
		})
	}
}

// serverScript is validator 0 of 2,000 in a network that forms a checkpoint of the peak load every 2 s. The test plays the others.
type serverScript struct {
	*testNetwork
	server      *Replica
	servedBytes map[protocol.ValidatorIndex]int
}

const peakBundleBytes, peakCertificateBytes = 3 << 20, 77 << 10

func newServerScript(t *testing.T) *serverScript {
	s := &serverScript{testNetwork: newTestNetwork(t, 2000), servedBytes: map[protocol.ValidatorIndex]int{}}
	s.server = s.startValidator(0)
	s.disks[0].bundles = [][]byte{make([]byte, peakBundleBytes)}
	applied := *s.server.header
	applied.Number = 1
	s.server.header, s.server.catchUp.highestNumber, s.server.catchUp.highestMessage = &applied, 1, make([]byte, peakCertificateBytes)
	return s
}

// serveFor runs only the serving of validator 0, calls beforeCheckpoint every 2 s, and returns the bytes sent.
func (s *serverScript) serveFor(duration time.Duration, beforeCheckpoint func()) (totalBytes int) {
	for tick := range int(duration / (50 * time.Millisecond)) {
		if s.now = s.now.Add(50 * time.Millisecond); tick%40 == 0 {
			beforeCheckpoint()
			s.server.catchUp.highestNumber, s.server.catchUp.certifiedAt = s.server.catchUp.highestNumber+1, s.now
			s.server.providers.refillQuotas(peakBundleBytes)
		}
		s.server.tickServing(s.now)
		s.drainOutput(0)
		for _, sent := range s.queue {
			s.servedBytes[sent.to], totalBytes = s.servedBytes[sent.to]+len(sent.payload), totalBytes+len(sent.payload)
		}
		s.queue = nil
	}
	return totalBytes
}

// splitPeers returns the peers that validator 0 is a provider of, and the others.
func (s *serverScript) splitPeers() (provided, others []protocol.ValidatorIndex) {
	for peer := protocol.ValidatorIndex(1); int(peer) < len(s.replicas); peer++ {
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
		s.server.HandleMessage(s.now, peer, wire.NewMessage(kind, number))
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
	s.server.header.Number = 128
	for range 2 {
		// The log from an image has 128 bundles, and 8 of the providers answer.
		for range 128 / 8 {
			require.Greater(t, s.serveFor(bundleHedgeDelay, func() { s.sendRequests(wire.KindBundleRequest, 1, provided[0]) }), peakBundleBytes)
		}
		s.serveFor(7*time.Minute, func() {})
	}
}

func TestOnlyProvidersAndBackupsServeBundlesWhileCertificatesForm(t *testing.T) {
	s := newServerScript(t)
	_, others := s.splitPeers()
	var backedPeer protocol.ValidatorIndex
	for _, peer := range others {
		if backups := s.server.listBackups(peer); slices.Contains(backups[:], 0) {
			backedPeer = peer
		} else {
			s.sendRequests(wire.KindBundleRequest, 1, peer)
		}
	}
	require.Zero(t, s.server.serving.backupBundles.CountWaiting())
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
		s.sendRequests(wire.KindCertificateRequest, s.server.catchUp.highestNumber, provided[1])
	})
	require.Equal(t, peakCertificateBytes, s.servedBytes[provided[0]])
	require.Zero(t, s.servedBytes[provided[1]], "the peer has the highest certificate")
}

func TestCertificateRequestWithinTheLimitNeedsNoTick(t *testing.T) {
	s := newServerScript(t)
	provided, _ := s.splitPeers()
	s.drainOutput(0)
	s.queue = nil
	for range 100 {
		s.sendRequests(wire.KindCertificateRequest, 0, provided[0])
	}
	s.drainOutput(0)
	require.Len(t, s.queue, 1+servedBurstBytes/peakCertificateBytes)
	require.Len(t, s.queue[0].payload, peakCertificateBytes)
}
