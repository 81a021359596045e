package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/wire"
)

func createChain(t testing.TB) *storagetest.Chain {
	return storagetest.NewChain(t, storagetest.Options{ValidatorCount: 5, WalletCount: 8, PaymentCount: 4}, 2)
}

// requestCertificate makes the Downloader await a certificate from peer.
func (f *fixture) requestCertificate(peer protocol.ValidatorIndex) {
	f.downloader.RecordClaim(f.now, peer, 1000)
	f.now = f.now.Add(certificatePullDelay)
	f.downloader.Tick(f.now, true)
	require.True(f.t, f.downloader.isAwaited[peer])
}

// requestBundle makes the Downloader await checkpoint 1 from peer, since a millisecond.
func (f *fixture) requestBundle(peer protocol.ValidatorIndex) {
	f.downloader.pulls[1] = &bundlePull{sources: []protocol.ValidatorIndex{peer}, askedAt: map[protocol.ValidatorIndex]time.Time{peer: f.now.Add(-time.Millisecond)}}
}

func (f *fixture) deliverMessage(from protocol.ValidatorIndex, header, content []byte) {
	f.downloader.HandleMessage(f.now, from, append(header, content...))
	f.takeMessages()
}

func TestPulledCertificateAndBundleNeedAQuorum(t *testing.T) {
	chain := createChain(t)
	for _, kind := range []wire.Kind{wire.KindCertificate, wire.KindBundle} {
		for missingCount := range 2 {
			f := newFixture(t, chain.Genesis, chain.Keyrings[0])
			bundle, err := checkpoint.DecodeBundle(f.members, nil, chain.Checkpoints[1].Bundle)
			require.NoError(t, err)
			certificate := bundle.Certificate
			certificate.Signers, certificate.Signatures = certificate.Signers[missingCount:], certificate.Signatures[missingCount:]
			if kind == wire.KindCertificate {
				f.requestCertificate(1)
				f.deliverMessage(1, wire.NewMessage(kind), certificate.Encode())
			} else {
				f.requestBundle(1)
				f.deliverMessage(1, wire.NewMessage(kind, 1, 1), bundle.Encode())
			}
			require.EqualValues(t, 1-missingCount, f.downloader.GetHighestNumber(), "kind %d", kind)
			require.Equal(t, missingCount > 0, f.isFaulty[1], "kind %d", kind)
		}
	}
}

func TestTransferTimeoutFollowsTheMeasuredRate(t *testing.T) {
	chain := createChain(t)
	f := newFixture(t, chain.Genesis, chain.Keyrings[0])
	pull := &bundlePull{senders: []protocol.ValidatorIndex{2}, waitingSince: f.now, noticedBytes: 3 << 20}
	require.False(t, f.downloader.isOverdue(f.now.Add(3*time.Second), pull))

	f.requestBundle(1)
	f.deliverMessage(1, wire.NewMessage(wire.KindBundle, 1, 1), chain.Checkpoints[1].Bundle)
	require.InDelta(t, 1000*len(chain.Checkpoints[1].Bundle), f.downloader.downloadBytesPerSecond, 1)

	f.downloader.downloadBytesPerSecond = 30 << 20
	require.True(t, f.downloader.isOverdue(f.now.Add(time.Second), pull))
	pull.senders = append(pull.senders, 3)
	require.False(t, f.downloader.isOverdue(f.now.Add(time.Second), pull))
}

// FuzzRequestedMessage checks that no answer to a request reaches a panic, or queues a bundle without its certificate.
func FuzzRequestedMessage(fuzzer *testing.F) {
	chain := createChain(fuzzer)
	fuzzer.Add(append(wire.NewMessage(wire.KindCertificate), chain.Checkpoints[2].Certificate...))
	fuzzer.Add(wire.NewMessage(wire.KindBundleNotice, 1, 1000))
	fuzzer.Add(append(wire.NewMessage(wire.KindBundle, 1, 1), chain.Checkpoints[1].Bundle...))
	fuzzer.Fuzz(func(t *testing.T, message []byte) {
		if len(message) == 0 {
			return
		}
		f := newFixture(t, chain.Genesis, chain.Keyrings[0])
		f.requestCertificate(1)
		f.requestBundle(1)
		f.deliverMessage(1, nil, message)
		f.downloader.Tick(f.now.Add(time.Second), false)
		require.True(t, f.downloader.GetNextBundle() == nil || f.downloader.GetHighestNumber() > 0)
	})
}
