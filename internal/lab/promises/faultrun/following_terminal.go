package faultrun

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/payment"
)

const (
	// followingWalletCount test wallets are the payer and the payee of startFollowingTerminal.
	followingWalletCount = 2
	followingInterval    = 200 * time.Millisecond
)

// startFollowingTerminal pays through the Go SDK, which starts with only the genesis and prefers the liars as gateways.
// Its result ends the payments, and checks the payer's proven account.
func (r *run) startFollowingTerminal() (finish func()) {
	sdk := r.newClient(slices.Concat(r.listURLs(r.faulty), r.network.GetAPIURLs()))
	if sdk == nil {
		return func() {}
	}
	getKey := func(offset int) *payment.Key {
		return payment.NewKey(genesis.DeriveTestWalletSeed(uint64(r.network.Genesis.Accounts.Count - 1 - offset)))
	}
	payer, fields := getKey(0), payment.Payment{Payee: getKey(1).GetAddress(), Amount: 1, ExpiresAt: uint64(time.Now().Add(time.Hour).Unix())}
	ctx, stop := context.WithCancel(r.ctx)
	var payments sync.WaitGroup
	payments.Go(func() {
		for ; promises.SleepFor(ctx, followingInterval); fields.Sequence++ {
			signed, _ := payer.Sign(r.manifest.NetworkID, fields)
			if _, err := sdk.Submit(r.ctx, &signed, client.ExpectAnySale()); err != nil {
				r.requireSuccess(fmt.Errorf("payment %d through the SDK: %w", fields.Sequence, err))
			}
		}
	})
	return func() {
		defer sdk.Close()
		stop()
		payments.Wait()
		account, err := sdk.GetAccount(r.ctx, payer.GetAddress())
		if err == nil && (!account.IsVerified || account.NextSequence != fields.Sequence) {
			err = fmt.Errorf("the SDK's payer has the account %+v, expected a verified one after %d payments", account, fields.Sequence)
		}
		r.requireSuccess(err)
		r.logStep("the SDK has verified %d payments", fields.Sequence)
	}
}

// newClient returns a client that knows only the genesis, or nil after it has failed the run.
func (r *run) newClient(gateways []string) (sdk *client.Client) {
	network, err := client.LoadNetwork(r.manifest.GenesisPath)
	if err == nil {
		sdk, err = client.New(client.Config{Network: network, Gateways: gateways, Timeout: recoveryTimeout})
	}
	r.requireSuccess(err)
	return sdk
}
