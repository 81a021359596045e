package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

// maxInputFileBytes exceeds the receipt of a network of 10,000 validators.
const maxInputFileBytes = 4 << 20

// clientFlags selects the network and the gateways of a command.
type clientFlags struct {
	genesisPath, devnetDirectory string
	statePath                    string
	gateways                     []string
	timeout                      time.Duration
	trustGateways                bool
	onUnmatched                  func(client.ReceivedPayment)
	onFollowFailure              func(error)
	omitsNotices                 bool // for a command that reports many payments itself
}

func (f *clientFlags) addNetworkFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.genesisPath, "genesis", "", "genesis file of the network (default $VOLTRA_GENESIS)")
	command.Flags().StringVar(&f.devnetDirectory, "devnet", "", "directory of a running devnet, which supplies the genesis and the gateways (default $VOLTRA_DEVNET)")
}

func (f *clientFlags) addStateFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.statePath, "network-state", "", "file that keeps the verified changes of the validators (default $VOLTRA_NETWORK_STATE, or in the user's configuration directory)")
}

func (f *clientFlags) addGatewayFlags(command *cobra.Command, defaultTimeout time.Duration) {
	f.addNetworkFlags(command)
	f.addStateFlag(command)
	command.Flags().StringSliceVar(&f.gateways, "gateway", nil, "base URL of a validator; repeat for failover (default $VOLTRA_GATEWAYS, separated by commas)")
	command.Flags().DurationVar(&f.timeout, "timeout", defaultTimeout, "time to wait for the answer")
}

func (f *clientFlags) addFlags(command *cobra.Command, defaultTimeout time.Duration) {
	f.addGatewayFlags(command, defaultTimeout)
	command.Flags().BoolVar(&f.trustGateways, "trust-gateway", false, "accept outcomes without evidence; only for gateways that you operate")
}

// applyDefaults fills what no flag has set: first from --devnet, then from the environment.
func (f *clientFlags) applyDefaults() error {
	if f.devnetDirectory == "" {
		if f.genesisPath == "" {
			f.genesisPath = os.Getenv("VOLTRA_GENESIS")
		}
		if list := os.Getenv("VOLTRA_GATEWAYS"); len(f.gateways) == 0 && list != "" {
			f.gateways = strings.Split(list, ",")
		}
		if f.devnetDirectory = os.Getenv("VOLTRA_DEVNET"); f.devnetDirectory == "" || f.genesisPath != "" {
			return nil
		}
	}
	var manifest devnet.Manifest
	if err := readJSONFile(nil, filepath.Join(f.devnetDirectory, "devnet.json"), &manifest); err != nil {
		return fmt.Errorf("no devnet is running in %s: %w", f.devnetDirectory, err)
	}
	if f.genesisPath == "" {
		f.genesisPath = manifest.GenesisPath
	}
	if len(f.gateways) == 0 {
		for _, validator := range manifest.Validators {
			f.gateways = append(f.gateways, validator.APIURL)
		}
	}
	return nil
}

// resolveGenesisPath applies the defaults, and fails if they name no genesis.
func (f *clientFlags) resolveGenesisPath() error {
	if err := f.applyDefaults(); err != nil || f.genesisPath != "" {
		return err
	}
	return cli.NewUsageError("--genesis or --devnet is required")
}

func (f *clientFlags) loadNetwork() (*client.Network, error) {
	if err := f.resolveGenesisPath(); err != nil {
		return nil, err
	}
	network, err := client.LoadNetwork(f.genesisPath)
	if err != nil {
		return nil, err
	}
	return network, f.restoreState(network.GetID(), network.RestoreState)
}

// clientSession is a client and a context that ends after --timeout.
type clientSession struct {
	*client.Client
	ctx     context.Context
	network *client.Network
}

func (f *clientFlags) runSession(command *cobra.Command, run func(clientSession) error) error {
	if f.timeout <= 0 {
		return cli.NewUsageError("--timeout is %v, expected a positive duration", f.timeout)
	}
	network, err := f.loadNetwork()
	if err != nil {
		return err
	}
	if len(f.gateways) == 0 {
		return cli.NewUsageError("--gateway or --devnet is required")
	}
	config := client.Config{Network: network, Gateways: f.gateways, Timeout: f.timeout, TrustGateways: f.trustGateways, OnUnmatched: f.onUnmatched, OnFollowFailure: f.onFollowFailure}
	if !f.omitsNotices {
		config.OnDeclined = func(decline client.Decline) { printNotice(command, decline.PaymentID, decline.Code) }
		config.OnContested = func(id payment.ID) { printNotice(command, id, "contested") }
	}
	sdk, err := client.New(config)
	if err != nil {
		return cli.ExitError{Code: cli.ExitUsage, Err: err}
	}
	defer sdk.Close()
	defer f.startSavingState(command, network)()
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	return run(clientSession{Client: sdk, ctx: ctx, network: network})
}

// runPaymentSession gives run the payment in the file at path, if it is validly signed for the network.
// The timeout starts after the read, because a pipe can deliver the payment at any time.
func (f *clientFlags) runPaymentSession(command *cobra.Command, path string, run func(clientSession, payment.Signed) error) error {
	return f.runSession(command, func(session clientSession) error {
		var signed payment.Signed
		if err := readJSONFile(command.InOrStdin(), path, &signed); err != nil {
			return err
		}
		if _, err := signed.Verify(session.network.GetID()); err != nil {
			return addExitCode(err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
		defer cancel()
		session.ctx = ctx
		return run(session, signed)
	})
}

// saleFlags describes a sale, as a request URI or field by field.
type saleFlags struct{ uri, payee, amount, reference string }

func (f *saleFlags) addFieldFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.payee, "payee", "", "address of the payee")
	command.Flags().StringVar(&f.amount, "amount", "", "amount, such as 3.50")
	command.Flags().StringVar(&f.reference, "reference", "", "32 hex digits that identify the sale")
}

func (f *saleFlags) addFlags(command *cobra.Command) {
	f.addFieldFlags(command)
	command.Flags().StringVar(&f.uri, "request", "", "payment request URI, instead of --payee, --amount and --reference")
}

func (f *saleFlags) parseRequest() (request payment.Request, err error) {
	switch {
	case f.uri != "" && f.payee+f.amount+f.reference != "":
		err = errors.New("a request URI excludes --payee, --amount and --reference")
	case f.uri != "":
		request, err = payment.ParseRequest(f.uri)
	case f.payee == "" || f.amount == "":
		err = errors.New("both --payee and --amount are required")
	default:
		if request.Payee, err = payment.ParseAddress(f.payee); err != nil {
			return request, cli.NewUsageError("--payee: %w", err)
		}
		if f.reference != "" {
			if err = request.Reference.UnmarshalText([]byte(f.reference)); err != nil {
				return request, cli.NewUsageError("--reference %w", err)
			}
		}
		request.Amount, err = payment.ParseAmount(f.amount)
	}
	if err != nil {
		return request, cli.ExitError{Code: cli.ExitUsage, Err: err}
	}
	return request, nil
}

// parseSale returns the sale that the flags describe. Without flags, any payment matches.
func (f *saleFlags) parseSale() (client.Sale, error) {
	if *f == (saleFlags{}) {
		return client.ExpectAnySale(), nil
	}
	request, err := f.parseRequest()
	return client.ExpectRequest(request), err
}

// readJSONFile decodes the file at path, or stdin if path is "-".
func readJSONFile(stdin io.Reader, path string, destination any) error {
	content, err := inputfile.ReadFileOrStdin(stdin, path, maxInputFileBytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, destination); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
