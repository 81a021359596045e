package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/validatortest"
)

func TestOverloadDeclinesOnlyPayersWithLessBalancePerPayment(t *testing.T) {
	f := newFixture(t)
	for wallet := range uint64(validatortest.WalletCount - 1) {
		f.DecidePayment(0, f.CreatePayment(wallet+1, validatortest.SetAmount(genesis.TestWalletBalance-100)))
		f.submitPayment(f.CreatePayment(wallet+1, validatortest.SetSequence(1)))
	}
	f.runWithFullLanes(time.Second)
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(2)))
	if reply := f.takeOnlyReply(); reply.Decline != DeclineOverloaded || reply.Overload != OverloadLanes {
		t.Fatalf("the reply is %+v, expected a decline for the lanes", reply)
	}
	f.submitPayment(f.CreatePayment(0))
	f.expectNoReply()
}

func TestHedgesAndAbandonedSubmissionsAreDeclinedBeforeNewPayments(t *testing.T) {
	f := newFixture(t)
	f.submitBacklog(7)
	f.controller.State = admission.State{Limit: 8, IsOverloaded: true}
	isCancelled := new(atomic.Bool)
	isCancelled.Store(true)
	for _, submission := range []Submission{{IsLowPriority: true}, {IsCancelled: isCancelled}} {
		submission.Payment = f.CreatePayment(validatortest.WalletCount - 1)
		f.Submit(f.Now, submission)
		require.Equal(t, DeclineOverloaded, f.takeOnlyReply().Decline)
	}
	require.False(t, f.isNewPaymentDeclined())
}
