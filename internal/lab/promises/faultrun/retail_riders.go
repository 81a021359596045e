package faultrun

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/payment"
)

const (
	purchaseAmount, refundAmount = 100, 40
	// theftInterval is the time between two payments of a leaked key.
	theftInterval = 100 * time.Millisecond
)

// rider is one account with its shop, its recovery key and a thief who has its first key.
type rider struct {
	*retail
	index     int
	sdk       *client.Client
	address   payment.Address
	startedAt time.Time
	// key is firstKey until its replacement.
	firstKey, key, recoveryKey, shopKey *payment.Key
	wallet, recoveryWallet, shopWallet  *client.Wallet
	wallets                             []*client.Wallet
	// deposit is a reserve for the shop, from which nothing is captured.
	deposit client.ReserveStatus
	// holdings holds the accounts, apart from the shop's and the operator's, that can have the rider's money.
	holdings map[payment.Address]bool
	// shopRevenue is what the verified outcomes imply.
	shopRevenue uint64
}

func (c *rider) deriveKey(role string) *payment.Key {
	return payment.NewKey(sha256.Sum256(fmt.Appendf(nil, "%s of rider %d", role, c.index)))
}

func (s *retail) newRider(index int) *rider {
	c := &rider{retail: s, index: index, sdk: s.clients[index], startedAt: time.Now(), firstKey: s.getReservedKey(1 + 2*index), shopKey: s.getReservedKey(2 + 2*index)}
	c.key, c.address, c.recoveryKey = c.firstKey, c.firstKey.GetAddress(), c.deriveKey("recovery")
	c.holdings = map[payment.Address]bool{c.address: true, c.recoveryKey.GetAddress(): true, c.deriveKey("thief").GetAddress(): true}
	c.wallet, c.recoveryWallet, c.shopWallet = c.openWallet(c.key), c.openWallet(c.recoveryKey), c.openWallet(c.shopKey)
	return c
}

func (c *rider) openWallet(key *payment.Key) *client.Wallet {
	wallet, err := client.OpenWallet(client.WalletConfig{Client: c.sdk, Key: key, Path: c.getPath("%.12s.wallet", key.GetPublicKey())})
	if c.requireSuccess(err); err == nil {
		c.wallets = append(c.wallets, wallet)
	}
	return wallet
}

// computeKeyRecord returns the address of one of the rider's key records. A test wallet's number is its account index.
func (c *rider) computeKeyRecord(recordType payment.KeyRecordType, key payment.Address) payment.Address {
	return payment.ComputeKeyRecord(recordType, c.address, uint32(c.network.Genesis.Accounts.Count-2-2*c.index), key)
}

// createKeyRecord repeats create until the record is in effect.
func (c *rider) createKeyRecord(record payment.Address, create func(context.Context) (client.Result, error)) {
	c.holdings[record] = true
	c.repeatStep("create a key record", func(ctx context.Context) error {
		if _, err := create(ctx); !errors.Is(err, client.ErrKeyRecorded) {
			return err
		}
		return nil
	})
}

func (c *rider) prepareAccount() {
	recovery := c.recoveryKey.GetAddress()
	c.createKeyRecord(c.computeKeyRecord(payment.RecordFirstRecovery, recovery), func(ctx context.Context) (client.Result, error) {
		return c.wallet.SetRecoveryAccount(ctx, c.address, recovery)
	})
	_, c.deposit = c.openReserve("deposit", c.shopKey.GetAddress(), depositAmount, time.Now().Add(depositLifetime))
}

// makePurchase replaces the key in the rider's round for that. It then buys, and gets two refunds, each requested twice. A third would exceed the sale.
func (c *rider) makePurchase(round int) {
	if c.index%c.roundCount == round {
		c.replaceKey()
	}
	reference, _ := client.NewReference()
	request := payment.Request{Payee: c.shopKey.GetAddress(), Amount: purchaseAmount, Reference: reference, ExpiresAt: uint64(time.Now().Add(time.Hour).Unix())}
	var sale payment.Signed
	c.repeatStep("make a purchase", func(ctx context.Context) (err error) {
		if request.LastEpoch == 0 {
			if request.LastEpoch, err = c.sdk.ComputeLastEpoch(ctx, stepTimeout); err != nil {
				return err
			}
		}
		sale, _, err = c.wallet.Send(ctx, request)
		return err
	})
	var running sync.WaitGroup
	for _, id := range []string{"first", "second", "first", "second"} {
		running.Go(func() {
			c.repeatStep("pay a refund", func(ctx context.Context) error {
				_, _, err := c.shopWallet.Refund(ctx, payment.Refund{Sale: sale, ID: id, Amount: refundAmount})
				return err
			})
		})
	}
	running.Wait()
	_, _, err := c.shopWallet.Refund(c.ctx, payment.Refund{Sale: sale, ID: "third", Amount: refundAmount})
	if declined, _ := errors.AsType[*client.DeclinedError](err); (declined == nil || declined.Code != client.CodeRefundExceedsSale) && c.ctx.Err() == nil {
		c.addViolation(promises.PromiseRefunds, "a refund beyond the amount of its sale has the result %v", err)
	}
	c.shopRevenue += purchaseAmount - 2*refundAmount
}

// replaceKey replaces the first key while a thief uses it. What the thief signs afterwards pays an account of its own.
func (c *rider) replaceKey() {
	newKey := c.deriveKey("replacement").WithAccount(c.address)
	stopTheft := c.startTheft(c.deriveKey("thief").GetAddress())
	c.createKeyRecord(c.computeKeyRecord(payment.RecordSigner, newKey.GetPublicKey()), func(ctx context.Context) (client.Result, error) {
		return c.recoveryWallet.ReplaceKey(ctx, c.address, newKey.GetPublicKey())
	})
	stopTheft()
	stopTheft = c.startTheft(c.deriveKey("late thief").GetAddress())
	c.sleepFor(3 * time.Second)
	stopTheft()
	c.key, c.wallet = newKey, c.openWallet(newKey)
}

// startTheft posts payments of the first key to every validator in turn: ranged ones to payee, rivals
// for the next coins, and records that name the thief as the recovery account and as the signer.
func (c *rider) startTheft(payee payment.Address) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		lastEpoch, _ := c.sdk.ComputeLastEpoch(ctx, stepTimeout) // Without it, the thief signs only exact payments.
		account, _ := c.sdk.GetUnverifiedAccount(ctx, c.address)
		for count := 0; promises.SleepFor(ctx, theftInterval); count++ {
			reference, _ := client.NewReference()
			fields := payment.Payment{Payee: payee, Amount: 1, Reference: reference, ExpiresAt: uint64(time.Now().Add(time.Hour).Unix()), Sequence: account.NextSequence + uint64(count/4)}
			if count%2 == 0 && lastEpoch != 0 {
				fields.Kind, fields.Sequence, fields.LastEpoch = payment.KindTransfer, 0, lastEpoch
			}
			if count%5 == 0 {
				fields.Payee = c.computeKeyRecord(payment.RecordFirstRecovery+payment.KeyRecordType(count%3), payee)
			}
			signed, _ := c.firstKey.Sign(c.sdkNetwork.GetID(), fields)
			running.Go(func() {
				c.sendRequest(ctx, count%c.options.ValidatorCount, "/v1/payments", signed.AppendJSON(nil), nil)
			})
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// auditAccounts requires that the rider's accounts, its shop and its captures add up to its opening balance.
func (c *rider) auditAccounts(captured uint64) {
	revenue := c.readBalance(c.shopKey.GetAddress()) - genesis.TestWalletBalance
	total, lateTheft := captured+revenue, c.readBalance(c.deriveKey("late thief").GetAddress())
	for address := range c.holdings {
		total += c.readBalance(address)
	}
	switch {
	case c.ctx.Err() != nil:
	case lateTheft != 0:
		c.addViolation(promises.PromiseReplacedKey, "the replaced key of %s has spent %d", c.address, lateTheft)
	case revenue != c.shopRevenue:
		c.addViolation(promises.PromiseRefunds, "the shop of %s has gained %d, expected %d from its sales and refunds", c.address, revenue, c.shopRevenue)
	case total != genesis.TestWalletBalance:
		c.addViolation(promises.PromiseConstantSupply, "the accounts and payments of %s add up to %d, expected %d", c.address, total, genesis.TestWalletBalance)
	default:
		c.logStep("rider %d adds up; its thief has taken %d before the replacement", c.index, c.readBalance(c.deriveKey("thief").GetAddress()))
	}
}
