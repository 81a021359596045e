package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/validatortest"
)

func TestFaultyFifthOf2000ValidatorsGetsNoAnswerToNames(t *testing.T) {
	const validatorCount, faultyCount = 2000, 400
	f := newFixture(t)
	config, members := f.config, *f.config.Members
	members.Validators, config.Members = make([]membership.Validator, validatorCount), &members
	attestor, request := NewAttestor(config), encodeEntryRequest(slices.Repeat([]entryLocation{{epoch: validatortest.OpenEpoch}}, 100)...)
	spend := f.CreatePayment(1)
	f.DecidePayment(0, spend)
	for gateway := range protocol.ValidatorIndex(faultyCount) {
		for range 200 {
			attestor.HandleRequest(f.Now, gateway, request)
		}
	}
	require.Empty(t, attestor.due)
	const honestShare = maxEntriesPerPeriod / validatorCount
	for range honestShare {
		attestor.HandleRequest(f.Now, faultyCount, encodeAttestationRequest(spend))
	}
	require.Len(t, attestor.due, honestShare, "answers to an honest gateway")
}

// The times are literals, so that a change to overdueTime or overdueTimeouts fails this test.
func TestLoadSheddingStartsAtTheDocumentedTime(t *testing.T) {
	for sheddingTime, runFor := range map[time.Duration]func(*fixture, time.Duration){
		400 * time.Millisecond:  (*fixture).runWithFullLanes,
		1200 * time.Millisecond: (*fixture).runFor,
	} {
		f := newFixture(t)
		f.submitBacklog(2 * minOverdueCount)
		runFor(f, sheddingTime)
		require.EqualValues(t, maxTrackedPayments, f.controller.limit, "limit after %v", sheddingTime)
		runFor(f, validatortest.TickInterval)
		require.True(t, f.isNewPaymentDeclined(), "no decline one tick after %v", sheddingTime)
	}
}
