package trust

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/trust/trusttest"
)

func newChangedAnchor(t *testing.T) (*trusttest.Network, Anchor) {
	t.Helper()
	network := newTestNetwork(5)
	network.AppendValidChange([]int{0, 1, 2, 3, 5}, startTime)
	anchor, err := NewAnchor(NewChain(network.Genesis), startTime).ApplyUpdate(startTime, buildUpdate(network, 0))
	require.NoError(t, err)
	return network, anchor
}

func TestHeaderConfirmsOnlyItsOwnConfigurationAndTime(t *testing.T) {
	network, anchor := newChangedAnchor(t)
	first, now := network.GetLatest().FirstEpoch, startTime.Add(3*AttestationPeriod)
	recordHeader := func(number uint64, headerTime time.Time) (acceptsAttestations bool) {
		var err error
		anchor, err = anchor.RecordHeader(now, &ledger.Header{Number: number, TimeMillis: uint64(headerTime.UnixMilli())})
		require.NoError(t, err)
		return anchor.AcceptsAttestations(now)
	}
	require.False(t, recordHeader(first-3, now), "a header of the previous configuration")
	require.False(t, recordHeader(first, now.Add(-AttestationPeriod-time.Second)), "an old header")
	futureTime := now.Add(CertificatePeriod)
	require.True(t, recordHeader(first+1, futureTime))
	now = now.Add(AttestationPeriod + time.Second)
	require.False(t, recordHeader(first+1, futureTime), "a replay")
}

func TestExpiredAnchorAcceptsNoUpdateOrHeader(t *testing.T) {
	network, anchor := newChangedAnchor(t)
	now := startTime.Add(CertificatePeriod + time.Second)
	network.AppendValidChange([]int{0, 1, 2, 6, 5}, now)
	restored, err := NewChain(network.Genesis).DecodeAnchor(anchor.Encode())
	require.NoError(t, err)
	_, err = restored.ApplyUpdate(now, buildUpdate(network, 1))
	require.ErrorIs(t, err, ErrExpired)
	_, err = restored.RecordHeader(now, &ledger.Header{Number: 1 << 20, TimeMillis: uint64(now.UnixMilli())})
	require.ErrorIs(t, err, ErrExpired)

	updated, err := restored.ApplyUpdate(now.Add(-time.Second), buildUpdate(network, 1))
	require.NoError(t, err)
	require.True(t, updated.AcceptsAttestations(now))
	require.NoError(t, NewAnchor(NewChain(network.Genesis), now).CheckExpiry(now), "the genesis")
}

func TestStateOfAnotherNetworkOrWithDamageIsRejected(t *testing.T) {
	_, anchor := newChangedAnchor(t)
	_, err := NewChain(newTestNetwork(6).Genesis).DecodeAnchor(anchor.Encode())
	require.ErrorContains(t, err, "is not of network")
	for offset := range anchor.Encode() {
		damaged := anchor.Encode()
		damaged[offset]++
		for _, encoded := range [][]byte{damaged, damaged[:offset]} {
			_, err := anchor.DecodeAnchor(encoded)
			require.ErrorContains(t, err, "damaged")
		}
	}
}

func TestNewTerminalFollowsChangesOlderThanTheTrustPeriod(t *testing.T) {
	network, _ := newChangedAnchor(t)
	now := startTime.Add(3 * CertificatePeriod)
	anchor, err := NewAnchor(NewChain(network.Genesis), now).ApplyUpdate(now, buildUpdate(network, 0))
	require.NoError(t, err)
	anchor, err = anchor.DecodeAnchor(anchor.Encode())
	require.NoError(t, err)
	network.AppendValidChange([]int{0, 1, 2, 6, 5}, startTime)
	anchor, err = anchor.ApplyUpdate(now, buildUpdate(network, 1))
	require.NoError(t, err)
	require.False(t, anchor.AcceptsAttestations(now))
	require.ErrorIs(t, anchor.CheckExpiry(now.Add(CertificatePeriod+time.Second)), ErrExpired)
}

// KB1518: the device's clock is wrong while it loads the genesis and verifies its first header, and is then corrected.
func TestCorrectedClockRestoresTheCertificatePeriod(t *testing.T) {
	const day = 24 * time.Hour
	now := startTime.Add(500 * day)
	for name, test := range map[string]struct{ firstClock, floor time.Time }{
		"before the genesis, with a lagging floor": {startTime.Add(-9000 * day), startTime},
		"after the genesis":                        {startTime.Add(day), now},
		"ahead":                                    {now.Add(9000 * day), now},
	} {
		network, _ := newChangedAnchor(t)
		header := &ledger.Header{Number: network.GetLatest().FirstEpoch, UpgradeNumber: 1, TimeMillis: uint64(now.UnixMilli()), TimeFloorMillis: uint64(test.floor.UnixMilli())}
		anchor, err := NewAnchor(NewChain(network.Genesis), test.firstClock).ApplyUpdate(test.firstClock, buildUpdate(network, 0))
		require.NoError(t, err, name)
		anchor, err = anchor.RecordHeader(test.firstClock, header)
		require.NoError(t, err, name)
		anchor, err = anchor.DecodeAnchor(anchor.Encode())
		require.NoError(t, err, name)
		header.Number, header.TimeMillis = header.Number+1, header.TimeMillis+2000
		anchor, err = anchor.RecordHeader(now.Add(2*time.Second), header)
		require.NoError(t, err, name)
		require.True(t, anchor.AcceptsAttestations(now), name)
		require.ErrorIs(t, anchor.CheckExpiry(now.Add(CertificatePeriod+day)), ErrExpired, name)
	}
}

// An earlier release has stored such a state: it has kept a load time before the genesis, and has confirmed the chain later.
func TestConfirmedAnchorExpiresDespiteAWrongLoadTime(t *testing.T) {
	_, anchor := newChangedAnchor(t)
	anchor.loadedMillis, anchor.nextHeaderNumber = 0, 1
	require.ErrorIs(t, anchor.CheckExpiry(startTime.Add(CertificatePeriod+time.Second)), ErrExpired)
}

func TestFutureHeaderTimeExtendsNoCertificatePeriod(t *testing.T) {
	network, anchor := newChangedAnchor(t)
	anchor, err := anchor.RecordHeader(startTime, &ledger.Header{
		Number: network.GetLatest().FirstEpoch, UpgradeNumber: 1, TimeMillis: uint64(startTime.Add(CertificatePeriod).UnixMilli()), TimeFloorMillis: uint64(startTime.UnixMilli()),
	})
	require.NoError(t, err)
	require.ErrorIs(t, anchor.CheckExpiry(startTime.Add(CertificatePeriod+time.Second)), ErrExpired)
}
