package trust

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// The trust periods of R22 start at Anchor.ConfirmedAt.
const (
	// AttestationPeriod is how long at most f keys of a configuration are assumed to be faulty or leaked.
	AttestationPeriod = 7 * 24 * time.Hour
	// CertificatePeriod is how long at most two fifths are.
	CertificatePeriod = 400 * 24 * time.Hour
)

const anchorDomain = "voltra/network-state/1"

// ErrExpired means that CertificatePeriod is over.
var ErrExpired = errors.New("the trust period of the known validators is over; check the clock of this device, or load a newer network state from a source that you trust")

// Anchor is a Chain with the time at which its latest configuration was last known not to have ended.
type Anchor struct {
	*Chain
	ConfirmedAt time.Time
	// loadedMillis is when the user supplied the genesis. CertificatePeriod starts no earlier, because the first updates can be older.
	// RecordHeader corrects a value from a wrong clock.
	loadedMillis uint64
	// nextHeaderNumber exceeds the numbers of the headers that have confirmed the chain, so one with a future time confirms it only once.
	nextHeaderNumber uint64
}

// NewAnchor returns the anchor that is confirmed at the time of the genesis, or at now if that has no time.
func NewAnchor(chain *Chain, now time.Time) Anchor {
	return Anchor{Chain: chain, ConfirmedAt: time.UnixMilli(cmp.Or(int64(chain.GenesisTimeMillis), now.UnixMilli())), loadedMillis: uint64(now.UnixMilli())}
}

// AcceptsAttestations reports whether now is within AttestationPeriod.
func (a Anchor) AcceptsAttestations(now time.Time) bool {
	return now.Sub(a.ConfirmedAt) <= AttestationPeriod
}

// lacksLoadTime reports whether the device's clock has preceded the genesis at the load and at every header since.
func (a Anchor) lacksLoadTime() bool {
	return a.nextHeaderNumber == 0 && a.loadedMillis < a.GenesisTimeMillis
}

// CheckExpiry returns ErrExpired after CertificatePeriod. The genesis alone does not expire, because loading it again would renew it.
func (a Anchor) CheckExpiry(now time.Time) error {
	if a.latest.Number > 0 && !a.lacksLoadTime() && min(now.Sub(a.ConfirmedAt), now.Sub(time.UnixMilli(int64(a.loadedMillis)))) > CertificatePeriod {
		return fmt.Errorf("%w (configuration %d, confirmed at %s)", ErrExpired, a.latest.Number, a.ConfirmedAt.UTC().Format(time.RFC3339))
	}
	return nil
}

// RecordHeader returns a, confirmed at the time of a verified header if that is later.
func (a Anchor) RecordHeader(now time.Time, header *ledger.Header) (Anchor, error) {
	if err := a.CheckExpiry(now); err != nil {
		return a, err
	}
	nowMillis := uint64(now.UnixMilli())
	if a.lacksLoadTime() {
		a.loadedMillis = nowMillis
	}
	headerTime := time.UnixMilli(int64(min(header.TimeMillis, nowMillis)))
	isOfLatest := header.Number+2 >= a.latest.FirstEpoch
	if isOfLatest && header.Number >= a.nextHeaderNumber && headerTime.After(a.ConfirmedAt) {
		a.ConfirmedAt, a.nextHeaderNumber, a.loadedMillis = headerTime, header.Number+1, min(a.loadedMillis, nowMillis)
	}
	// A time floor is never ahead of the real time (R11), so a later one proves that the clock is slow.
	if floorMillis := header.GetTimeFloorMillis(1); isOfLatest && floorMillis > nowMillis && !a.lacksLoadTime() {
		a.loadedMillis = max(a.loadedMillis, floorMillis)
	}
	return a, nil
}

// ApplyUpdate is Chain.ApplyUpdate within CertificatePeriod.
func (a Anchor) ApplyUpdate(now time.Time, encoded []byte) (Anchor, error) {
	chain, header, err := a.Chain.ApplyUpdate(encoded)
	if header == nil {
		return a, err
	}
	if a, err = a.RecordHeader(now, header); err == nil {
		a.Chain = chain
	}
	return a, err
}

// Encode returns a without the genesis and without proofs.
func (a Anchor) Encode() []byte {
	encoded := wire.AppendUvarint(wire.AppendUvarint([]byte{formatVersion}, uint64(max(0, a.ConfirmedAt.UnixMilli()))), a.nextHeaderNumber)
	encoded = append(wire.AppendUvarint(encoded, a.loadedMillis), encodeSteps(a.steps[1:])...)
	checksum := protocol.ComputeDigest(anchorDomain, a.NetworkID, encoded)
	return append(encoded, checksum[:]...)
}

// DecodeAnchor is the inverse of Anchor.Encode for the network of c. It detects damage, but no forgery.
func (c *Chain) DecodeAnchor(encoded []byte) (Anchor, error) {
	size := len(encoded) - len(protocol.Hash{})
	if size < 0 || protocol.ComputeDigest(anchorDomain, c.NetworkID, encoded[:size]) != protocol.Hash(encoded[size:]) {
		return Anchor{}, fmt.Errorf("the network state is damaged, or is not of network %s", c.NetworkID)
	}
	reader := wire.NewReader(encoded[:size])
	if version := reader.ReadUint8(); version != formatVersion {
		return Anchor{}, fmt.Errorf("the network state has version %d, expected %d", version, formatVersion)
	}
	a := Anchor{ConfirmedAt: time.UnixMilli(int64(min(reader.ReadUvarint(), math.MaxInt64))), nextHeaderNumber: reader.ReadUvarint(), loadedMillis: reader.ReadUvarint()}
	steps := readSteps(&reader, size/len(protocol.Hash{}))
	if err := reader.Finish(); err != nil {
		return Anchor{}, fmt.Errorf("decode the network state: %w", err)
	}
	a.Chain = c.BuildGenesisChain().appendSteps(steps)
	return a, nil
}
