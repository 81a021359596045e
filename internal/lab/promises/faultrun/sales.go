package faultrun

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/payment"
)

const (
	customerCount = 10
	// Each customer has three test wallets: its own, its shop's, and one that tops it up.
	walletsPerCustomer = 3
	// saleTimeout is the promised time to a verified refusal, and to the finality of the next purchase.
	saleTimeout = 5 * time.Second
	saleAmount  = 10
)

// violation is a finding of a scenario's own checks.
type violation struct {
	promise promises.Promise
	message string
}

// customer drives the Go SDK as one payer and one shop.
type customer struct {
	*run
	walletConfig    client.WalletConfig
	wallet          *client.Wallet
	terminal        *client.Client
	shopKey, funder *payment.Key
	// balance, funderSequence and revenue are what the verified outcomes imply.
	balance, funderSequence, revenue uint64
	refused                          []payment.Signed
	paid                             map[payment.Request]payment.Signed
	slowestRefusal, slowestPurchase  time.Duration
	violations                       []violation
}

// injectSales repeats failed sales, each followed by a purchase, under honest validators, liars and
// a crashed fifth. It then restarts all validators, and tries to charge every sale again.
func injectSales(r *run) {
	network, err := client.ParseNetwork(r.network.Genesis.Encode())
	r.requireSuccess(err)
	var customers []*customer
	for index := 0; index < customerCount && r.ctx.Err() == nil; index++ {
		created, err := r.newCustomer(network, index)
		if r.requireSuccess(err); err == nil {
			defer created.closeClients()
			customers = append(customers, created)
		}
	}
	runAll := func(step func(index int, current *customer)) {
		var group sync.WaitGroup
		for index, current := range customers {
			group.Go(func() { step(index, current) })
		}
		group.Wait()
	}
	runSales := func(index int, current *customer) {
		for offset := range failedSales {
			failedSales[(index+offset)%len(failedSales)](current)
			current.makePurchase()
		}
	}
	runAll(runSales)
	r.setFaultyMode(scenario.FaultyMixed)
	runAll(runSales)
	r.setFaultyMode(scenario.FaultyNone)
	restart := interruptByKill(r, r.faulty...)
	runAll(runSales)
	r.holdFault(0, restart)
	r.interruptAll(interruptByKill, time.Second)
	runAll(func(_ int, current *customer) { current.auditSales() })
	for _, current := range customers {
		r.logStep("%d refused sales within %v, %d purchases within %v", len(current.refused), current.slowestRefusal, len(current.paid), current.slowestPurchase)
		r.violations = append(r.violations, current.violations...)
	}
}

func (r *run) newCustomer(network *client.Network, index int) (*customer, error) {
	getKey := func(offset int) *payment.Key { return r.getReservedKey(index*walletsPerCustomer + offset) }
	config := client.Config{Network: network, Gateways: r.listGateways(index), Timeout: saleTimeout}
	terminal, terminalError := client.New(config)
	payer, payerError := client.New(config)
	if err := errors.Join(terminalError, payerError); err != nil {
		return nil, err
	}
	c := &customer{
		run: r, terminal: terminal, shopKey: getKey(1), funder: getKey(2), balance: genesis.TestWalletBalance, paid: map[payment.Request]payment.Signed{},
		walletConfig: client.WalletConfig{Client: payer, Key: getKey(0), Path: filepath.Join(r.options.Directory, fmt.Sprintf("customer-%d.wallet", index))},
	}
	var err error
	c.wallet, err = client.OpenWallet(c.walletConfig)
	return c, err
}

func (c *customer) closeClients() {
	c.requireSuccess(c.wallet.Close())
	c.walletConfig.Client.Close()
	c.terminal.Close()
}

func (c *customer) addViolation(promise promises.Promise, format string, arguments ...any) {
	c.violations = append(c.violations, violation{promise, fmt.Sprintf("at %s: %s", c.recorder.GetElapsed(), fmt.Sprintf(format, arguments...))})
}

// failedSales lists the ways in which a sale ends unpaid.
var failedSales = []func(*customer){
	func(c *customer) { // The shop submits an unfunded payment.
		signed, _ := c.signSale(c.balance + 1)
		c.expectRefusal(signed, func() (client.Result, error) { return c.terminal.Submit(c.ctx, signed, client.ExpectAnySale()) })
		c.addFunds()
	},
	func(c *customer) { // The wallet sends an unfunded payment.
		var signed payment.Signed
		c.expectRefusal(&signed, func() (result client.Result, err error) {
			request, _ := c.newRequest(c.balance + 1)
			signed, result, err = c.wallet.Send(c.ctx, request)
			return result, err
		})
		c.addFunds()
	},
	func(c *customer) {
		signed, _ := c.signSale(saleAmount)
		c.expectRefusal(signed, func() (client.Result, error) { return c.terminal.CancelWithKey(c.ctx, signed, c.shopKey) })
	},
	func(c *customer) {
		signed, secret := c.signSale(saleAmount)
		c.expectRefusal(signed, func() (client.Result, error) { return c.terminal.CancelWithSecret(c.ctx, signed, secret) })
	},
	func(c *customer) { // The shop never submits the payment, so the next purchase must cancel it.
		signed, _ := c.signSale(saleAmount)
		c.refused = append(c.refused, *signed)
	},
}

func (c *customer) newRequest(amount uint64) (payment.Request, payment.Secret) {
	reference, secret := client.NewReference()
	return payment.Request{Payee: c.shopKey.GetAddress(), Amount: amount, Reference: reference, ExpiresAt: uint64(time.Now().Add(time.Hour).Unix())}, secret
}

func (c *customer) signSale(amount uint64) (*payment.Signed, payment.Secret) {
	request, secret := c.newRequest(amount)
	signed, err := c.wallet.Sign(c.ctx, request)
	c.requireSuccess(err)
	return &signed, secret
}

func (c *customer) expectRefusal(signed *payment.Signed, submit func() (client.Result, error)) {
	start := time.Now()
	result, err := submit()
	c.slowestRefusal = max(c.slowestRefusal, time.Since(start))
	if result.Status == payment.StatusRefused {
		c.refused = append(c.refused, *signed)
	} else {
		c.addViolation(promises.PromiseNextPurchase, "payment %s is %s, expected a verified refusal within %v: %v", result.PaymentID, result.Status, saleTimeout, err)
	}
}

// addFunds makes the last unfunded payment affordable.
func (c *customer) addFunds() {
	signed, _ := c.funder.Sign(c.network.Genesis.NetworkID, payment.Payment{
		Sequence: c.funderSequence, Payee: c.walletConfig.Key.GetAddress(), Amount: 100 * saleAmount, ExpiresAt: uint64(time.Now().Add(time.Hour).Unix()),
	})
	ctx, cancel := context.WithTimeout(c.ctx, recoveryTimeout)
	defer cancel()
	_, err := c.terminal.Submit(ctx, &signed, client.ExpectAnySale())
	c.requireSuccess(err)
	c.funderSequence, c.balance = c.funderSequence+1, c.balance+signed.Amount
}

func (c *customer) makePurchase() {
	request, _ := c.newRequest(saleAmount)
	start := time.Now()
	signed, _, err := c.wallet.Send(c.ctx, request)
	c.slowestPurchase = max(c.slowestPurchase, time.Since(start))
	if err != nil {
		c.addViolation(promises.PromiseNextPurchase, "the purchase after a failed sale is not final within %v: %v", saleTimeout, err)
		ctx, cancel := context.WithTimeout(c.ctx, recoveryTimeout)
		defer cancel()
		signed, _, err = c.wallet.Send(ctx, request) // The audit needs the outcome.
		c.requireSuccess(err)
	}
	c.paid[request], c.balance, c.revenue = signed, c.balance-saleAmount, c.revenue+saleAmount
}

// auditSales submits every refused payment and repeats every paid request. Neither may move money.
func (c *customer) auditSales() {
	c.requireSuccess(c.wallet.Close())
	reopened, err := client.OpenWallet(c.walletConfig)
	if c.requireSuccess(err); err != nil {
		return
	}
	c.wallet = reopened
	for _, signed := range c.refused {
		if result, _ := c.terminal.Submit(c.ctx, &signed, client.ExpectAnySale()); result.Status == payment.StatusFinal {
			c.addViolation(promises.PromiseNotPaid, "payment %s of a failed sale is final", result.PaymentID)
		}
	}
	for request, expected := range c.paid {
		if signed, _, err := c.wallet.Send(c.ctx, request); signed != expected || err != nil {
			c.addViolation(promises.PromisePayOnce, "a retry of reference %s has sequence number %d, expected %d: %v", request.Reference, signed.Sequence, expected.Sequence, err)
		}
	}
	c.sleepFor(2 * time.Second) // An account read can be 1 s old.
	for key, expected := range map[payment.Signer]uint64{c.walletConfig.Key: c.balance, c.shopKey: genesis.TestWalletBalance + c.revenue} {
		account, err := c.terminal.GetAccount(c.ctx, key.GetAddress())
		if c.requireSuccess(err); err == nil && account.Balance != expected {
			c.addViolation(promises.PromiseNotPaid, "account %s has %d, expected %d from the final payments", key.GetAddress(), account.Balance, expected)
		}
	}
}
