package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// writeGenesisInputs writes balances.csv and four descriptors to a new working directory.
func writeGenesisInputs(t *testing.T, editLast func(*genesis.Validator)) (descriptorPaths []string) {
	t.Chdir(t.TempDir())
	files := map[string]string{"balances.csv": fmt.Sprintf("Address;Balance\r\n%s;3,50\r\n%s;10\r\n", payment.Address{1}, payment.Address{2})}
	for index := range byte(4) {
		validator := genesis.Validator{
			PublicKey: keyring.DerivePublicKey([32]byte{index}), TransportKey: [32]byte{9, index}, Address: fmt.Sprintf("127.0.0.1:700%d", index),
		}
		if index == 3 && editLast != nil {
			editLast(&validator)
		}
		encoded, _ := json.Marshal(validator)
		descriptorPaths = append(descriptorPaths, fmt.Sprintf("%d.json", index))
		files[descriptorPaths[index]] = "\ufeff" + string(encoded)
	}
	for path, content := range files {
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return descriptorPaths
}

func runGenesisCreate(descriptorPaths []string, flags ...string) (exitCode int, output string) {
	var buffer strings.Builder
	root := newRootCommand()
	root.SetArgs(slices.Concat([]string{"genesis", "create", "--balances", "balances.csv", "--time", "2026-01-31T09:00:00Z"}, flags, descriptorPaths))
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	return cli.Execute(root), buffer.String()
}

func TestGenesisCreateIsReproducibleAndNeverOverwrites(t *testing.T) {
	paths, outputPath := writeGenesisInputs(t, nil), filepath.Join("network", "genesis.json")
	if code, output := runGenesisCreate(paths, "--output", outputPath, "--min-first-deposit", "2"); code != 0 || !strings.Contains(output, "13.50") {
		t.Fatalf("exit code %d, output %q", code, output)
	}
	if code, output := runGenesisCreate(paths[:3], "--output", outputPath); code != cli.ExitFailure || !strings.Contains(output, "already exists") {
		t.Errorf("existing output: exit code %d, output %q", code, output)
	}
	g, err := genesis.Load(outputPath)
	if err != nil {
		t.Fatal(err)
	}
	accounts, err := accountfile.Open(g, outputPath, t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	if state := ledger.NewState(g, accounts); state.GetKey(0) != (payment.Address{1}) || state.GetAccount(0).Balance != 350 || g.MinFirstDeposit != 200 {
		t.Errorf("account 0 is %+v, and the minimum first deposit is %d", state.GetAccount(0), g.MinFirstDeposit)
	}
	slices.Reverse(paths)
	_, output := runGenesisCreate(paths, "--output", filepath.Join("network", "copy.json"), "--min-first-deposit", "2.00", "--json")
	if !strings.Contains(output, g.NetworkID.String()) {
		t.Errorf("a second run prints %q, expected network ID %s", output, g.NetworkID)
	}
}

// KB1776: a genesis of an existing network is created again.
func TestGenesisWithAGivenTimeHasTheWireVersionOfEarlierReleases(t *testing.T) {
	for flags, expected := range map[string]int{"": wire.Version9, "--wire-version 10": wire.Version10} {
		code, output := runGenesisCreate(writeGenesisInputs(t, nil), strings.Fields(flags)...)
		require.Zero(t, code, output)
		g, err := genesis.Load("genesis.json")
		require.NoError(t, err)
		require.Equal(t, expected, g.WireVersion, flags)
	}
}

func TestGenesisCreateRejectsInvalidInput(t *testing.T) {
	for expected, test := range map[string]struct {
		editLast func(*genesis.Validator)
		flags    []string
	}{
		"0.json and 3.json have the same public_key": {editLast: func(v *genesis.Validator) { v.PublicKey = keyring.DerivePublicKey([32]byte{}) }},
		"1.json and 3.json have the same address":    {editLast: func(v *genesis.Validator) { v.Address = "127.0.0.1:7001" }},
		"3.json: address is":                         {editLast: func(v *genesis.Validator) { v.Address = "0.0.0.0:7003" }},
		"3.json: public_key is not":                  {editLast: func(v *genesis.Validator) { v.PublicKey = [32]byte{1} }},
		"descriptor balances.csv":                    {flags: []string{"balances.csv"}},
		"0.json: no header":                          {flags: []string{"--balances", "0.json"}},
		"this binary supports":                       {flags: []string{"--wire-version", "8"}},
		"from 1970 to now":                           {flags: []string{"--time", "2999-01-01T00:00:00Z"}},
	} {
		code, output := runGenesisCreate(writeGenesisInputs(t, test.editLast), test.flags...)
		if entries, _ := os.ReadDir("."); code == 0 || !strings.Contains(output, expected) || len(entries) != 5 {
			t.Errorf("exit code %d, output %q and %d files, expected an error with %q and no new file", code, output, len(entries), expected)
		}
	}
}

// KB277
func TestGenesisCreateRequiresTotalsForAnAmbiguousFile(t *testing.T) {
	for _, test := range []struct {
		flags, expectedOutput string
		expectedCode          int
	}{
		{"", `column "DC", which can change the sign, the unit or the column of a balance; pass --expected-supply and --expected-account-count`, cli.ExitFailure},
		{"--expected-supply 45", "pass --expected-supply and --expected-account-count", cli.ExitFailure},
		{"--expected-account-count 2", "pass --expected-supply and --expected-account-count", cli.ExitFailure},
		{"--expected-supply 25 --expected-account-count 2", "the sum of the balances is 45.00, but --expected-supply is 25.00; line 1", cli.ExitFailure},
		{"--expected-supply 45 --expected-account-count 3", "the account count is 2, but --expected-account-count is 3", cli.ExitFailure},
		{"--expected-supply 45 --expected-account-count 0", "expected a positive integer", cli.ExitUsage},
		{"--expected-supply 45,00 --expected-account-count 2", "--expected-supply: amount", cli.ExitUsage},
		{"--expected-supply 45.00 --expected-account-count 2", "Total supply:  45.00", 0},
	} {
		paths := writeGenesisInputs(t, nil)
		if err := os.WriteFile("balances.csv", fmt.Appendf(nil, "address,balance,DC\n%s,35.00,C\n%s,10.00,D\n", payment.Address{1}, payment.Address{2}), 0o644); err != nil {
			t.Fatal(err)
		}
		code, output := runGenesisCreate(paths, strings.Fields(test.flags)...)
		if _, err := os.Stat("genesis.json"); code != test.expectedCode || !strings.Contains(output, test.expectedOutput) || (err == nil) != (code == 0) {
			t.Errorf("%+v: exit code %d, output %q, genesis.json error %v", test, code, output, err)
		}
	}
}
