package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

type statementOptions struct {
	clientFlags
	accessFlags
	from, to, outputPath  string
	proofsPath, tokenPath string
}

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{Use: "statement", Short: "Work with account statements"}
	command.AddCommand(newStatementExportCommand(), newStatementVerifyCommand(), newStatementListCommand(), newStatementFollowCommand(), newStatementGrantCommand())
	return command
}

func newStatementExportCommand() *cobra.Command {
	var options statementOptions
	command := &cobra.Command{
		Use:   "export ADDRESS --key FILE --genesis FILE --gateway URL",
		Short: "Write an account's payments as CSV, with proven rows and balances",
		Long: `Write the statement of an account from a validator in archive mode. The command verifies
both ends of the period, both balances and every row against certified checkpoints, and
that no row is missing. If a check fails, it writes nothing and exits with code 5. If the
archive lacks a part of the period, it writes nothing and exits with code 1. It waits for
the archive until a minute after the period's end, or after now if that is earlier.

An archive shows an account only to the holder of its key (--key) or of a read grant (--grant),
and to the archive's operator (--token-file). With --devnet, the devnet's operator token is the default.

--from and --to take a checkpoint number, a date in UTC such as 2027-01-31, or an RFC 3339
time. A number or a date is included in the period. A time ends the period before it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := parseAddressArgument(arguments[0])
			if err != nil {
				return err
			}
			if options.outputPath == "" && cli.IsJSON(command) {
				return cli.NewUsageError("--json prints the totals to stdout, so the CSV needs --output")
			}
			summary, err := exportStatement(command, &options, address)
			if err != nil {
				return addStatementExitCode(err)
			}
			text := describeSummary(summary)
			if summary.IsOpen {
				text += fmt.Sprintf("\nThe period has not ended; the next statement needs --from %d", summary.Closing.Checkpoint+1)
			} else {
				text += fmt.Sprintf("\nThe next statement starts at --from %d", summary.Closing.Checkpoint+1)
			}
			if options.outputPath == "" {
				command.PrintErrln(text)
				return nil
			}
			return cli.Print(command, summary, text)
		},
	}
	flags := command.Flags()
	options.addNetworkFlags(command)
	options.addStateFlag(command)
	flags.StringSliceVar(&options.gateways, "gateway", nil, "base URL of a validator; the first one in archive mode is used (default $VOLTRA_GATEWAYS)")
	options.addAccessFlags(command)
	flags.StringVar(&options.proofsPath, "proofs", "", "also write the proofs to this new file, for 'statement verify'")
	flags.StringVar(&options.tokenPath, "token-file", "", "instead of --key: the file "+statement.TokenFileName+" of the archive's directory; needs a single --gateway")
	flags.StringVar(&options.from, "from", "", "start of the period (default: checkpoint 1)")
	flags.StringVar(&options.to, "to", "", "end of the period (default: now)")
	flags.StringVarP(&options.outputPath, "output", "o", "", "path of the new CSV file (default: stdout)")
	return command
}

func addStatementExitCode(err error) error {
	if errors.Is(err, statement.ErrVerification) {
		return cli.ExitError{Code: cli.ExitVerificationFailed, Err: err}
	}
	return err
}

func describeSummary(summary *statement.Summary) string {
	checkpoints := fmt.Sprintf("checkpoints %d to %d", summary.Opening.Checkpoint+1, summary.Closing.Checkpoint)
	if summary.Opening.Checkpoint == summary.Closing.Checkpoint {
		checkpoints = "a period without checkpoints"
	}
	return fmt.Sprintf("Verified %d payments in %s: opening %d + credits %d - debits %d = closing %d",
		summary.PaymentCount, checkpoints, summary.Opening.Balance, summary.Credits, summary.Debits, summary.Closing.Balance)
}

// loadCredential returns the credential that the flags select.
func (o *statementOptions) loadCredential(network payment.NetworkID, address payment.Address) (statement.Credential, error) {
	tokenPath := o.tokenPath
	switch {
	case o.keyPath != "" && tokenPath != "":
		return nil, cli.NewUsageError("--key excludes --token-file")
	case o.grantPath != "" && o.keyPath+tokenPath != "":
		return nil, cli.NewUsageError("--grant excludes --key and --token-file")
	case o.grantPath != "":
		text, err := o.readGrant()
		if err != nil {
			return nil, err
		}
		grant, err := statement.ParseGrant(network, text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", o.grantPath, err)
		}
		return grant.NewCredential(), checkGrantAddress(grant.Address, address)
	case o.keyPath != "":
		key, err := client.LoadKey(o.keyPath)
		if err != nil {
			return nil, err
		}
		if owner := key.GetAddress(); owner != address {
			return nil, cli.NewUsageError("--key is the key of %s, expected that of ADDRESS %s", owner, address)
		}
		return statement.NewAccountCredential(network, address, key.GetSeed()), nil
	case tokenPath != "" && len(o.gateways) > 1:
		return nil, cli.NewUsageError("--token-file needs a single --gateway, so that no other operator receives the token")
	case tokenPath == "" && o.devnetDirectory == "":
		return nil, cli.NewUsageError("--key or --token-file is required, because an archive shows an account only to its holder and to the operator")
	case tokenPath == "":
		var err error
		if tokenPath, err = findDevnetToken(o.devnetDirectory); err != nil {
			return nil, err
		}
	}
	token, err := statement.ReadToken(tokenPath)
	return statement.NewOperatorCredential(token), err
}

// findDevnetToken returns the path of the operator token of the first validator in archive mode.
func findDevnetToken(directory string) (string, error) {
	var manifest devnet.Manifest
	if err := readJSONFile(nil, filepath.Join(directory, "devnet.json"), &manifest); err != nil {
		return "", err
	}
	for _, validator := range manifest.Validators {
		configuration, err := config.Load(validator.ConfigPath)
		if err != nil {
			return "", err
		}
		if archiveDirectory := configuration.Storage.ArchiveDirectory; archiveDirectory != "" {
			return filepath.Join(archiveDirectory, statement.TokenFileName), nil
		}
	}
	return "", fmt.Errorf("the devnet in %s has no archive; create one with voltra devnet --archive", directory)
}

// findArchive returns a client of the first gateway that runs in archive mode.
func findArchive(ctx context.Context, gateways []string, credential statement.Credential) (*statement.Client, error) {
	if len(gateways) == 0 {
		return nil, cli.NewUsageError("--gateway or --devnet is required")
	}
	var failures []error
	for _, gateway := range gateways {
		source := statement.NewClient(gateway, credential)
		_, err := source.GetCoverage(ctx)
		if err == nil {
			return source, nil
		}
		failures = append(failures, err)
	}
	return nil, fmt.Errorf("no gateway serves an archive (storage.archive_directory enables one): %w", errors.Join(failures...))
}

func exportStatement(command *cobra.Command, options *statementOptions, address payment.Address) (*statement.Summary, error) {
	ctx := command.Context()
	from, fromErr := statement.ParseBound(options.from, false)
	to, toErr := statement.ParseBound(options.to, true)
	if err := errors.Join(fromErr, toErr); err != nil {
		return nil, cli.NewUsageError("--from or --to: %w", err)
	}
	if _, err := os.Lstat(options.outputPath); err == nil {
		return nil, fmt.Errorf("--output %s: %w", options.outputPath, fs.ErrExist)
	}
	if _, err := os.Lstat(options.proofsPath); err == nil {
		return nil, fmt.Errorf("--proofs %s: %w", options.proofsPath, fs.ErrExist)
	} else if options.proofsPath != "" && filepath.Clean(options.proofsPath) == filepath.Clean(options.outputPath) {
		return nil, cli.NewUsageError("--proofs and --output name the same file")
	}
	anchor, err := options.loadAnchor()
	if err != nil {
		return nil, err
	}
	credential, err := options.loadCredential(anchor.NetworkID, address)
	if err != nil {
		return nil, err
	}
	source, err := findArchive(ctx, options.gateways, credential)
	if err != nil {
		return nil, err
	}
	defer func() { options.saveAnchor(command, anchor) }()
	period, err := source.ResolvePeriod(ctx, &anchor, address, from, to)
	if err != nil {
		return nil, err
	}
	chain := anchor.Chain
	var summary *statement.Summary
	err = writeVerifiedFile(options.outputPath, command.OutOrStdout(), func(output io.Writer) error {
		if options.proofsPath == "" {
			summary, err = statement.Export(ctx, chain, source, address, period.Range, output)
			return err
		}
		_, updates, err := source.UpdateChain(ctx, chain.BuildGenesisChain())
		if err != nil {
			return err
		}
		return writeVerifiedFile(options.proofsPath, nil, func(proofs io.Writer) error {
			summary, err = statement.ExportWithProofs(ctx, chain, updates, source, address, period.Range, output, proofs)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	summary.IsOpen = period.IsOpen
	anchor, err = anchor.RecordHeader(time.Now(), statement.GetClosingHeader(summary))
	return summary, err
}

// writeVerifiedFile gives writeContent a temporary file, so that nothing reaches path unless it succeeds. An empty path selects stdout.
func writeVerifiedFile(path string, stdout io.Writer, writeContent func(io.Writer) error) error {
	var directory string
	if path != "" {
		directory = filepath.Dir(path)
	}
	spool, err := os.CreateTemp(directory, ".statement-*.csv")
	if err != nil {
		return err
	}
	defer func() { _, _ = spool.Close(), os.Remove(spool.Name()) }() // the content is synced, copied or abandoned by then
	if err := writeContent(spool); err != nil {
		return err
	}
	if path == "" {
		if _, err = spool.Seek(0, io.SeekStart); err == nil {
			_, err = io.Copy(stdout, spool)
		}
	} else if err = spool.Sync(); err == nil {
		err = publishStatement(spool.Name(), path)
	}
	return err
}

// publishStatement renames spoolPath to outputPath, unless that exists. It reserves the name, because some file systems have no hard links.
func publishStatement(spoolPath, outputPath string) error {
	reserved, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	if err := errors.Join(reserved.Close(), os.Rename(spoolPath, outputPath)); err != nil {
		return errors.Join(err, os.Remove(outputPath))
	}
	return nil
}
