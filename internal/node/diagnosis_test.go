package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/params"
)

func newDiagnosedStatus(edit func(*api.Status)) *api.Status {
	status := &api.Status{ValidatorCount: 10, WireVersion: 2, IsReady: true, HighestCertificate: 50, HeardPeerCount: 9, SampleResponseRate: 0.8, ClockOffsetMillis: 300}
	status.State, status.Checkpoint = "voting", 50
	edit(status)
	status.Diagnosis = diagnoseStatus(status, params.Parameters{SampleSize: 10, Alpha: 7, Quorum: 7}, status.Checkpoint == 0)
	return status
}

func keepHealthy(*api.Status)        {}
func stallNetwork(s *api.Status)     { s.CheckpointAgeMillis, s.HeardPeerCount = 60_000, 3 }
func isolateValidator(s *api.Status) { s.CheckpointAgeMillis, s.HeardPeerCount = 60_000, 0 }

func TestDiagnosisSeparatesValidatorFromNetwork(t *testing.T) {
	for _, test := range []struct {
		fault api.Fault
		code  string
		edit  func(*api.Status)
	}{
		{api.FaultNone, "healthy", keepHealthy},
		{api.FaultValidator, "starting", func(s *api.Status) { s.Checkpoint, s.IsReady, s.HeardPeerCount = 0, false, 0 }},
		{api.FaultValidator, "starting", func(s *api.Status) { s.Checkpoint, s.HighestCertificate, s.SampleResponseRate = 0, 0, 0.6 }},
		{api.FaultValidator, "isolated", isolateValidator},
		{api.FaultValidator, "catching_up", func(s *api.Status) { s.State, s.IsReady, s.HighestCertificate = "syncing", false, 90 }},
		{api.FaultValidator, "joining", func(s *api.Status) { s.State, s.IsReady = "following", false }},
		{api.FaultValidator, "not_ready", func(s *api.Status) { s.IsReady = false }},
		{api.FaultValidator, "slow_disk", func(s *api.Status) { s.FsyncMillis = 450 }},
		{api.FaultValidator, "clock_skew", func(s *api.Status) { s.ClockOffsetMillis = -60_000 }},
		{api.FaultNetwork, "stalled", stallNetwork},
		{api.FaultNetwork, "stalled_stale", func(s *api.Status) { stallNetwork(s); s.IsStale, s.IsReady = true, false }},
		{api.FaultNetwork, "low_response", func(s *api.Status) { s.SampleResponseRate = 0.6 }},
	} {
		if diagnosis := newDiagnosedStatus(test.edit).Diagnosis; diagnosis.Fault != test.fault || diagnosis.Code != test.code {
			t.Errorf("diagnosis is %+v, expected %s of the %s", diagnosis, test.code, test.fault)
		}
	}
}

func TestStallNamesTheReasonWhyAValidatorDoesNotVote(t *testing.T) {
	status := newDiagnosedStatus(func(s *api.Status) {
		stallNetwork(s)
		s.State, s.Detail = "syncing", "the stale test has 3 of 4 replies"
	})
	require.Contains(t, status.Diagnosis.Message, status.Detail)
}

func TestPeersCorrectTheDiagnosis(t *testing.T) {
	for _, test := range []struct {
		own, peer func(*api.Status)
		fault     api.Fault
		code      string
	}{
		{stallNetwork, keepHealthy, api.FaultValidator, "partitioned"},
		{stallNetwork, stallNetwork, api.FaultNetwork, "stalled"},
		{isolateValidator, isolateValidator, api.FaultNetwork, "stalled"},
		{isolateValidator, keepHealthy, api.FaultValidator, "isolated"},
		{isolateValidator, func(s *api.Status) { s.NetworkID[0] = 1 }, api.FaultValidator, "wrong_genesis"},
		{isolateValidator, func(s *api.Status) { s.WireVersion = 3 }, api.FaultValidator, "version_mismatch"},
		{isolateValidator, func(s *api.Status) { s.WireVersion = 1 }, api.FaultNetwork, "version_mismatch"},
		{stallNetwork, func(s *api.Status) { stallNetwork(s); s.WireVersion = 3 }, api.FaultValidator, "version_mismatch"},
		{func(s *api.Status) { s.FsyncMillis = 450 }, func(s *api.Status) { s.WireVersion = 1 }, api.FaultValidator, "slow_disk"},
		{keepHealthy, stallNetwork, api.FaultNone, "healthy"},
	} {
		diagnosis := CompareWithPeers(newDiagnosedStatus(test.own), []*api.Status{newDiagnosedStatus(test.peer)})
		if diagnosis.Fault != test.fault || diagnosis.Code != test.code {
			t.Errorf("diagnosis is %+v, expected %s of the %s", diagnosis, test.code, test.fault)
		}
	}
}
