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

// KB2424
func TestRowWaitsForTheRowThatCanCreateItsAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, rows := time.Now(), make([]amountcsv.ListedPayment, 5)
		for index, amount := range []uint64{50, 500, 60, 500, 70} {
			rows[index].Request = payment.Request{Amount: amount, Payee: payment.Address{byte(index / 4)}, Reference: payment.Reference{byte(index)}}
		}
		delays := make([]time.Duration, len(rows))
		sender := rowSender{sendRequest: func(request payment.Request) (client.Result, error) {
			delays[request.Reference[0]] = time.Since(start)
			time.Sleep(time.Second)
			return client.Result{Status: payment.StatusFinal}, nil
		}}
		sender.sendRows(rows)
		require.Equal(t, []time.Duration{0, 0, time.Second, 0, 0}, delays)
	})
}
