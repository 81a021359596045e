package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

const (
	// captureTimeout is the default of --timeout for all captures of one command.
	captureTimeout = 10 * time.Minute
	// maxDenyListBytes holds a million addresses.
	maxDenyListBytes = 64 << 20
)

// readDenyList returns the addresses in the file at path, which can be empty for none.
func readDenyList(path string) (map[payment.Address]bool, error) {
	if path == "" {
		return nil, nil
	}
	content, err := inputfile.ReadFile(path, maxDenyListBytes)
	if err != nil {
		return nil, err
	}
	return parseDenyList(path, content)
}

// parseDenyList detects damage by the checksum of each address.
func parseDenyList(path string, content []byte) (map[payment.Address]bool, error) {
	denied := map[payment.Address]bool{}
	content, err := inputfile.DecodeText(content)
	for text := range strings.FieldsSeq(string(content)) {
		address, err := payment.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %.70q: %w", path, text, err)
		}
		denied[address] = true
	}
	return denied, err
}

// readerFlags are the flags of 'reserve verify'.
type readerFlags struct {
	clientFlags
	sale                     saleFlags
	logPath, denyPath, limit string
	endorsementKeys          []string
	captureMargin            time.Duration
	isHold, completesHold    bool
}

func (f *readerFlags) openReader(operator payment.Address) (*client.FareReader, error) {
	if err := f.resolveGenesisPath(); err != nil {
		return nil, err
	}
	network, err := genesis.LoadNetworkID(f.genesisPath)
	if err != nil {
		return nil, err
	}
	if f.captureMargin <= 0 {
		return nil, cli.NewUsageError("--capture-margin is %v, expected a positive duration", f.captureMargin)
	}
	config := client.FareReaderConfig{NetworkID: network, Operator: operator, Path: f.logPath, CaptureMargin: f.captureMargin}
	for _, text := range f.endorsementKeys {
		key, err := payment.ParseAddress(text)
		if err != nil {
			return nil, cli.NewUsageError("--endorsement-key: %w", err)
		}
		config.EndorsementKeys = append(config.EndorsementKeys, key)
	}
	if config.Limit, err = parseAmountFlag("limit", f.limit); err != nil {
		return nil, err
	}
	if config.Denied, err = readDenyList(f.denyPath); err != nil {
		return nil, err
	}
	return client.OpenFareReader(config)
}

func newReserveVerifyCommand() *cobra.Command {
	var flags readerFlags
	command := &cobra.Command{
		Use:   "verify VOUCHER --request URI --log FILE",
		Short: "Verify a voucher without a connection, and log it for the depot",
		Long: "Verify a voucher for this reader's request, from 'voltra payment request --offline', and append it to the log.\n" +
			"Exit code 0 means accepted, which is not final, and 5 rejected.\n" +
			"For tap-in and tap-out, request the highest fare with --hold, and verify the same voucher at the exit with\n" +
			"--complete-hold, --payee and the fare as --amount.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request, err := flags.sale.parseRequest()
			if err != nil {
				return err
			}
			fare := client.Fare{Type: client.FareSingle, Amount: request.Amount}
			if flags.isHold {
				fare.Type = client.FareHold
			} else if flags.completesHold {
				fare.Type = client.FareCompletion
			}
			if request.IsReusable && !flags.completesHold {
				return cli.NewUsageError("--request is reusable, so one voucher would pass at every reader; run 'voltra payment request --offline' for each tap")
			}
			if err := fare.Voucher.UnmarshalText([]byte(arguments[0])); err != nil {
				return cli.ExitError{Code: cli.ExitVerificationFailed, Err: err}
			}
			reader, err := flags.openReader(request.Payee)
			if err != nil {
				return err
			}
			defer func() { _ = reader.Close() }() // An accepted fare is on disk.
			if err := reader.AcceptVoucher(fare, request.Reference); errors.Is(err, client.ErrVoucherRejected) {
				return cli.ExitError{Code: cli.ExitVerificationFailed, Err: err}
			} else if err != nil {
				return err
			}
			address := fare.Voucher.Voucher.ComputeAddress()
			printResult(command, map[string]any{"status": "accepted", "type": fare.Type, "amount": fmt.Sprint(fare.Amount), "reserve": address},
				fmt.Sprintf("accepted offline, pending capture: %s from %s", payment.FormatAmount(fare.Amount), address))
			return nil
		},
	}
	flags.addNetworkFlags(command)
	flags.sale.addFlags(command)
	command.Flags().StringVar(&flags.logPath, "log", "", "file of the accepted fares; start a new one after each upload")
	command.Flags().StringVar(&flags.limit, "limit", "20.00", "most that one log accepts of one reserve")
	command.Flags().StringVar(&flags.denyPath, "deny-list", "", "file of the addresses of the reserves or owners to reject, as from 'reserve capture'")
	command.Flags().StringSliceVar(&flags.endorsementKeys, "endorsement-key", nil, "public key whose endorsements count; can be repeated (default: the payee)")
	command.Flags().DurationVar(&flags.captureMargin, "capture-margin", client.DefaultCaptureMargin, "time that a voucher must have left for its capture")
	command.Flags().BoolVar(&flags.isHold, "hold", false, "log the amount as a hold, which is captured with its completion")
	command.Flags().BoolVar(&flags.completesHold, "complete-hold", false, "log the amount as the fare of a hold")
	command.MarkFlagsMutuallyExclusive("hold", "complete-hold")
	return requireFlags(command, "log")
}

func newReserveCaptureCommand() *cobra.Command {
	flags := clientFlags{omitsNotices: true}
	var keyPath, denyPath string
	var config client.DepotConfig
	command := &cobra.Command{
		Use:   "capture LOG... --key FILE --journal FILE",
		Short: "Capture the fares in the logs of readers, each once, and report each loss",
		Long: "Capture the fares in the logs of readers, in any order. A log can be given again.\n" +
			"Exit code 3 means that a fare is lost or a rider is dishonest, and 4 that an outcome is unknown; then repeat the command.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.Key, err = client.LoadKey(keyPath); err != nil {
				return err
			}
			if err := extendDenyList(denyPath, nil); err != nil { // A list that cannot be written must fail before any capture.
				return err
			}
			var fares []client.Fare
			var logError error
			for _, path := range arguments {
				logged, err := client.ReadFares(path)
				fares, logError = append(fares, logged...), errors.Join(logError, err)
			}
			if logError != nil && len(fares) == 0 {
				return logError
			}
			return flags.runSession(command, func(session clientSession) error {
				captures, err := session.CaptureFares(session.ctx, config, fares)
				if err != nil {
					return errors.Join(err, logError)
				}
				exitError := printCaptures(command, captures)
				if logError != nil {
					logError = fmt.Errorf("the results omit these files and lines: %w", logError)
				}
				return cmp.Or(errors.Join(logError, extendDenyList(denyPath, captures)), exitError)
			})
		},
	}
	flags.addFlags(command, captureTimeout)
	command.Flags().StringVar(&keyPath, "key", "", "key file of the operator")
	command.Flags().StringVar(&config.JournalPath, "journal", "", "file that records the captures; use the same one each time")
	command.Flags().StringVar(&denyPath, "deny-list", "", "add to this file the reserves whose owners are proven to be dishonest")
	command.Flags().BoolVar(&config.CapturesOpenHolds, "open-holds", false, "also capture each hold without a completion in full, and each completion without its hold")
	return requireFlags(command, "key", "journal")
}

// extendDenyList keeps what other commands and the operator have added to the file meanwhile. path can be empty for none.
func extendDenyList(path string, captures []client.Capture) error {
	if path == "" {
		return nil
	}
	return statefile.Update(path, 0o644, maxDenyListBytes, func(content []byte) ([]byte, error) {
		denied, err := parseDenyList(path, content)
		if err != nil {
			return nil, err
		}
		for _, capture := range captures {
			if capture.IsOwnerDishonest {
				denied[capture.Reserve] = true
			}
		}
		var lines []string
		for address := range denied {
			lines = append(lines, address.String()+"\n")
		}
		slices.Sort(lines)
		return []byte(strings.Join(lines, "")), nil
	})
}

// printCaptures lists each voucher that is not captured, and the totals. It returns the exit code as an error.
func printCaptures(command *cobra.Command, captures []client.Capture) error {
	type total struct {
		Count  int    `json:"count"`
		Amount uint64 `json:"amount,string"`
	}
	totals, lines := map[client.CaptureStatus]total{}, []string{}
	for _, capture := range captures {
		totals[capture.Status] = total{totals[capture.Status].Count + 1, totals[capture.Status].Amount + capture.Amount}
		if capture.Status != client.CaptureFinal && capture.Status != client.CaptureEarlier {
			lines = append(lines, strings.TrimSpace(fmt.Sprintf("%-7s  %s  owner %s  reference %s  %s %s",
				capture.Status, payment.FormatAmount(capture.Amount), capture.Owner, capture.Reference, capture.Loss, strings.ReplaceAll(capture.Detail, "\n", "; "))))
		}
	}
	for _, status := range []client.CaptureStatus{client.CaptureFinal, client.CaptureEarlier, client.CaptureOpen, client.CaptureUnattributed, client.CaptureLost, client.CaptureUnknown} {
		if sum, isPresent := totals[status]; isPresent || status == client.CaptureFinal {
			lines = append(lines, fmt.Sprintf("%s: %d fares, %s", status, sum.Count, payment.FormatAmount(sum.Amount)))
		}
	}
	printResult(command, map[string]any{"captures": append([]client.Capture{}, captures...), "totals": totals}, strings.Join(lines, "\n"))
	switch {
	case totals[client.CaptureUnknown].Count > 0:
		return cli.ExitError{Code: cli.ExitUnknown}
	case slices.ContainsFunc(captures, func(capture client.Capture) bool { return capture.Loss != "" || capture.IsOwnerDishonest }):
		return cli.ExitError{Code: cli.ExitRefused}
	}
	return nil
}
