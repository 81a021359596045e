package main

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/amountcsv"
	"voltra.dev/voltra/payment"
)

const rowTimeout = 10 * time.Second

// sendDelayedRows pays one row for each delay, whose payment becomes final after that delay.
func sendDelayedRows(delays ...time.Duration) (statuses []string, repeatCount int) {
	start, rows := time.Now(), make([]amountcsv.ListedPayment, len(delays))
	for index := range rows {
		rows[index].Request.Amount = uint64(index)
	}
	sender := rowSender{sendRequest: func(request payment.Request) (client.Result, error) {
		result, remainingTime := client.Result{Status: payment.StatusFinal}, delays[request.Amount]-time.Since(start)
		if result.IsRepeat = time.Since(start) > 0; result.IsRepeat {
			result.PaidAt = start.Add(delays[request.Amount])
		}
		if time.Sleep(min(remainingTime, rowTimeout)); remainingTime > rowTimeout {
			return client.Result{}, &client.OutcomeUnknownError{Cause: context.DeadlineExceeded}
		}
		return result, nil
	}}
	for _, report := range sender.sendRows(rows) {
		if statuses = append(statuses, report.Status); report.IsRepeat {
			repeatCount++
		}
	}
	return statuses, repeatCount
}

// KB2421
func TestRowWaitsWhileEarlierRowsGetOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		statuses, repeatCount := sendDelayedRows(7*time.Second, 14*time.Second, 21*time.Second, time.Hour)
		require.Equal(t, []string{"final", "final", "final", "unknown"}, statuses)
		require.Zero(t, repeatCount)
		require.Equal(t, 4*rowTimeout, time.Since(start))
	})
}

func TestFailedRepeatOfARowLeavesItUnknown(t *testing.T) {
	var sender rowSender
	var callCount atomic.Int64
	sender.sendRequest = func(payment.Request) (client.Result, error) {
		if sender.outcomeCount.Add(1); callCount.Add(1) == 1 {
			return client.Result{}, &client.OutcomeUnknownError{Cause: context.DeadlineExceeded}
		}
		return client.Result{}, context.Canceled
	}
	require.Equal(t, "unknown", sender.sendRows(make([]amountcsv.ListedPayment, 1))[0].Status)
	require.EqualValues(t, 2, callCount.Load())
}
