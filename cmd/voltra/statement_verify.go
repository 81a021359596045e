package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/statement"
)

func newStatementVerifyCommand() *cobra.Command {
	var flags clientFlags
	var outputPath string
	command := &cobra.Command{
		Use:   "verify PROOF_FILE [CSV_FILE] --genesis FILE",
		Short: "Verify an exported statement offline; exits 5 if it is invalid",
		Long: `Verify a file of 'statement export --proofs' against the genesis, without a connection or a key.
CSV_FILE must have the same bytes as the statement that it proves, and --output writes that statement.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkOutputPath(outputPath); err != nil {
				return err
			}
			anchor, err := flags.loadAnchor()
			if err != nil {
				return err
			}
			proofs, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer func() { _ = proofs.Close() }() // It is read-only.
			var summary *statement.Summary
			err = writeVerifiedFile(outputPath, io.Discard, func(output io.Writer) error {
				hash := sha256.New()
				if summary, err = statement.VerifyProofs(command.Context(), anchor.Chain, proofs, io.MultiWriter(output, hash)); err != nil {
					return fmt.Errorf("%s: %w", arguments[0], err)
				} else if len(arguments) == 1 {
					return nil
				}
				return compareStatement(arguments[1], hash.Sum(nil))
			})
			if err != nil {
				return addStatementExitCode(err)
			}
			return cli.Print(command, summary, fmt.Sprintf("Account %s\n%s", summary.Address, describeSummary(summary)))
		},
	}
	flags.addNetworkFlags(command)
	flags.addStateFlag(command)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write the proven statement to this new CSV file")
	return command
}

func compareStatement(path string, expectedHash []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, file); errors.Join(err, file.Close()) != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if !bytes.Equal(hash.Sum(nil), expectedHash) {
		return fmt.Errorf("%w: the proofs are valid, but %s differs from their statement, also if a spreadsheet has only saved it again; omit it, and write the original with --output",
			statement.ErrVerification, path)
	}
	return nil
}
