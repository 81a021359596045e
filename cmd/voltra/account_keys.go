package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// certifiedTimeout is the default of --timeout for the commands that wait for several checkpoints.
const certifiedTimeout = time.Minute

// addressFlag is a flag that holds an address.
type addressFlag struct{ payment.Address }

func (f *addressFlag) Set(text string) error { return f.UnmarshalText([]byte(text)) }

func (*addressFlag) Type() string { return "address" }

func (f *addressFlag) String() string {
	if f.Address == (payment.Address{}) {
		return ""
	}
	return f.Address.String()
}

// addCertifiedFlags is addFlags with certifiedTimeout.
func (f *walletFlags) addCertifiedFlags(command *cobra.Command, keyUsage string) {
	f.addFlags(command)
	f.timeout, command.Flags().Lookup("timeout").DefValue, command.Flags().Lookup("key").Usage = certifiedTimeout, certifiedTimeout.String(), keyUsage
}

func newSetRecoveryKeyCommand() *cobra.Command {
	var flags walletFlags
	var account addressFlag
	command := &cobra.Command{
		Use:   "set-recovery-key RECOVERY_ADDRESS --key FILE",
		Short: "Name the key that can replace an account's signing key",
		Long: "Name the key that can replace an account's signing key. Create it with 'voltra key create', and keep it apart.\n" +
			"The account can do this once. Afterwards only the recovery key can name its successor, with --account.\n" +
			"It costs the network's minimum first deposit, and moves as much to the recovery key to pay for one replacement.",
		Example: "  voltra account set-recovery-key $(voltra key create recovery.key) --key customer.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			recovery, err := payment.ParseAddress(arguments[0])
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			return flags.runWallet(command, func(session clientSession, wallet *client.Wallet) error {
				address := cmp.Or(account.Address, wallet.GetAddress())
				result, err := wallet.SetRecoveryAccount(session.ctx, address, recovery)
				text := fmt.Sprintf("%s can now replace the key of %s", recovery, address)
				if errors.Is(err, client.ErrRecoveryUnfunded) {
					command.PrintErrf("warning: %v\n", err)
					text += ", once somebody has paid it the minimum first deposit"
				} else if err != nil {
					return addExitCode(err)
				}
				return cli.Print(command, map[string]any{"address": address, "recovery": recovery, "payment_id": result.PaymentID, "funded": err == nil}, text)
			})
		},
	}
	flags.addCertifiedFlags(command, "key file of the account, or of its present recovery key")
	command.Flags().Var(&account, "account", "address of the account, if --key is its recovery key")
	return command
}

func newRotateKeyCommand() *cobra.Command {
	var flags walletFlags
	var newKeyPath string
	command := &cobra.Command{
		Use:   "rotate-key ADDRESS --key RECOVERY_FILE --new-key FILE",
		Short: "Replace the signing key of an account, and keep its address",
		Long: "Write a new key for an account, and make it the only one that signs for it. The recovery key pays the network's\n" +
			"minimum first deposit. The old key can spend until this command succeeds. After exit code 4, repeat the command.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			account, err := payment.ParseAddress(arguments[0])
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			return flags.runWallet(command, func(session clientSession, wallet *client.Wallet) error {
				key, err := createOrLoadReplacement(newKeyPath, account)
				if err != nil {
					return err
				}
				result, err := wallet.ReplaceKey(session.ctx, account, key.GetPublicKey())
				if err != nil {
					return addExitCode(err)
				}
				return cli.Print(command, map[string]any{"address": account, "public_key": key.GetPublicKey(), "path": newKeyPath, "payment_id": result.PaymentID},
					fmt.Sprintf("only %s signs for %s now\nbefore another replacement, pay the minimum first deposit to the recovery key %s", newKeyPath, account, wallet.GetAddress()))
			})
		},
	}
	flags.addCertifiedFlags(command, "key file of the recovery key")
	command.Flags().StringVar(&newKeyPath, "new-key", "", "write the new key to this file")
	return requireFlags(command, "new-key")
}

// createOrLoadReplacement accepts an existing file only if an earlier run has written it for account.
func createOrLoadReplacement(path string, account payment.Address) (*payment.Key, error) {
	key, err := client.CreateReplacementKey(path, account)
	if errors.Is(err, fs.ErrExist) {
		if earlier, loadError := client.LoadKey(path); loadError == nil && earlier.GetAddress() == account && earlier.GetPublicKey() != account {
			return earlier, nil
		}
	}
	return key, err
}
