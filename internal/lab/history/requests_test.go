package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lab/workload"
)

func TestPayerPaysRequestAtMostOnce(t *testing.T) {
	const final, duplicate, refused, unknown = workload.ResultFinal, workload.ResultDuplicate, workload.ResultRefused, workload.ResultUnknown
	for name, test := range map[string]struct {
		first, second            workload.Result
		secondNonce              uint16
		isCancellation           bool
		debitCount, nextSequence uint64
		expected                 []Promise
	}{
		"same bytes":                   {final, final, 0, false, 1, 1, nil},
		"second device":                {final, duplicate, 1, false, 1, 1, nil},
		"only the duplicate is known":  {unknown, duplicate, 1, false, 1, 1, nil},
		"cancelled":                    {refused, refused, 0, true, 0, 1, nil},
		"two signatures are final":     {final, final, 1, false, 1, 1, []Promise{PromisePayOnce}},
		"paid and refused":             {duplicate, refused, 1, false, 1, 1, []Promise{PromisePayOnce}},
		"duplicate of itself":          {final, duplicate, 0, false, 1, 1, []Promise{PromisePayOnce}},
		"applied twice":                {final, final, 0, false, 2, 2, []Promise{PromiseSnapshot}},
		"applied twice without answer": {unknown, unknown, 1, false, 2, 2, []Promise{PromiseSnapshot}},
		"duplicate without a debit":    {unknown, duplicate, 1, false, 0, 0, []Promise{PromiseDurability}},
		"debit after the cancellation": {refused, refused, 0, true, 1, 1, []Promise{PromiseSnapshot}},
	} {
		item := workload.Item{Payer: 1, Payee: 2, Amount: 10, IsRanged: true}
		repeat := item
		repeat.Index, repeat.Nonce, repeat.IsCancellation = 1, test.secondNonce, test.isCancellation
		record := History{
			TotalSupply: 1 << 30, Payments: []Payment{{Item: item, Result: test.first, Epoch: 2}, {Item: repeat, Result: test.second, Epoch: 2}},
			Accounts: []Account{{Wallet: 1, Balance: workload.WalletBalance - 10*test.debitCount, NextSequence: test.nextSequence}},
		}
		var violated []Promise
		for _, violation := range record.Check().Violations {
			violated = append(violated, violation.Promise)
		}
		require.Equal(t, test.expected, violated, name)
	}
}
