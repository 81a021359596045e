package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

const (
	demoWalletCount  = 4
	demoStartTimeout = time.Minute
	demoTimeout      = 30 * time.Second
)

// demoSale is one payment of the demo, and its verified outcome.
type demoSale struct {
	Shop          string         `json:"shop"`
	PaymentID     payment.ID     `json:"payment_id"`
	Amount        uint64         `json:"amount,string"`
	Status        payment.Status `json:"status"`
	Reason        payment.Reason `json:"reason,omitempty"`
	LatencyMillis int64          `json:"latency_ms"`

	signed payment.Signed
}

type demoResult struct {
	ValidatorCount int         `json:"validator_count"`
	StartMillis    int64       `json:"start_ms"`
	Payment        demoSale    `json:"payment"`
	Repeat         demoSale    `json:"repeat"`
	DoubleSpend    [2]demoSale `json:"double_spend"`
}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Make a payment, a repeat of it and a double spend on a temporary devnet",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !cli.IsJSON(command) {
				command.PrintErrf("Starting %d validator processes...\n", devnet.DefaultValidatorCount)
			}
			result, err := runDemo(command)
			if err != nil {
				return err
			}
			return errors.Join(cli.Print(command, result, result.formatText()), result.checkOutcomes())
		},
	}
}

func runDemo(command *cobra.Command) (_ *demoResult, err error) {
	directory, err := os.MkdirTemp("", "voltra-demo-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	start := time.Now()
	ctx, cancel := context.WithTimeout(command.Context(), demoStartTimeout)
	defer cancel()
	network, err := devnet.Start(ctx, devnet.Options{Directory: directory, WalletCount: demoWalletCount, Logger: newCommandLogger(command)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, network.Stop()) }()
	result := &demoResult{ValidatorCount: len(network.Genesis.Validators), StartMillis: time.Since(start).Milliseconds()}
	return result, result.makePayments(command.Context(), network.GetManifest().GenesisPath, network.GetAPIURLs())
}

// makePayments uses wallet 0 as the honest payer, wallet 1 as the double spender, and wallets 2 and 3 as shops.
func (r *demoResult) makePayments(ctx context.Context, genesisPath string, gateways []string) error {
	network, err := client.LoadNetwork(genesisPath)
	if err != nil {
		return err
	}
	expiresAt := uint64(time.Now().Add(3 * demoTimeout).Unix())
	// Without lastEpoch the payment has sequence number 0.
	newSale := func(shop string, payerIndex, shopIndex, amount, lastEpoch uint64, nonce uint16) demoSale {
		sale := demoSale{Shop: shop, Amount: amount}
		fields := payment.Payment{Payee: payment.NewKey(genesis.DeriveTestWalletSeed(shopIndex)).GetAddress(), Amount: amount, ExpiresAt: expiresAt}
		if lastEpoch != 0 {
			fields.Kind, fields.LastEpoch, fields.Nonce = payment.KindTransfer, lastEpoch, nonce
		}
		sale.signed, sale.PaymentID = payment.NewKey(genesis.DeriveTestWalletSeed(payerIndex)).Sign(network.GetID(), fields)
		return sale
	}
	for index, sale := range []*demoSale{&r.Payment, &r.Repeat} {
		*sale = newSale("cafe", 0, 2, 350, payment.MaxLifetimeEpochs, uint16(index)) // The network has just started at epoch 0.
		if err := sale.submitPayment(ctx, network, gateways); err != nil {
			return err
		}
	}

	// Each shop has its own gateways, so neither validator sees both rivals arrive.
	r.DoubleSpend = [2]demoSale{newSale("cafe", 1, 2, genesis.TestWalletBalance, 0, 0), newSale("bookshop", 1, 3, genesis.TestWalletBalance, 0, 0)}
	var failures [2]error
	var shops sync.WaitGroup
	shops.Go(func() { failures[0] = r.DoubleSpend[0].submitPayment(ctx, network, gateways[:len(gateways)/2]) })
	shops.Go(func() { failures[1] = r.DoubleSpend[1].submitPayment(ctx, network, gateways[len(gateways)/2:]) })
	shops.Wait()
	return errors.Join(failures[:]...)
}

// submitPayment acts as the shop's terminal, and records the verified outcome.
func (s *demoSale) submitPayment(ctx context.Context, network *client.Network, gateways []string) error {
	terminal, err := client.New(client.Config{Network: network, Gateways: gateways})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	start := time.Now()
	result, err := terminal.Submit(ctx, &s.signed, client.ExpectAnySale())
	s.Status, s.Reason, s.LatencyMillis = result.Status, result.Reason, time.Since(start).Milliseconds()
	if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return nil
	}
	return err
}

func (r *demoResult) checkOutcomes() error {
	if r.Payment.Status != payment.StatusFinal {
		return fmt.Errorf("the payment is %s, expected final", r.Payment.Status)
	}
	if r.Repeat.Status != payment.StatusDuplicate {
		return fmt.Errorf("the second payment of the request is %s, expected duplicate", r.Repeat.Status)
	}
	if r.DoubleSpend[0].Status == payment.StatusFinal && r.DoubleSpend[1].Status == payment.StatusFinal {
		return errors.New("both payments of the double spend are final, expected at most one")
	}
	return nil
}

func (r *demoResult) formatText() string {
	var text strings.Builder
	addSale := func(sale demoSale) {
		outcome := sale.Status.String()
		if sale.Reason != payment.ReasonNone {
			outcome += " (" + sale.Reason.String() + ")"
		}
		fmt.Fprintf(&text, "  %7s to the %-9s %-18s in %4d ms   payment %.12s\n", payment.FormatAmount(sale.Amount), sale.Shop, outcome, sale.LatencyMillis, sale.PaymentID)
	}
	fmt.Fprintf(&text, "%d validators were voting after %d ms.\n\nA customer pays for a coffee:\n", r.ValidatorCount, r.StartMillis)
	addSale(r.Payment)
	text.WriteString("\nTheir second phone pays the same request, which moves no money:\n")
	addSale(r.Repeat)
	text.WriteString("\nAnother spends one coin at two shops at once:\n")
	addSale(r.DoubleSpend[0])
	addSale(r.DoubleSpend[1])
	text.WriteString("\nEach shop verified its outcome against the validators' signatures.\nRun 'voltra devnet' for a network that stays up.\n")
	return text.String()
}
