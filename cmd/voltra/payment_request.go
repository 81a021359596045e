package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/qr"
	"voltra.dev/voltra/payment"
)

const (
	// lastEpochTimeout is the default of --timeout without --renew.
	lastEpochTimeout       = 2 * time.Second
	defaultRequestLifetime = 5 * time.Minute
)

type requestFlags struct {
	clientFlags
	sale                             saleFlags
	isOffline, isReusable            bool
	lifetime                         time.Duration
	minAmount, imagePath, secretPath string
	fields                           []string
}

func newPaymentRequestCommand() *cobra.Command {
	var flags requestFlags
	command := &cobra.Command{
		Use:   "request --payee ADDRESS --amount AMOUNT",
		Short: "Print a payment request as a URI and a QR code",
		Long: "Print a payment request as a URI and, if stdout is a terminal, as a QR code.\n" +
			"The reference is random unless --reference sets it.\n\n" +
			"With a network and its gateways, a request that expires within 6 minutes gets a last_epoch. The ledger\n" +
			"then settles it once for each payer, and a wallet needs no sequence number for it.\n\n" +
			"Another expiry makes another request, which a second device would pay again. So --renew waits until about\n" +
			"8 s after the expiry, and needs every gateway to list no payment. --reference fails if one lists a payment.\n\n" +
			"With --min-amount, the payer can choose any amount from it on, and --amount is the default. A --reusable\n" +
			"request never expires, and suits a printed code: the till begins each sale with 'payment wait --new-sale'.",
		Example: "  voltra payment request --payee $(voltra key show shop.key) --amount 3.50 --png request.png\n" +
			"  voltra payment request --payee ADDRESS --min-amount 0.01 --reusable --field label=Cafe",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runRequest(command) },
	}
	flags.sale.addFieldFlags(command)
	flags.addFlags(command, lastEpochTimeout)
	command.Flags().BoolVar(&flags.isOffline, "offline", false, "ask no gateway, and omit last_epoch")
	command.Flags().DurationVar(&flags.lifetime, "expires-in", defaultRequestLifetime, "time until the request expires")
	command.Flags().StringVar(&flags.minAmount, "min-amount", "", "let the payer choose any amount from this one on, as for a tip")
	command.Flags().BoolVar(&flags.isReusable, "reusable", false, "let each payer pay the request any number of times")
	command.Flags().StringArrayVar(&flags.fields, "field", nil, "NAME=VALUE of an optional field that wallets ignore; repeat for more")
	command.Flags().StringVar(&flags.imagePath, "png", "", "also write the QR code to this new file")
	command.Flags().StringVar(&flags.secretPath, "secret", "", "write to this new file the secret with which 'payment cancel' needs no key")
	command.Flags().StringVar(&flags.sale.uri, "renew", "", "URI of an expired request, instead of --payee, --amount and --reference; --timeout then defaults to 10s")
	for _, name := range []string{"offline", "secret", "min-amount", "reusable"} {
		command.MarkFlagsMutuallyExclusive("renew", name)
	}
	command.MarkFlagsMutuallyExclusive("reusable", "expires-in")
	return command
}

// parseRequest returns the request without a drawn reference and without last_epoch.
func (f *requestFlags) parseRequest() (request payment.Request, err error) {
	sale := f.sale
	var minAmount uint64
	if f.minAmount != "" {
		if minAmount, err = payment.ParseAmount(f.minAmount); err != nil {
			return request, cli.NewUsageError("--min-amount: %w", err)
		}
		sale.amount = cmp.Or(sale.amount, f.minAmount)
	}
	if request, err = sale.parseRequest(); err != nil {
		return request, err
	}
	if request.MinAmount, request.IsReusable = minAmount, f.isReusable; request.CheckAmount() != nil {
		return request, cli.NewUsageError("--amount is below --min-amount")
	} else if f.sale.amount == "" {
		request.Amount = 0
	}
	if sale.reference != "" && f.secretPath != "" {
		return request, cli.NewUsageError("--secret excludes --reference, because the reference is derived from the secret")
	}
	if !f.isReusable {
		request.ExpiresAt, err = computeExpiry(f.lifetime)
	}
	return request, err
}

// parseFields returns the optional fields of --renew, with those of --field added or replacing them.
func (f *requestFlags) parseFields() (map[string]string, error) {
	fields, err := payment.ParseOptionalFields(f.sale.uri)
	if err != nil {
		return nil, err
	}
	flagNames := map[string]bool{}
	for _, field := range f.fields {
		name, value, hasValue := strings.Cut(field, "=")
		if !hasValue || flagNames[name] {
			return nil, cli.NewUsageError("--field is %.64q, expected NAME=VALUE with a new name", field)
		}
		fields[name], flagNames[name] = value, true
	}
	return fields, nil
}

func (f *requestFlags) runRequest(command *cobra.Command) error {
	request, err := f.parseRequest()
	if err != nil {
		return err
	}
	fields, err := f.parseFields()
	if err != nil {
		return err
	}
	if f.sale.uri != "" {
		request, err = renewRequest(command, &f.clientFlags, f.sale.uri, f.lifetime)
	} else if !f.isOffline && !f.isReusable {
		request.LastEpoch, err = fetchLastEpoch(command, &f.clientFlags, request, f.lifetime)
	}
	if err != nil {
		return err
	}
	var secret payment.Secret
	if f.sale.reference+f.sale.uri == "" {
		request.Reference, secret = client.NewReference()
	}
	uri, err := request.FormatURIWith(fields)
	if err != nil {
		return cli.NewUsageError("--field: %w", err)
	}
	if f.secretPath != "" {
		if err := createSecretFile(f.secretPath, secret, request); err != nil {
			return err
		}
	}
	return printRequest(command, request, uri, f.imagePath)
}

func renewRequest(command *cobra.Command, flags *clientFlags, uri string, lifetime time.Duration) (payment.Request, error) {
	request, err := payment.ParseRequest(uri)
	if err != nil {
		return request, err
	}
	if !command.Flags().Changed("timeout") {
		flags.timeout = client.DefaultTimeout
	}
	err = flags.runSession(command, func(session clientSession) error {
		request, err = session.RenewRequest(command.Context(), request, lifetime)
		return err
	})
	return request, err
}

// fetchLastEpoch returns 0 if no network is configured or reachable, because a till must be able to make a request without a connection.
func fetchLastEpoch(command *cobra.Command, flags *clientFlags, request payment.Request, lifetime time.Duration) (lastEpoch uint64, err error) {
	hasNetworkFlag := flags.genesisPath+flags.devnetDirectory != "" || len(flags.gateways) > 0
	if !hasNetworkFlag && (flags.applyDefaults() != nil || flags.genesisPath == "" || len(flags.gateways) == 0) {
		return 0, nil
	}
	err = flags.runSession(command, func(session clientSession) error {
		if lastEpoch, err = session.ComputeLastEpoch(session.ctx, lifetime); err != nil {
			command.PrintErrf("the request has no last_epoch: %v\n", err)
		} else if request.Reference != (payment.Reference{}) {
			// A chosen reference is usually new, so a silent gateway must not delay the sale for long.
			ctx, cancel := context.WithTimeout(session.ctx, flags.timeout/4)
			defer cancel()
			if err := session.CheckReference(ctx, client.ExpectRequest(request)); errors.Is(err, client.ErrRequestPaid) {
				return err
			}
		}
		return nil
	})
	return lastEpoch, err
}

func printRequest(command *cobra.Command, request payment.Request, uri, imagePath string) error {
	code, err := qr.Encode(uri)
	if err != nil {
		return err
	}
	if imagePath != "" {
		image, err := code.EncodePNG()
		if err == nil {
			err = createOutputFile(imagePath, image)
		}
		if err != nil {
			return err
		}
	}
	text := uri
	if output, isFile := command.OutOrStdout().(*os.File); isFile && term.IsTerminal(int(output.Fd())) {
		text = code.FormatText(os.Getenv("NO_COLOR") == "") + uri
	}
	var expiresAt string
	if !request.IsReusable {
		expiresAt = payment.FormatTime(request.ExpiresAt)
	}
	return cli.Print(command, struct {
		URI        string            `json:"uri"`
		Payee      payment.Address   `json:"payee"`
		Amount     uint64            `json:"amount,omitempty,string"`
		MinAmount  uint64            `json:"min_amount,omitempty,string"`
		Reference  payment.Reference `json:"reference"`
		ExpiresAt  string            `json:"expires_at,omitempty"`
		LastEpoch  uint64            `json:"last_epoch,omitempty,string"`
		IsReusable bool              `json:"reusable,omitempty"`
	}{uri, request.Payee, request.Amount, request.MinAmount, request.Reference, expiresAt, request.LastEpoch, request.IsReusable}, text)
}
