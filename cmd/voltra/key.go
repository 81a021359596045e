package main

import (
	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/payment"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Create account keys and show their addresses"}
	command.AddCommand(newKeyCreateCommand(), newKeyShowCommand())
	return command
}

func newKeyCreateCommand() *cobra.Command {
	var testWalletIndex uint64
	command := &cobra.Command{
		Use:     "create FILE",
		Short:   "Write a new key with mode 0600 and print its address; never overwrites",
		Example: "  voltra key create shop.key\n  voltra key create customer.key --test-wallet 0",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var seed [32]byte
			if command.Flags().Changed("test-wallet") {
				seed = genesis.DeriveTestWalletSeed(testWalletIndex)
				err = keyfile.Write(arguments[0], seed)
			} else {
				seed, err = keyfile.Create(arguments[0])
			}
			if err != nil {
				return err
			}
			return printAddress(command, arguments[0], payment.NewKey(seed))
		},
	}
	command.Flags().Uint64Var(&testWalletIndex, "test-wallet", 0, "write the publicly known key of this funded devnet wallet instead of a random key")
	return command
}

func newKeyShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show FILE",
		Short: "Print the address of a key",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := client.LoadKey(arguments[0])
			if err != nil {
				return err
			}
			return printAddress(command, arguments[0], key)
		},
	}
}

func printAddress(command *cobra.Command, path string, key *payment.Key) error {
	fields := map[string]string{"address": key.GetAddress().String(), "path": path}
	if key.GetPublicKey() != key.GetAddress() {
		fields["public_key"] = key.GetPublicKey().String()
	}
	return cli.Print(command, fields, fields["address"])
}
