package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

// refundTimeout covers the verification of the sale and the refund.
const refundTimeout = 2 * client.DefaultTimeout

type refundFlags struct {
	walletFlags
	id, amount, paymentID string
	refundedElsewhere     string
	serviceURL, tokenPath string
}

func newPaymentRefundCommand() *cobra.Command {
	var flags refundFlags
	command := &cobra.Command{
		Use:   "refund SALE --id REFUND_ID (--key FILE | --service URL --token FILE)",
		Short: "Pay all or part of a sale back to its payer, once",
		Long: "Verify a sale, pay all or part of it back to its payer, and verify that payment. SALE is a file with the receipt\n" +
			"or the signed payment, the output of 'statement list --json' or one row of it, or the request URI.\n" +
			"A sale that the gateways have forgotten needs its receipt, or an archive as a gateway.\n\n" +
			"Repeating the command with the same --id pays nothing, and a further refund needs its own. The refunds of a sale\n" +
			"never exceed its amount. Both hold within one wallet file, so several tills share one 'voltra refund-service'." + exitCodeHelp +
			"\nExit code 3 with the status declined means that nothing was signed.",
		Example: "  voltra payment refund receipt.json --id return-1 --amount 1.00 --key shop.key\n" +
			"  voltra payment refund \"$request\" --id return-1 --service https://office.example:7500 --token till.token",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return flags.runRefund(command, arguments[0]) },
	}
	flags.addFlags(command)
	flags.timeout, command.Flags().Lookup("timeout").DefValue = refundTimeout, refundTimeout.String()
	command.Flags().StringVar(&flags.refundedElsewhere, "refunded-elsewhere", "", "sum that other wallet files have refunded of this sale, all under other IDs, such as 0.00; needed after the decline "+client.CodeConfirmationRequired)
	command.Flags().StringVar(&flags.id, "id", "", "refund ID, which no other refund of the sale's reference has")
	command.Flags().StringVar(&flags.amount, "amount", "", "amount, such as 1.00 (default: that of the sale)")
	command.Flags().StringVar(&flags.paymentID, "payment", "", "ID of the payment to refund, if SALE is a statement or a request URI with several")
	command.Flags().StringVar(&flags.serviceURL, "service", "", "base URL of the shop's refund service, instead of --key")
	command.Flags().StringVar(&flags.tokenPath, "token", "", "file with this till's token for --service")
	command.MarkFlagsOneRequired("key", "service")
	command.MarkFlagsMutuallyExclusive("key", "service")
	command.MarkFlagsMutuallyExclusive("refunded-elsewhere", "service")
	command.MarkFlagsRequiredTogether("service", "token")
	return command
}

func (f *refundFlags) runRefund(command *cobra.Command, sale string) (err error) {
	refund, start := payment.Refund{ID: f.id}, time.Now()
	if f.id == "" {
		return cli.NewUsageError("--id is required")
	} else if f.amount != "" {
		if refund.Amount, err = payment.ParseAmount(f.amount); err != nil {
			return cli.ExitError{Code: cli.ExitUsage, Err: err}
		}
	}
	if f.refundedElsewhere != "" {
		amount, err := payment.ParseAmount(f.refundedElsewhere)
		if err != nil && !errors.Is(err, payment.ErrZeroAmount) {
			return cli.NewUsageError("--refunded-elsewhere: %w", err)
		}
		f.confirmRefunded = func(payment.Refund) (uint64, bool) { return amount, true }
	}
	request, isURI := payment.Request{}, strings.HasPrefix(strings.ToLower(strings.TrimSpace(sale)), payment.RequestScheme+":")
	if isURI {
		if request, err = payment.ParseRequest(sale); err != nil {
			return cli.ExitError{Code: cli.ExitUsage, Err: err}
		}
	} else if refund.Sale, refund.Receipt, err = readSaleFile(command, sale, f.paymentID); err != nil {
		return err
	}
	run := func(session clientSession, pay func() (payment.Signed, client.Result, error)) error {
		if isURI {
			if refund.Sale.Payment, err = f.findSalePayment(session, request); err != nil {
				return err
			}
		}
		refund.Amount = cmp.Or(refund.Amount, refund.Sale.Amount)
		if err := refund.Validate(); err != nil {
			return cli.ExitError{Code: cli.ExitUsage, Err: err}
		}
		signed, result, err := pay()
		if signed.Amount != 0 { // A refunded payment pays no resumed sale.
			f.locateOpenSale(session, refund.Sale.ComputeID(session.network.GetID()), &refund.Sale.Payment).removeFile(command)
		}
		if signed.Amount == 0 { // No payment was signed.
			return printOutcome(command, nil, result, f.adviseConfirmation(err), start)
		}
		return printOutcome(command, &signed, result, err, start)
	}
	if f.serviceURL == "" {
		return f.runWallet(command, func(session clientSession, wallet *client.Wallet) error {
			return run(session, func() (payment.Signed, client.Result, error) { return wallet.Refund(session.ctx, refund) })
		})
	}
	token, err := inputfile.ReadText(f.tokenPath, maxSecretFileBytes)
	if err != nil {
		return err
	}
	service := client.RefundService{URL: f.serviceURL, Token: strings.TrimSpace(string(token))}
	if !strings.HasPrefix(service.URL, "http://") && !strings.HasPrefix(service.URL, "https://") {
		return cli.NewUsageError("--service is %q, expected a URL such as https://office.example:7500", service.URL)
	}
	return f.runSession(command, func(session clientSession) error {
		return run(session, func() (payment.Signed, client.Result, error) {
			return session.RequestRefund(session.ctx, service, refund)
		})
	})
}

func (f *refundFlags) adviseConfirmation(err error) error {
	if declined, isDeclined := errors.AsType[*client.DeclinedError](err); !isDeclined || declined.Code != client.CodeConfirmationRequired {
		return err
	} else if f.serviceURL != "" {
		return fmt.Errorf("%w; the operator of the service must give it the wallet file that has those payments", err)
	}
	return fmt.Errorf("%w; pass the wallet file that has those payments as --wallet, or check a statement and pass that sum as --refunded-elsewhere", err)
}

// readSaleFile reads the output of 'receipt fetch', a signed payment, or the row of a statement that paymentID selects.
func readSaleFile(command *cobra.Command, path, paymentID string) (sale payment.Signed, proof *payment.Receipt, err error) {
	content, err := inputfile.ReadFileOrStdin(command.InOrStdin(), path, maxInputFileBytes)
	if err != nil {
		return sale, nil, err
	}
	var fields map[string]json.RawMessage // Their names show the format of a damaged file.
	if err := json.NewDecoder(bytes.NewReader(content)).Decode(&fields); err != nil {
		return sale, nil, fmt.Errorf("%s does not start with a JSON object: %w", path, err)
	}
	if rows, err := decodeStatementRows(content); len(rows) > 0 {
		sale.Payment, err = selectStatementRow(rows, paymentID)
		return sale, nil, err
	} else if err != nil && (fields["payments"] != nil || fields["payment_id"] != nil) {
		return sale, nil, fmt.Errorf("%s is not a valid statement: %w", path, err)
	} else if paymentID != "" {
		return sale, nil, cli.NewUsageError("--payment needs a request URI or the rows of a statement as SALE, and %s has none", path)
	}
	if file, err := decodeReceiptFile(content); err == nil && file.Payment == nil {
		return sale, nil, cli.NewUsageError("%s proves only a payment ID, and names no payer; pass the output of 'statement list --json' with --payment", path)
	} else if err == nil {
		return *file.Payment, file.Receipt, nil
	} else if fields["receipt"] != nil || fields["payment"] != nil {
		return sale, nil, fmt.Errorf("%s is not a valid receipt: %w", path, err)
	}
	if err := json.Unmarshal(content, &sale); err != nil {
		return sale, nil, fmt.Errorf("%s holds neither a receipt, a payment nor a row of a statement: %w", path, err)
	}
	return sale, nil, nil
}

// decodeStatementRows accepts one row, or the groups of 'statement list --json' and 'statement follow --json'. It returns none for other content,
// and the rows before an invalid value together with its error.
func decodeStatementRows(content []byte) (rows []client.HistoryEntry, err error) {
	for decoder := json.NewDecoder(bytes.NewReader(content)); ; {
		var value struct {
			client.HistoryEntry
			Payments []client.HistoryEntry `json:"payments"`
		}
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
		if rows = append(rows, value.Payments...); value.ExpiresAtSeconds != 0 {
			rows = append(rows, value.HistoryEntry)
		}
	}
}

// selectStatementRow does not verify the row, because the refund verifies its sale.
func selectStatementRow(rows []client.HistoryEntry, paymentID string) (payment.Payment, error) {
	if paymentID == "" && len(rows) > 1 {
		return payment.Payment{}, cli.NewUsageError("the statement has %d payments; select one with --payment", len(rows))
	}
	id, parseError := parsePaymentID(paymentID)
	index := slices.IndexFunc(rows, func(row client.HistoryEntry) bool { return paymentID == "" || parseError == nil && row.PaymentID == id })
	if index < 0 {
		return payment.Payment{}, cli.NewUsageError("--payment is %.70q, and none of the %d payments of the statement has that ID", paymentID, len(rows))
	}
	fields, err := rows[index].GetFields()
	return *fields, err
}

// findSalePayment returns the verified payment of request that --payment selects, or else its only one.
func (f *refundFlags) findSalePayment(session clientSession, request payment.Request) (payment.Payment, error) {
	if request.IsReusable && f.paymentID == "" {
		return payment.Payment{}, cli.NewUsageError("the request is reusable, so --payment must name one of its payments")
	}
	request.IsReusable = false
	sale := client.ExpectRequest(request)
	if f.paymentID != "" {
		id, err := parsePaymentID(f.paymentID)
		if err != nil {
			return payment.Payment{}, cli.NewUsageError("--payment: %w", err)
		}
		fields, err := session.FindSalePayment(session.ctx, id, sale)
		if errors.Is(err, client.ErrSaleMismatch) { // Only its amount can differ.
			return fields, nil
		}
		return fields, addExitCode(err)
	}
	received, err := session.WaitForPayments(session.ctx, sale)
	if errors.Is(err, client.ErrNoPayment) {
		return payment.Payment{}, cli.ExitError{Code: cli.ExitUnknown, Err: fmt.Errorf("%w; an old sale needs its receipt", err)}
	} else if err != nil {
		return payment.Payment{}, err
	} else if len(received) == 1 && !received[0].IsOneOfSeveral {
		return received[0].Payment, nil
	}
	var choices string
	if len(received) == 1 {
		choices = "\n  a gateway lists another one without proving it; 'voltra payment wait --follow' shows all"
	}
	for _, listed := range received {
		choices += fmt.Sprintf("\n  %s  %s from %s", listed.PaymentID, payment.FormatAmount(listed.Payment.Amount), listed.Payment.Payer)
	}
	return payment.Payment{}, cli.NewUsageError("the request has several payments; select one with --payment:%s", choices)
}
