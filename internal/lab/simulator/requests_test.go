package simulator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

func TestEveryRepeatedRequestHasAnOutcome(t *testing.T) {
	t.Parallel()
	config := GetSmallConfig(1, 7)
	config.RangedPercent, config.RepeatPercent, config.Seconds = MixedRangedPercent, MixedRepeatPercent, 20
	counts := map[workload.Result]int{}
	for _, record := range runSuccessfully(t, config).History.Payments {
		if record.IsRanged {
			counts[record.Result]++
		}
	}
	require.Zero(t, counts[workload.ResultUnknown], "%v", counts)
	require.Positive(t, min(counts[workload.ResultFinal], counts[workload.ResultDuplicate], counts[workload.ResultRefused]), "%v", counts)
}

// A flooding batcher also replays the payments at further coins.
func TestRequestIsPaidAtMostOnceUnderRandomFaults(t *testing.T) {
	modes := []scenario.FaultyMode{scenario.FaultyNone, scenario.FaultyFlood, scenario.FaultyEquivocate, scenario.FaultyFalseVoids, scenario.FaultyMixed}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := getLyingConfig(seed, []int{5, 7, 10, 11}[seed%4], modes[seed%5])
			config.RangedPercent, config.RepeatPercent, config.DoubleSpendPercent, config.Seconds = MixedRangedPercent, MixedRepeatPercent, 10, 10
			config.Faults = GenerateFaults(config, 3)
			runSuccessfully(t, config)
		})
	}
}

func TestCheckerFindsSecondSettlementOfRequest(t *testing.T) {
	buildEntry := func(nonce uint16, sequence uint64, edit func(*payment.Payment)) *lane.Payment {
		signed := payment.Signed{Payment: payment.Payment{Kind: payment.KindTransfer, Amount: 1, LastEpoch: 9, Nonce: nonce, Sequence: sequence}}
		if edit != nil {
			edit(&signed.Payment)
		}
		return new(lane.NewPayment(payment.NetworkID{}, &signed))
	}
	buildFinal := func(entry *lane.Payment) observedOutcome {
		return observedOutcome{payment: entry, epoch: 1, status: payment.StatusFinal, hasCoin: true}
	}
	first := buildEntry(0, 1, nil)
	replaceFirst := func(fields *payment.Payment) {
		fields.Amount, fields.Replaced = 2, payment.NewReplacedRequests(first.GetRequestKey())
	}
	for name, test := range map[string]struct {
		outcome        observedOutcome
		expectedDetail string
	}{
		"duplicate":            {observedOutcome{payment: buildEntry(1, 0, nil), epoch: 1, status: payment.StatusDuplicate}, ""},
		"early duplicate":      {observedOutcome{payment: buildEntry(1, 0, nil), status: payment.StatusDuplicate}, "does not hold it"},
		"duplicate of itself":  {observedOutcome{payment: first, epoch: 1, status: payment.StatusDuplicate}, "it is final"},
		"refused signature":    {observedOutcome{payment: buildEntry(1, 0, nil), status: payment.StatusRefused}, "both paid and refused"},
		"second coin":          {buildFinal(buildEntry(0, 2, nil)), "final with the sequence number 1"},
		"second signature":     {buildFinal(buildEntry(1, 2, nil)), "has settled its request"},
		"late void":            {buildFinal(buildEntry(0, 2, func(fields *payment.Payment) { *fields = fields.GetVoidEntry() })), "has settled its request"},
		"replaced before paid": {buildFinal(buildEntry(0, 0, replaceFirst)), "has replaced it"},
	} {
		var details []string
		c := newChecker(&history.History{}, func(_ history.Promise, detail string) { details = append(details, detail) })
		c.checkTransition(observedTransition{transition: &ledger.Transition{Header: &ledger.Header{Number: 1}, Applied: []*lane.Payment{first}}})
		if c.checkOutcome(test.outcome); test.expectedDetail == "" {
			require.Empty(t, details, name)
		} else {
			require.Contains(t, fmt.Sprint(details), test.expectedDetail, name)
		}
	}
}
