package statement

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// headerSource is a PeriodSource of certified headers. It answers every FindCheckpoint with foundNumber.
type headerSource struct {
	Source
	chain       *storagetest.Chain
	headers     []CertifiedHeader
	foundNumber uint64
}

func newHeaderSource(t *testing.T) *headerSource {
	return &headerSource{chain: storagetest.NewChain(t, storagetest.Options{ValidatorCount: 1, WalletCount: 1}, 0)}
}

// appendCheckpoint adds a checkpoint that forms at realTime, while the validators' clocks are ahead by clockOffset.
func (s *headerSource) appendCheckpoint(realTime time.Time, clockOffset time.Duration) (number uint64) {
	state := s.chain.State
	state.Commit(state.Prepare(ledger.Input{
		TimeMillis: uint64(realTime.Add(clockOffset).UnixMilli()), TimeFloorMillis: uint64(realTime.UnixMilli()), UpgradesHeader: true, Schedule: state.GetHeader().Schedule,
	}))
	header := state.GetHeader()
	certificate := agreement.Certificate{Epoch: header.Number + 1, PreviousRoot: header.ComputeRoot()}
	certificate.Signers = append(certificate.Signers, 0)
	certificate.Signatures = append(certificate.Signatures, s.chain.Keyrings[0].Sign(certificate.ComputeDigest(header.NetworkID, agreement.PhaseCommit)))
	s.headers = append(s.headers, CertifiedHeader{Header: header.Encode(), Certificate: certificate.Encode()})
	return header.Number
}

func (s *headerSource) ProveBalance(_ context.Context, _ payment.Address, number uint64) (*BalanceProof, error) {
	return &BalanceProof{CertifiedHeader: s.headers[number-1]}, nil
}

func (s *headerSource) GetCoverage(context.Context) (*Coverage, error) {
	return &Coverage{Ranges: []Range{{FirstCheckpoint: 1, LastCheckpoint: uint64(len(s.headers))}}}, nil
}

func (s *headerSource) FindCheckpoint(context.Context, time.Time) (uint64, error) {
	return s.foundNumber, nil
}

// The clocks were wrong for one checkpoint, a month before the period. A faulty archive names that checkpoint for both bounds.
func TestPastClockFaultLetsNoArchiveShortenAStatement(t *testing.T) {
	const day = 24 * time.Hour
	source, now := newHeaderSource(t), time.Now()
	source.appendCheckpoint(now.Add(-31*day), 0)
	source.foundNumber = source.appendCheckpoint(now.Add(-30*day), 365*day)
	source.appendCheckpoint(now.Add(-30*day+2*time.Second), 0)
	expected := source.appendCheckpoint(now.Add(-2*day), 0)
	source.appendCheckpoint(now, 0)
	if period, err := ResolvePeriod(t.Context(), trust.NewChain(source.chain.Genesis), source, payment.Address{}, Bound{Time: now.Add(-3 * day)}, Bound{Time: now.Add(-day)}); err == nil {
		require.Equal(t, Range{FirstCheckpoint: expected, LastCheckpoint: expected}, period.Range, "checkpoints of the verified period")
	}
}

// The archive is honest, and the clock of the device is right.
func TestClocksAheadCloseNoPeriodBeforeItsEnd(t *testing.T) {
	source, now := newHeaderSource(t), time.Now()
	source.appendCheckpoint(now.Add(-time.Hour), 0)
	source.foundNumber = source.appendCheckpoint(now, 24*time.Hour)
	source.appendCheckpoint(now.Add(time.Minute), 24*time.Hour) // The export waits for a checkpoint after its start.
	period, err := ResolvePeriod(t.Context(), trust.NewChain(source.chain.Genesis), source, payment.Address{}, Bound{}, Bound{Time: now.Add(time.Hour)})
	require.NoError(t, err)
	require.True(t, period.IsOpen, "the period is closed an hour before its end")
}

// The archive withholds all checkpoints after one whose clocks were ahead. The real time has since passed that checkpoint's time.
func TestTruncatedCoverageClosesNoPeriod(t *testing.T) {
	source, now := newHeaderSource(t), time.Now()
	source.appendCheckpoint(now.Add(-11*time.Hour), 0)
	source.foundNumber = source.appendCheckpoint(now.Add(-10*time.Hour), 9*time.Hour)
	_, err := ResolvePeriod(t.Context(), trust.NewChain(source.chain.Genesis), source, payment.Address{}, Bound{}, Bound{Time: now.Add(-2 * time.Hour)})
	require.ErrorIs(t, err, ErrNotCovered)
	require.ErrorContains(t, err, "time floor")
}

// The archive names the successor of a checkpoint whose clocks were behind, which is hours after the start of the period.
func TestSlowClocksLetNoArchiveDelayTheStartOfAPeriod(t *testing.T) {
	source, now := newHeaderSource(t), time.Now()
	source.appendCheckpoint(now.Add(-3*time.Hour), 0)
	source.appendCheckpoint(now.Add(-2*time.Hour), -24*time.Hour)
	source.foundNumber = source.appendCheckpoint(now.Add(-time.Hour), 0)
	_, err := ResolvePeriod(t.Context(), trust.NewChain(source.chain.Genesis), source, payment.Address{}, Bound{Time: now.Add(-5 * time.Hour)}, Bound{Number: source.foundNumber})
	require.ErrorContains(t, err, "is not the first at or after")
}

// KB1751: the export starts before the end by the device's clock, and the newest checkpoint is after the end while its time floor is not.
func TestOpenPeriodHasNoCheckpointAfterItsEnd(t *testing.T) {
	source, end := newHeaderSource(t), time.Now().Add(20*time.Second)
	expected := source.appendCheckpoint(end.Add(-time.Hour-time.Second), time.Hour)
	source.foundNumber = source.appendCheckpoint(end.Add(-time.Hour+time.Second), time.Hour)
	source.appendCheckpoint(end.Add(-time.Hour+3*time.Second), time.Hour)
	period, err := ResolvePeriod(t.Context(), trust.NewChain(source.chain.Genesis), source, payment.Address{}, Bound{}, Bound{Time: end})
	require.NoError(t, err)
	require.Equal(t, Period{Range: Range{FirstCheckpoint: 1, LastCheckpoint: expected}, IsOpen: true}, period)
}
