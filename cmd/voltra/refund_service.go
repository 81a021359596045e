package main

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/refundservice"
	"voltra.dev/voltra/payment"
)

func newRefundServiceCommand() *cobra.Command {
	command := &cobra.Command{Use: "refund-service", Short: "Let tills refund sales without the shop's key"}
	command.AddCommand(newAddTillCommand(), newRefundServiceRunCommand())
	return command
}

func addTillsFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "tills", "tills", "directory with a file for each till")
}

func newAddTillCommand() *cobra.Command {
	var directory, dailyLimit, tokenPath string
	command := &cobra.Command{
		Use:     "add-till NAME --daily-limit AMOUNT --output FILE",
		Short:   "Write a token for a till",
		Long:    "Write a token for a till, and its hash and limit to NAME.json in --tills. A running service accepts it at once.\nEdit that file to change the limit, and delete it to revoke the token.",
		Example: "  voltra refund-service add-till till-1 --daily-limit 500.00 --output till-1.token",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dailyLimit == "" || tokenPath == "" {
				return cli.NewUsageError("--daily-limit and --output are required")
			}
			limit, err := payment.ParseAmount(dailyLimit)
			if err != nil {
				return cli.NewUsageError("--daily-limit: %w", err)
			}
			if err := checkOutputPath(tokenPath); err != nil {
				return err
			}
			err = refundservice.AddTill(directory, client.Till{Name: arguments[0], DailyLimit: limit}, func(token string) error {
				return atomicfile.Create(tokenPath, 0o600, []byte(token+"\n"))
			})
			if err != nil {
				return err
			}
			return cli.Print(command, map[string]string{"till": arguments[0], "token_file": tokenPath}, "wrote "+tokenPath)
		},
	}
	addTillsFlag(command, &directory)
	command.Flags().StringVar(&dailyLimit, "daily-limit", "", "most that the till can refund on one UTC day, such as 500.00")
	command.Flags().StringVarP(&tokenPath, "output", "o", "", "write the token to this new file")
	return command
}

func newRefundServiceRunCommand() *cobra.Command {
	var flags walletFlags
	var directory, address string
	var certificate serviceCertificate
	command := &cobra.Command{
		Use:   "run --key FILE",
		Short: "Serve POST /v1/refunds until the process is stopped",
		Long: "Serve POST /v1/refunds until the process is stopped. A till can only pay a verified sale back to its payer, up to the\n" +
			"amount of the sale and its own daily limit. The sums are in the wallet's file FILE.refunds, so back that up with it.\n" +
			"An address other than loopback needs TLS, because each request has a token. SIGHUP reloads the certificate.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			certificate.reloadOnHangup(logger)
			flags.confirmRefunded = func(payment.Refund) (uint64, bool) { return 0, flags.isConfirmedUnpaid }
			if _, err := os.ReadDir(directory); err != nil {
				return cli.NewUsageError("--tills: %w; run 'voltra refund-service add-till' first", err)
			}
			listener, url, err := listenForTills(command.Context(), address, &certificate)
			if err != nil {
				return err
			}
			defer func() { _ = listener.Close() }() // The server closes it too.
			return flags.runWallet(command, func(_ clientSession, wallet *client.Wallet) error {
				server := &http.Server{
					Handler:     &refundservice.Service{Wallet: wallet, TillDirectory: directory, Logger: logger},
					ReadTimeout: flags.timeout, WriteTimeout: 3 * flags.timeout, IdleTimeout: time.Minute, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
				}
				printResult(command, map[string]string{"url": url}, "the refund service listens on "+url)
				return serveUntilCanceled(command.Context(), server, listener)
			})
		},
	}
	flags.addFlags(command)
	flags.addConfirmationFlag(command)
	command.Flags().Lookup("confirm-unpaid").Usage = "state that no other wallet file of the account has ever made a refund or will, also with an earlier key; needed if another one has made any payment"
	addTillsFlag(command, &directory)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7500", "TCP address of the service")
	command.Flags().StringVar(&certificate.path, "tls-cert", "", "PEM file with the certificate chain")
	command.Flags().StringVar(&certificate.keyPath, "tls-key", "", "PEM file with the certificate's key")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

func listenForTills(ctx context.Context, address string, certificate *serviceCertificate) (listener net.Listener, url string, err error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, "", cli.NewUsageError("--listen: %w", err)
	} else if certificate.path == "" && !resolved.IP.IsLoopback() {
		return nil, "", cli.NewUsageError("--listen %s is not a loopback address, so it needs --tls-cert and --tls-key", address)
	}
	if err := certificate.loadFiles(); err != nil {
		return nil, "", err
	}
	if listener, err = new(net.ListenConfig).Listen(ctx, "tcp", resolved.String()); err != nil {
		return nil, "", err
	} else if certificate.path == "" {
		return listener, "http://" + listener.Addr().String(), nil
	}
	return tls.NewListener(listener, &tls.Config{GetCertificate: certificate.getCertificate}), "https://" + listener.Addr().String(), nil
}

// serveUntilCanceled lets the running requests end, each within the timeouts of server.
func serveUntilCanceled(ctx context.Context, server *http.Server, listener net.Listener) error {
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}
