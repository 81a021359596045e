package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

const (
	maxGrantFileBytes = 1024
	maxGrantDayCount  = 3660
)

// accessFlags selects the right to read the history of an account.
type accessFlags struct{ keyPath, grantPath string }

func (f *accessFlags) addAccessFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.keyPath, "key", "", "file with the signing key of the account")
	command.Flags().StringVar(&f.grantPath, "grant", "", "instead of --key: a file of 'statement grant', which cannot spend")
}

func parseAddressArgument(argument string) (payment.Address, error) {
	address, err := payment.ParseAddress(argument)
	if err != nil {
		return address, cli.NewUsageError("ADDRESS: %w", err)
	}
	return address, nil
}

// readGrant returns the text of --grant.
func (f *accessFlags) readGrant() (string, error) {
	text, err := inputfile.ReadText(f.grantPath, maxGrantFileBytes)
	return string(text), err
}

func checkGrantAddress(granted, address payment.Address) error {
	if granted != address {
		return cli.NewUsageError("--grant is for the account %s, expected ADDRESS %s", granted, address)
	}
	return nil
}

func (f *accessFlags) loadAccess(network *client.Network, address payment.Address) (access client.ReadAccess, err error) {
	if (f.keyPath == "") == (f.grantPath == "") {
		return access, cli.NewUsageError("one of --key and --grant is required, because an archive shows an account only to its holder")
	}
	if f.keyPath != "" {
		key, err := client.LoadKey(f.keyPath)
		if err != nil {
			return access, err
		}
		return network.NewReadAccess(key.WithAccount(address)), nil
	}
	text, err := f.readGrant()
	if err != nil {
		return access, err
	}
	if access, err = network.ParseReadGrant(text); err != nil {
		return access, fmt.Errorf("%s: %w", f.grantPath, err)
	}
	return access, checkGrantAddress(access.GetAddress(), address)
}

func newStatementGrantCommand() *cobra.Command {
	var flags clientFlags
	var keyPath, outputPath string
	var dayCount int
	command := &cobra.Command{
		Use:   "grant ADDRESS --key FILE --output FILE",
		Short: "Write a secret that reads an account's history and cannot spend",
		Long:  "Write a read grant for --grant and the SDKs. It needs no connection.\nOnly its expiry or a replacement of the account's key ends it.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := parseAddressArgument(arguments[0])
			if err != nil {
				return err
			}
			if keyPath == "" || outputPath == "" || dayCount < 1 || dayCount > maxGrantDayCount {
				return cli.NewUsageError("--key and --output are required, and --days must be from 1 to %d", maxGrantDayCount)
			}
			network, err := flags.loadNetwork()
			if err != nil {
				return err
			}
			key, err := client.LoadKey(keyPath)
			if err != nil {
				return err
			}
			expiresAt := time.Now().AddDate(0, 0, dayCount).UTC().Truncate(time.Second)
			if err := atomicfile.Create(outputPath, 0o600, []byte(network.CreateReadGrant(key.WithAccount(address), expiresAt)+"\n")); err != nil {
				return err
			}
			return cli.Print(command, map[string]any{"address": address, "expires_at": expiresAt},
				fmt.Sprintf("wrote %s: it reads %s until %s", outputPath, address, expiresAt.Format(time.RFC3339)))
		},
	}
	flags.addNetworkFlags(command)
	command.Flags().StringVar(&keyPath, "key", "", "file with the signing key of the account")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "path of the new grant file")
	command.Flags().IntVar(&dayCount, "days", 90, "days until the grant expires")
	return command
}
