package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/qr"
	"voltra.dev/voltra/payment"
)

// lastEpochTimeout is the default of --timeout without --renew.
const lastEpochTimeout = 2 * time.Second

func newPaymentRequestCommand() *cobra.Command {
	var sale saleFlags
	var flags clientFlags
	var isOffline bool
	var lifetime time.Duration
	var imagePath, secretPath string
	command := &cobra.Command{
		Use:   "request --payee ADDRESS --amount AMOUNT",
		Short: "Print a payment request as a URI and a QR code",
		Long: "Print a payment request as a URI and, if stdout is a terminal, as a QR code.\n" +
			"The reference is random unless --reference sets it.\n\n" +
			"With a network and its gateways, a request that expires within 6 minutes gets a last_epoch. The ledger\n" +
			"then settles it once for each payer, and a wallet needs no sequence number for it.\n\n" +
			"Another expiry makes another request, which a second device would pay again. So --renew waits until about\n" +
			"8 s after the expiry, and needs every gateway to list no payment. --reference fails if one lists a payment.",
		Example: "  voltra payment request --payee $(voltra key show shop.key) --amount 3.50 --png request.png",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			request, err := sale.parseRequest()
			if err != nil {
				return err
			}
			if request.ExpiresAt, err = computeExpiry(lifetime); err != nil {
				return err
			}
			if sale.reference != "" && secretPath != "" {
				return cli.NewUsageError("--secret excludes --reference, because the reference is derived from the secret")
			}
			if sale.uri != "" {
				if request, err = renewRequest(command, &flags, sale.uri, lifetime); err != nil {
					return err
				}
			} else if !isOffline {
				if request.LastEpoch, err = fetchLastEpoch(command, &flags, request, lifetime); err != nil {
					return err
				}
			}
			var secret payment.Secret
			if sale.reference+sale.uri == "" {
				request.Reference, secret = client.NewReference()
			}
			if secretPath != "" {
				if err := createSecretFile(secretPath, secret, request); err != nil {
					return err
				}
			}
			return printRequest(command, request, imagePath)
		},
	}
	sale.addFieldFlags(command)
	flags.addFlags(command, lastEpochTimeout)
	command.Flags().BoolVar(&isOffline, "offline", false, "ask no gateway, and omit last_epoch")
	command.Flags().DurationVar(&lifetime, "expires-in", 5*time.Minute, "time until the request expires")
	command.Flags().StringVar(&imagePath, "png", "", "also write the QR code to this new file")
	command.Flags().StringVar(&secretPath, "secret", "", "write to this new file the secret with which 'payment cancel' needs no key")
	command.Flags().StringVar(&sale.uri, "renew", "", "URI of an expired request, instead of --payee, --amount and --reference; --timeout then defaults to 10s")
	command.MarkFlagsMutuallyExclusive("renew", "offline")
	command.MarkFlagsMutuallyExclusive("renew", "secret")
	return command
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
		request, err = session.RenewRequest(session.ctx, request, lifetime)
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

func printRequest(command *cobra.Command, request payment.Request, imagePath string) error {
	uri := request.FormatURI()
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
	return cli.Print(command, struct {
		URI       string            `json:"uri"`
		Payee     payment.Address   `json:"payee"`
		Amount    uint64            `json:"amount,string"`
		Reference payment.Reference `json:"reference"`
		ExpiresAt string            `json:"expires_at"`
		LastEpoch uint64            `json:"last_epoch,omitempty,string"`
	}{uri, request.Payee, request.Amount, request.Reference, payment.FormatTime(request.ExpiresAt), request.LastEpoch}, text)
}
