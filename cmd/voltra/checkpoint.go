package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/payment"
)

type verifiedSnapshot struct {
	Path         string       `json:"path"`
	Number       uint64       `json:"number"`
	SnapshotRoot payment.Hash `json:"snapshot_root"`
	AccountCount uint32       `json:"account_count"`
	TotalSupply  uint64       `json:"total_supply,string"`
}

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{Use: "checkpoint", Short: "Work with certified snapshots"}
	command.AddCommand(newCheckpointVerifyCommand())
	return command
}

func newCheckpointVerifyCommand() *cobra.Command {
	var flags clientFlags
	var cacheDirectory string
	command := &cobra.Command{
		Use:   "verify PATH --genesis FILE",
		Short: "Verify a snapshot offline against the genesis",
		Long: `Verify a snapshot without contacting the network. PATH is an image file, or a data
directory, whose newest image is then used; its validator can keep running.

The command checks that a quorum of the validators certified the snapshot root,
that every account matches that root, that no balance is negative, and that the balances
add up to the total supply of the genesis. It exits with code 5 if a check fails.
If the validators have changed, it verifies those changes from the directory membership of
the data directory. Put a copy of that beside a copied image, like the file keys.
Without it, the command cannot decide, and exits with code 1.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network, err := flags.loadGenesis()
			if err != nil {
				return err
			}
			path, err := resolveImagePath(arguments[0], network)
			if err != nil {
				return err
			}
			accounts, err := accountfile.Open(network, flags.genesisPath, cacheDirectory, command.ErrOrStderr())
			if err != nil {
				return err
			}
			history := membership.NewHistory(network)
			changesParent := findChangesParent(path)
			if err := changefile.ImportHistory(history, changesParent, func(*membership.Change) error { return nil }); err != nil {
				return cli.ExitError{Code: cli.ExitVerificationFailed, Err: err}
			}
			header, err := imagefile.Verify(vfs.Default, path, network, history, accounts)
			if errors.Is(err, imagefile.ErrUnknownConfiguration) {
				return fmt.Errorf("%s names validators that no verified change proves: %s", path, changefile.DescribeMissingFile(history, changesParent))
			} else if errors.Is(err, disk.ErrDamaged) || errors.Is(err, imagefile.ErrNotCertified) {
				return cli.ExitError{Code: cli.ExitVerificationFailed, Err: fmt.Errorf("verification of %s failed: %w", path, err)}
			} else if err != nil {
				return err
			}
			result := verifiedSnapshot{
				Path: path, Number: header.Number, SnapshotRoot: header.ComputeRoot(), AccountCount: header.AccountCount, TotalSupply: header.TotalSupply,
			}
			return cli.Print(command, result, fmt.Sprintf("Snapshot %d is valid and certified.\nroot          %x\naccounts      %d\ntotal supply  %d",
				result.Number, result.SnapshotRoot[:], result.AccountCount, result.TotalSupply))
		},
	}
	flags.addNetworkFlags(command)
	command.Flags().StringVar(&cacheDirectory, "cache-directory", "", "directory of the indexes that are derived from the genesis (default: the user's cache directory)")
	return command
}

// findChangesParent returns the directory of an image, or the data directory above it if only that has changes.
func findChangesParent(imagePath string) string {
	directory := filepath.Dir(imagePath)
	for _, parent := range []string{directory, filepath.Join(directory, "..")} {
		if _, err := os.Stat(filepath.Join(parent, changefile.DirectoryName)); err == nil {
			return parent
		}
	}
	return directory
}

// loadGenesis returns the genesis that the flags select.
func (f *clientFlags) loadGenesis() (*genesis.Genesis, error) {
	if err := f.applyDefaults(); err != nil {
		return nil, err
	}
	if f.genesisPath == "" {
		return nil, cli.NewUsageError("--genesis or --devnet is required")
	}
	return genesis.Load(f.genesisPath)
}

func resolveImagePath(path string, network *genesis.Genesis) (string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return path, err
	}
	imagePath, err := storage.FindNewestImage(path)
	if errors.Is(err, storage.ErrNoImage) {
		return "", fmt.Errorf("%w; a validator writes its first image after checkpoint %d", err, network.ImageInterval)
	}
	return imagePath, err
}
