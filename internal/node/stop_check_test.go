package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

func TestLinkNeedsAnsweredProbesAndARecentStatus(t *testing.T) {
	now := time.Now()
	network := &genesis.Genesis{Validators: make([]genesis.Validator, 5), Parameters: params.Parameters{ValidatorCount: 5, SampleSize: 5}}
	h := newHealth(now, newTestIdentity(network), slog.New(slog.DiscardHandler))
	h.getReport = func() transport.Report {
		return transport.Report{Paths: []transport.PathReport{{}, {IsAnswering: true}, {IsAnswering: true}, {IsAnswering: true}, {}}}
	}
	status := wire.NewMessage(wire.KindStatus)
	h.recordMessage(now.Add(time.Second), transport.Received{From: 3, Payload: status})
	now = now.Add(time.Second + recentWindow)
	h.recordMessage(now, transport.Received{From: 1, Payload: status})
	h.recordMessage(now, transport.Received{From: 2, Payload: wire.NewMessage(wire.KindSurveyReply)})
	h.recordMessage(now, transport.Received{From: 4, Payload: status})
	require.Nil(t, h.listLinks(h.view.Load(), now), "the validator does not vote")
	h.setStatus(now, replica.Status{State: replica.StateVoting, IsReady: true, ContactDuration: time.Minute})
	require.Equal(t, []bool{false, true, false, false, false}, h.listLinks(h.view.Load(), now))
}

func TestStopLeavesAtMostAFifthAbsent(t *testing.T) {
	for validatorCount, requiredCount := range map[int]int{4: 4, 5: 4, 20: 16, 2000: 1601} {
		parameters := params.Parameters{ValidatorCount: validatorCount, FaultyCount: validatorCount / 5, SampleSize: min(validatorCount, 196)}
		require.True(t, buildStopCheck(&linksurvey.Result{ConnectedCount: requiredCount}, nil, parameters).IsSafe, validatorCount)
		require.False(t, buildStopCheck(&linksurvey.Result{ConnectedCount: requiredCount - 1}, nil, parameters).IsSafe, validatorCount)
	}
}

// KB2310
func TestStopCheckEndsWithItsConfiguration(t *testing.T) {
	network := &genesis.Genesis{Validators: make([]genesis.Validator, 5), Parameters: params.Parameters{ValidatorCount: 5, SampleSize: 5}}
	n := &node{health: newHealth(time.Now(), newTestIdentity(network), slog.New(slog.DiscardHandler))}
	ended := make(chan struct{})
	n.health.view.Store(&memberView{surveyor: linksurvey.New(linksurvey.Config{ValidatorCount: 5}), ended: ended})
	done, getResult := n.StartStopCheck()
	close(ended)
	select {
	case <-done:
	case <-time.After(linksurvey.MaxWait):
		t.Fatal("the check outlasts its configuration")
	}
	require.False(t, getResult().IsSafe)
	require.Contains(t, getResult().Message, "repeat the check")
}
