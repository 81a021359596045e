package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

type genesisFlags struct {
	balancesPath, outputPath, time, minFirstDeposit string
	expectedSupply, expectedAccountCount            string
	peakRate, wireVersion                           int
}

type genesisOutput struct {
	NetworkID      payment.NetworkID `json:"network_id"`
	WireVersion    int               `json:"wire_version"`
	GenesisPath    string            `json:"genesis_path"`
	AccountsPath   string            `json:"accounts_path"`
	ValidatorCount int               `json:"validator_count"`
	FaultyCount    int               `json:"faulty_count"`
	AccountCount   int               `json:"account_count"`
	TotalSupply    uint64            `json:"total_supply,string"`
}

func newGenesisCommand() *cobra.Command {
	var flags genesisFlags
	create := &cobra.Command{
		Use:   "create DESCRIPTOR... --balances FILE",
		Short: "Create a genesis from validator descriptors and opening balances",
		Long: "Combine the descriptors that the operators made with 'voltra node init' and a CSV file of opening\n" +
			"balances. The CSV file has the columns address and balance; a balance of 3.50 is 350 minor units.\n" +
			"A file with anything else, such as other columns, title rows or zero padding, needs --expected-supply\n" +
			"and --expected-account-count.\n\n" +
			"The outputs are the genesis file and, in the same directory, an accounts file. Validators need both\n" +
			"and terminals only the first. The same inputs, --time and --wire-version give the same files.\n" +
			"No file is overwritten.",
		Example: "  voltra genesis create descriptors/*.json --balances balances.csv --output network/genesis.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, descriptorPaths []string) error {
			output, err := createGenesis(flags, descriptorPaths)
			if err != nil {
				return err
			}
			return cli.Print(command, output, fmt.Sprintf(
				"Network ID:    %s\nWire version:  %d\nValidators:    %d (up to %d can be faulty)\nAccounts:      %d\nTotal supply:  %s\nGenesis file:  %s\nAccounts file: %s",
				output.NetworkID, output.WireVersion, output.ValidatorCount, output.FaultyCount, output.AccountCount,
				payment.FormatAmount(output.TotalSupply), output.GenesisPath, output.AccountsPath))
		},
	}
	create.Flags().StringVar(&flags.balancesPath, "balances", "", "CSV file of opening balances (required)")
	create.Flags().StringVar(&flags.expectedSupply, "expected-supply", "", "sum of the balances according to your accounting records, such as 1250.00")
	create.Flags().StringVar(&flags.expectedAccountCount, "expected-account-count", "", "number of accounts according to your accounting records")
	create.Flags().StringVar(&flags.outputPath, "output", "genesis.json", "path of the genesis file")
	create.Flags().StringVar(&flags.time, "time", "", "time of the genesis in RFC 3339, not in the future (default: now)")
	create.Flags().StringVar(&flags.minFirstDeposit, "min-first-deposit", "1.00", "smallest amount that creates an account, which every validator then stores for ever")
	create.Flags().IntVar(&flags.peakRate, "peak-rate", genesis.DefaultPeakRate, "payments per second at peak load, which sets the batch size limit")
	create.Flags().IntVar(&flags.wireVersion, "wire-version", 0, "wire version at which the network starts, which all of its genesis files must share (default: the highest, or 9 with --time)")
	group := &cobra.Command{Use: "genesis", Short: "Create the genesis of a new network"}
	group.AddCommand(create)
	return group
}

func (f genesisFlags) parseOptions() (options genesis.Options, err error) {
	if f.balancesPath == "" {
		return options, errors.New("--balances is required")
	}
	if options.PeakRate = f.peakRate; f.peakRate < 1 {
		return options, fmt.Errorf("--peak-rate is %d, expected at least 1", f.peakRate)
	}
	if options.MinFirstDeposit, err = payment.ParseAmount(f.minFirstDeposit); err != nil {
		return options, fmt.Errorf("--min-first-deposit: %w", err)
	}
	genesisTime := time.Now().Truncate(time.Second)
	if options.WireVersion = f.wireVersion; f.wireVersion != 0 && !wire.GetSupportedVersions().Contains(f.wireVersion) {
		return options, fmt.Errorf("--wire-version is %d, and this binary supports %s", f.wireVersion, wire.GetSupportedVersions())
	}
	if f.time != "" {
		options.WireVersion = cmp.Or(f.wireVersion, wire.Version9) // Each release then writes the same file for the same flags.
		if genesisTime, err = time.Parse(time.RFC3339, f.time); err != nil {
			return options, fmt.Errorf("--time is %q, expected RFC 3339 such as 2026-01-31T09:00:00Z", f.time)
		}
	}
	// The time floor never decreases (R11), so under a future genesis every new payment would be expired.
	if genesisTime.After(time.Now()) || genesisTime.Unix() < 0 {
		return options, fmt.Errorf("--time is %s, expected a time from 1970 to now", f.time)
	}
	options.TimeMillis = uint64(genesisTime.UnixMilli())
	return options, nil
}

// expectedTotals holds --expected-supply in minor units and --expected-account-count. An absent flag is 0.
type expectedTotals struct {
	supply       uint64
	accountCount int
}

func (f genesisFlags) parseExpectedTotals() (expected expectedTotals, err error) {
	if f.expectedSupply != "" {
		if expected.supply, err = payment.ParseAmount(f.expectedSupply); err != nil {
			return expected, fmt.Errorf("--expected-supply: %w", err)
		}
	}
	if f.expectedAccountCount != "" {
		if expected.accountCount, err = strconv.Atoi(f.expectedAccountCount); err != nil || expected.accountCount < 1 {
			return expected, fmt.Errorf("--expected-account-count is %q, expected a positive integer", f.expectedAccountCount)
		}
	}
	return expected, nil
}

func (e expectedTotals) checkAccounts(accounts genesis.Accounts, ambiguity string) error {
	suffix := ""
	if ambiguity != "" {
		suffix = "; " + ambiguity
	}
	switch {
	case ambiguity != "" && (e.supply == 0 || e.accountCount == 0):
		// The error omits the totals of the file, because a copy of them would verify nothing.
		return fmt.Errorf("%s; pass --expected-supply and --expected-account-count from your accounting records, or use a file with only the columns address and balance", ambiguity)
	case e.accountCount != 0 && e.accountCount != accounts.Count:
		return fmt.Errorf("the account count is %d, but --expected-account-count is %d%s", accounts.Count, e.accountCount, suffix)
	case e.supply != 0 && e.supply != accounts.TotalSupply:
		return fmt.Errorf("the sum of the balances is %s, but --expected-supply is %s%s", payment.FormatAmount(accounts.TotalSupply), payment.FormatAmount(e.supply), suffix)
	}
	return nil
}

func createGenesis(flags genesisFlags, descriptorPaths []string) (*genesisOutput, error) {
	options, err := flags.parseOptions()
	if err != nil {
		return nil, cli.NewUsageError("%w", err)
	}
	expected, err := flags.parseExpectedTotals()
	if err != nil {
		return nil, cli.NewUsageError("%w", err)
	}
	if _, err := os.Lstat(flags.outputPath); err == nil {
		return nil, fmt.Errorf("%s already exists; choose another --output", flags.outputPath)
	}
	if options.Validators, err = genesis.LoadDescriptors(descriptorPaths); err != nil {
		return nil, err
	}
	accountsContent, accounts, err := encodeBalances(flags.balancesPath, expected)
	if err != nil {
		return nil, err
	}
	g, err := genesis.New(options, accounts)
	if err != nil {
		return nil, err
	}
	encoded := g.Encode()
	if len(encoded) > genesis.MaxFileBytes {
		return nil, fmt.Errorf("the genesis would have %d bytes, expected at most %d; shorten the names in the descriptors", len(encoded), genesis.MaxFileBytes)
	}
	if err := os.MkdirAll(filepath.Dir(flags.outputPath), 0o755); err != nil {
		return nil, err
	}
	// The accounts file comes first, so that a genesis file never exists without it.
	accountsPath := accountfile.GetPath(accounts, flags.outputPath)
	if err := atomicfile.Create(accountsPath, 0o644, accountsContent); errors.Is(err, fs.ErrExist) {
		if existing, _ := inputfile.ReadFile(accountsPath, int64(len(accountsContent))); !bytes.Equal(existing, accountsContent) {
			return nil, fmt.Errorf("%s already exists with other content; choose an --output in another directory", accountsPath)
		}
	} else if err != nil {
		return nil, err
	}
	if err := atomicfile.Create(flags.outputPath, 0o644, encoded); err != nil {
		return nil, err
	}
	return &genesisOutput{
		NetworkID: g.NetworkID, WireVersion: g.WireVersion, GenesisPath: flags.outputPath, AccountsPath: accountsPath, ValidatorCount: len(g.Validators),
		FaultyCount: g.Parameters.FaultyCount, AccountCount: accounts.Count, TotalSupply: accounts.TotalSupply,
	}, nil
}

// maxBalancesFileBytes leaves 128 bytes for each of genesis.MaxAccountCount rows.
const maxBalancesFileBytes = 128 << 30

func encodeBalances(path string, expected expectedTotals) ([]byte, genesis.Accounts, error) {
	file, err := inputfile.Open(path, maxBalancesFileBytes)
	if err != nil {
		return nil, genesis.Accounts{}, err
	}
	defer func() { _ = file.Close() }()
	parsed, err := accountfile.ReadBalances(file)
	if err != nil {
		return nil, genesis.Accounts{}, fmt.Errorf("%s: %w", path, err)
	}
	content, accounts := accountfile.Encode(parsed.Keys, parsed.Balances)
	if err := expected.checkAccounts(accounts, parsed.Ambiguity); err != nil {
		return nil, genesis.Accounts{}, fmt.Errorf("%s: %w", path, err)
	}
	return content, accounts, nil
}
