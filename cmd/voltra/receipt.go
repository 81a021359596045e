package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/payment"
)

// receiptTimeout covers the checkpoints between finality and the receipt.
const receiptTimeout = 20 * time.Second

// receiptFile holds what an offline verifier needs besides the genesis.
type receiptFile struct {
	Payment *payment.Signed  `json:"payment"`
	Receipt *payment.Receipt `json:"receipt"`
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
		Use:   "fetch PAYMENT_FILE",
		Short: "Wait for the receipt of a signed payment, verify it and print it with the payment",
		Long:  "Wait for the receipt of a signed payment, verify it and print it with the payment. With --request\nor --payee, the payment must also match that sale, or the exit code is 5.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			expected, err := sale.parseSale()
			if err != nil {
				return err
			}
			if err := checkOutputPath(outputPath); err != nil {
				return err
			}
			return flags.runSession(command, func(session clientSession) error {
				signed, err := session.readPayment(command, arguments[0])
				if err != nil {
					return err
				}
				proof, err := session.FetchReceipt(session.ctx, signed.ComputeID(session.network.GetID()))
				if err == nil {
					_, err = session.network.VerifyReceipt(&signed.Payment, &proof, expected)
				}
				if err != nil {
					return addExitCode(err)
				}
				return writeDocument(command, outputPath, receiptFile{&signed, &proof}, &signed.Payment)
			})
		},
	}
	flags.addFlags(command, receiptTimeout)
	sale.addFlags(command)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write the receipt to this new file")
	return command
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
			var file receiptFile
			if err := readJSONFile(command.InOrStdin(), arguments[0], &file); err != nil {
				return err
			}
			if file.Payment == nil || file.Receipt == nil {
				return fmt.Errorf("%s needs the fields payment and receipt, as 'receipt fetch' writes them", arguments[0])
			}
			if _, err := file.Payment.Verify(network.GetID()); err != nil {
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
	sale.addFlags(command)
	return command
}
