package processor

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

func TestHostSharesCoresByWeightAndGivesThreadAtMostOne(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount      float64
		expectedMillis [3]float64
	}{
		"idle cores":    {8, [3]float64{100, 100, 10}},
		"one busy core": {1, [3]float64{90.0 * NormalWeight / (NormalWeight + LowWeight), 90.0 * LowWeight / (NormalWeight + LowWeight), 10}},
	} {
		host := &Host{CoreCount: test.coreCount, CostFactor: 2, Slice: time.Millisecond}
		threads := []*Thread{{Host: host, Weight: NormalWeight}, {Host: host, Weight: LowWeight}, {Host: host, Weight: NormalWeight}}
		threads[0].AddWork(time.Second)
		threads[1].AddWork(time.Second)
		for range 100 {
			threads[2].AddWork(50 * time.Microsecond)
			host.RunSlice()
		}
		for index, thread := range threads {
			require.InDelta(t, test.expectedMillis[index], thread.UsedTime.Seconds()*1000, 0.01, "%s: thread %d", name, index)
		}
	}
}

func TestShortWorkAddsUpUntilItTakesSlices(t *testing.T) {
	host := &Host{CoreCount: 1, CostFactor: 1, Slice: time.Millisecond}
	thread, endedCount := &Thread{Host: host, Weight: NormalWeight}, 0
	var runNext func()
	runNext = func() {
		thread.RunWork(100*time.Microsecond, func() {
			endedCount++
			runNext()
		})
	}
	runNext()
	for range 100 {
		host.RunSlice()
	}
	require.InDelta(t, 1000, endedCount, 10)
}

type mapCache map[protocol.Hash]any

func (c mapCache) Load(_ string, key protocol.Hash, compute func() any) any {
	if c[key] == nil {
		c[key] = compute()
	}
	return c[key]
}

type acceptingKeyring struct{ protocol.Keyring }

func (acceptingKeyring) Verify(...protocol.SignedDigest) bool { return true }

func TestEveryValidatorPaysForSharedComputationAtModelledSize(t *testing.T) {
	costs, err := LoadCosts("avx2")
	require.NoError(t, err)
	shared, computationCount := mapCache{}, 0
	for range 2 {
		meter := NewMeter(costs, new(Usage), 8, nil, 0)
		keyring, cache := meter.WrapKeyring(acceptingKeyring{}), meter.WrapCache(shared)
		_, jobTime := meter.RunJob(protocol.Job{Class: protocol.JobCheckpoint, Run: func() protocol.Completion {
			require.True(t, protocol.Memoize(cache, "quorum", func() protocol.Hash { return protocol.Hash{} }, func() bool {
				computationCount++
				return keyring.Verify(make([]protocol.SignedDigest, 150)...)
			}))
			return nil
		}})
		require.Equal(t, costs.ComputeTime(unitVerificationGroup, 1)+costs.ComputeTime(unitGroupedVerification, 1200), jobTime)
	}
	require.Equal(t, 1, computationCount)
}

func TestRegressionRecoversCostsAndKeepsOthers(t *testing.T) {
	used, err := LoadCosts("ifma")
	require.NoError(t, err)
	regression, random := &Regression{}, rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		sample := task{work: work{unitRound: 1, unitEntry: random.IntN(1000), unitStatus: random.IntN(200)}}
		sample.realTime = time.Duration(50_000 + 300*sample.work[unitEntry] + random.IntN(2001) - 1000)
		regression.addSample(&sample)
	}
	fitted := regression.FitCosts(used).Costs
	require.InDelta(t, 50_000, fitted[unitRound], 200)
	require.InDelta(t, 300, fitted[unitEntry], 1)
	require.InDelta(t, 0.5, fitted[unitStatus], 0.5)
	require.Equal(t, used[unitReviewedEntry:], fitted[unitReviewedEntry:])
}

func TestCostFileMustNameExactlyTheUnits(t *testing.T) {
	costs, err := LoadCosts("avx2")
	require.NoError(t, err)
	encoded, err := json.Marshal(costs)
	require.NoError(t, err)
	loadEdited := func(original, replacement string) (*Costs, error) {
		path := filepath.Join(t.TempDir(), "costs.json")
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(encoded), original, replacement, 1)), 0o600))
		return LoadCosts(path)
	}
	loaded, err := loadEdited("", "")
	require.NoError(t, err)
	require.Equal(t, costs, loaded)
	_, err = loadEdited(`"signing":`, `"signing":-`)
	require.ErrorContains(t, err, `expected the key "signing"`)
	_, err = loadEdited(`{`, `{"singing":1,`)
	require.ErrorContains(t, err, `"singing" is not one of`)
}
