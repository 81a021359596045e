package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
)

// maxDevnetValidators keeps two ports per validator within the range below the ephemeral ports.
const maxDevnetValidators = 2000

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a local network of validator processes with funded test wallets",
		Long: `Run a local network of validator processes with funded test wallets, until SIGINT or SIGTERM.

Once all validators vote, DIR/devnet.json lists their API URLs, process IDs and commands.
An existing DIR is resumed. A validator that exits is not restarted.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	directory := flags.String("dir", "devnet", "the `directory` for the genesis, keys, logs and data")
	validatorCount := flags.Int("validators", devnet.DefaultValidatorCount, "validator `count` of a new devnet")
	walletCount := flags.Int("wallets", devnet.DefaultWalletCount, "test wallet `count` of a new devnet")
	hasArchive := flags.Bool("archive", false, "run validator 0 of a new devnet in archive mode, for statements")
	pagePort := flags.Uint16("page-port", 0, "loopback `port` of the shop terminal page (default: a free port, which DIR keeps)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *validatorCount < 1 || *validatorCount > maxDevnetValidators {
			return cli.NewUsageError("--validators is %d, expected 1 to %d", *validatorCount, maxDevnetValidators)
		}
		if *walletCount < 1 || *walletCount > genesis.MaxAccountCount {
			return cli.NewUsageError("--wallets is %d, expected 1 to %d", *walletCount, genesis.MaxAccountCount)
		}
		options := devnet.Options{Directory: *directory, Logger: newCommandLogger(command)}
		if flags.Changed("validators") {
			options.ValidatorCount = *validatorCount
		}
		if flags.Changed("wallets") {
			options.WalletCount = *walletCount
		}
		if *hasArchive {
			options.EditConfig = enableDevnetArchive
		}
		return runDevnet(command, options, *pagePort)
	}
	return command
}

func enableDevnetArchive(index int, configuration *config.Config) {
	if index == 0 {
		configuration.Storage.ArchiveDirectory = "archive"
	}
}

func runDevnet(command *cobra.Command, options devnet.Options, pagePort uint16) (err error) {
	ctx := command.Context()
	var pageListener net.Listener
	if pagePort != 0 { // A busy port fails before the validators start.
		if pageListener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", pagePort)); err != nil {
			return fmt.Errorf("--page-port: %w", err)
		}
		defer func() { _ = pageListener.Close() }() // The page server can have closed it already.
	}
	network, err := devnet.Start(ctx, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil // A signal during the start is an ordinary stop.
		}
		return err
	}
	defer func() { err = errors.Join(err, network.Stop()) }()
	if pageListener == nil {
		if pageListener, err = network.ListenForPage(); err != nil {
			return err
		}
	}
	pageServer, err := serveTerminalPage(pageListener, network)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pageServer.Close()) }()
	output := struct {
		devnet.Manifest
		PageURL string `json:"page_url"`
	}{network.GetManifest(), "http://" + pageListener.Addr().String() + "/"}
	if err := cli.Print(command, output, formatDevnet(network)+"\nShop terminal  "+output.PageURL); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func formatDevnet(network *devnet.Devnet) string {
	manifest := network.GetManifest()
	var text strings.Builder
	fmt.Fprintf(&text, "All %d validators vote. Press Ctrl-C to stop.\n\n", len(manifest.Validators))
	fmt.Fprintf(&text, "Network   %s\nGenesis   %s\nManifest  %s\nWallets   %d, with %d minor units each at genesis\n\n",
		manifest.NetworkID, manifest.GenesisPath, network.GetManifestPath(), network.Genesis.Accounts.Count, genesis.TestWalletBalance)
	for _, validator := range manifest.Validators {
		fmt.Fprintf(&text, "Validator %-4d %s  pid %d\n", validator.Index, validator.APIURL, validator.PID)
	}
	return text.String()
}

// newCommandLogger returns a logger on stderr, in JSON if --json is set.
func newCommandLogger(command *cobra.Command) *slog.Logger {
	settings := config.GetDefault().Log
	if cli.IsJSON(command) {
		settings.Format = "json"
	}
	return settings.NewLogger(command.ErrOrStderr())
}
