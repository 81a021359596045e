package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

// receiptTimeout covers the checkpoints between finality and the receipt.
const receiptTimeout = 20 * time.Second

// receiptFile holds what an offline verifier needs besides the genesis. Validators keep no whole signature,
// so that of the first payment of a duplicate is zero. The receipt proves all other fields.
type receiptFile struct {
	// Payment is nil if the receipt was fetched by its ID alone.
	Payment *payment.Signed  `json:"payment,omitempty"`
	Receipt *payment.Receipt `json:"receipt"`
	// Updates proves the changes of the validators since the genesis.
	Updates [][]byte `json:"updates,omitempty"`
}

func decodeReceiptFile(content []byte) (file receiptFile, err error) {
	if err = json.Unmarshal(content, &file); err == nil && file.Receipt == nil {
		err = errors.New("the file needs the field receipt, as 'receipt fetch' writes it")
	}
	return file, err
}

// parsePaymentID also accepts the prefix that an ID has in a statement.
func parsePaymentID(text string) (payment.ID, error) {
	return payment.ParseID(strings.TrimPrefix(text, "0x"))
}

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{Use: "receipt", Short: "Fetch and verify the lasting proof of a final payment"}
	command.AddCommand(newReceiptFetchCommand(), newReceiptVerifyCommand())
	return command
}

func newReceiptFetchCommand() *cobra.Command {
	var flags clientFlags
	var sale saleFlags
	var outputPath string
	command := &cobra.Command{
		Use:   "fetch PAYMENT_FILE|PAYMENT_ID",
		Short: "Wait for the receipt of a signed payment, verify it and print it with the payment",
		Long: "Wait for the receipt of a signed payment, verify it and print it with the payment. With --request\nor --payee, the payment must also match that sale, or the exit code is 5.\n\n" +
			"A PAYMENT_ID has 64 hex digits. With a sale, the command finds the payment's fields as 'payment wait' does.\nWithout one, the receipt proves only that ID.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			expected, err := sale.parseSale()
			if err != nil {
				return err
			}
			if err := checkOutputPath(outputPath); err != nil {
				return err
			}
			if id, err := parsePaymentID(arguments[0]); err == nil {
				return flags.runSession(command, func(session clientSession) error {
					return addExitCode(fetchReceiptByID(command, session, id, expected, outputPath))
				})
			}
			return flags.runPaymentSession(command, arguments[0], func(session clientSession, signed payment.Signed) error {
				paid, proof, err := session.FetchRequestReceipt(session.ctx, &signed.Payment)
				if paid != signed.Payment {
					command.PrintErrf("duplicate: payment %s has paid the request, and has the receipt\n", paid.ComputeID(session.network.GetID()))
					signed = payment.Signed{Payment: paid}
				}
				if err == nil {
					_, err = session.network.VerifyReceipt(&signed.Payment, &proof, expected)
				}
				if err != nil {
					return addExitCode(err)
				}
				updates, err := session.FetchUpdates(session.ctx)
				if err != nil {
					return addExitCode(err)
				}
				return writeDocument(command, outputPath, receiptFile{&signed, &proof, updates}, &signed.Payment)
			})
		},
	}
	flags.addFlags(command, receiptTimeout)
	sale.addFlags(command)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write the receipt to this new file")
	return command
}

func fetchReceiptByID(command *cobra.Command, session clientSession, id payment.ID, expected client.Sale, outputPath string) error {
	proof, err := session.FetchReceipt(session.ctx, id)
	if err != nil {
		return err
	}
	file, description := receiptFile{Receipt: &proof}, "payment "+id.String()
	if expected != client.ExpectAnySale() {
		fields, err := session.FindSalePayment(session.ctx, id, expected)
		if unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown {
			return fmt.Errorf("payment %s is final, but no gateway lists it for this sale; omit the sale for a receipt of the ID alone: %w", id, unknown.Cause)
		} else if err != nil {
			return err
		}
		file.Payment, description = &payment.Signed{Payment: fields}, describePayment(&fields)
	}
	if file.Updates, err = session.FetchUpdates(session.ctx); err != nil {
		return err
	}
	return writeDescribedDocument(command, outputPath, file, description)
}

// verifyReceiptID verifies a file without a payment.
func verifyReceiptID(command *cobra.Command, network *client.Network, proof *payment.Receipt, expected client.Sale) error {
	if expected != client.ExpectAnySale() {
		return cli.ExitError{Code: cli.ExitVerificationFailed, Err: errors.New("the file has no payment to compare with the sale; fetch the receipt with that sale")}
	}
	checkpoint, err := network.VerifyReceiptByID(proof.PaymentID, proof)
	if err != nil {
		return addExitCode(err)
	}
	printResult(command, map[string]any{"status": payment.StatusFinal, "verified": true, "payment_id": proof.PaymentID, "checkpoint": checkpoint},
		fmt.Sprintf("final, without a payee or an amount\n  payment ID  %s\n  checkpoint  %d, snapshot root %s", proof.PaymentID, checkpoint.Number, checkpoint.SnapshotRoot))
	return nil
}

func newReceiptVerifyCommand() *cobra.Command {
	var flags clientFlags
	var sale saleFlags
	command := &cobra.Command{
		Use:   "verify RECEIPT_FILE",
		Short: "Verify a receipt offline against the genesis; exits 5 if it is invalid",
		Long:  "Verify a receipt offline against the genesis. With --request or --payee, the payment must also\nmatch that sale. Exits 5 if the receipt is invalid.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			expected, err := sale.parseSale()
			if err != nil {
				return err
			}
			network, err := flags.loadNetwork()
			if err != nil {
				return err
			}
			content, err := inputfile.ReadFileOrStdin(command.InOrStdin(), arguments[0], maxInputFileBytes)
			if err != nil {
				return err
			}
			file, err := decodeReceiptFile(content)
			if err != nil {
				return cli.ExitError{Code: cli.ExitVerificationFailed, Err: fmt.Errorf("%s: %w", arguments[0], err)}
			}
			for _, update := range file.Updates {
				if err := network.ApplyUpdate(update); err != nil {
					return addExitCode(err)
				}
			}
			if file.Payment == nil {
				return verifyReceiptID(command, network, file.Receipt, expected)
			}
			if _, err := file.Payment.Verify(network.GetID()); err != nil && file.Payment.Signature != (payment.Signature{}) {
				return addExitCode(err)
			}
			checkpoint, err := network.VerifyReceipt(&file.Payment.Payment, file.Receipt, expected)
			if err != nil {
				return addExitCode(err)
			}
			printResult(command, map[string]any{
				"status": payment.StatusFinal, "verified": true, "payment_id": file.Receipt.PaymentID, "payment": file.Payment, "checkpoint": checkpoint,
			}, fmt.Sprintf("final: %s\n  payer       %s\n  reference   %s\n  payment ID  %s\n  checkpoint  %d, snapshot root %s",
				describePayment(&file.Payment.Payment), file.Payment.Payer, file.Payment.Reference, file.Receipt.PaymentID, checkpoint.Number, checkpoint.SnapshotRoot))
			return nil
		},
	}
	flags.addNetworkFlags(command)
	flags.addStateFlag(command)
	sale.addFlags(command)
	return command
}
