package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/promises/faultrun"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/payment"
)

// TestPromisesShortForm asserts every promise but the p99, which depends on what else runs on the machine.
// `voltra-lab promises` runs the same scenario and asserts the p99 too.
func TestPromisesShortForm(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about a minute")
	}
	t.Setenv(mainVariable, "1")
	definition, err := faultrun.FindScenario(faultrun.ShortName)
	if err != nil {
		t.Fatal(err)
	}
	report, err := faultrun.Run(t.Context(), definition, faultrun.Options{
		Executable: os.Args[0], Directory: t.TempDir(), ValidatorCount: shortValidatorCount, Rate: shortRate, Seed: 1,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report.FormatText(definition.Name))
	delete(report.Violations, promises.PromiseLatency)
	if len(report.Violations) > 0 || report.RefusedCount == 0 || len(report.RecoveryTimes) != 1 {
		t.Error("expected no violation, some refusals and one recovery")
	}
}

func startLabDevnet(t *testing.T, directory string) *devnet.Devnet {
	t.Setenv(mainVariable, "1")
	conditionsPath := filepath.Join(directory, "conditions.json")
	if err := (labnode.Conditions{Geography: geography.NewNone(), Faulty: scenario.FaultyNone, Split: scenario.SplitEven}).Save(conditionsPath); err != nil {
		t.Fatal(err)
	}
	network, err := devnet.Start(t.Context(), devnet.Options{
		Directory: directory, WalletCount: promises.MinWalletCount,
		GetCommand: func(_ int, configPath string) []string {
			return labnode.Options{ConfigPath: configPath, ConditionsPath: conditionsPath}.BuildCommand(os.Args[0])
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := network.Stop(); err != nil {
			t.Error(err)
		}
	})
	return network
}

func TestPromisesRecordThenCheck(t *testing.T) {
	directory := t.TempDir()
	network := startLabDevnet(t, directory)
	urlsPath, recordPath := filepath.Join(directory, "urls.txt"), filepath.Join(directory, "run.record")
	if err := os.WriteFile(urlsPath, []byte(strings.Join(network.GetAPIURLs(), "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	recordArguments := []string{
		"promises", "record", "--genesis", network.GetManifest().GenesisPath, "--urls", urlsPath, "--output", recordPath, "--rate", "40", "--seconds", "1",
	}
	runLab(t, cli.ExitSuccess, "", recordArguments...)
	runLab(t, cli.ExitFailure, "", recordArguments...) // The wallets are used now.
	checkArguments := []string{"promises", "check", recordPath, "--json", "--exempt", "0-9000000000"}
	reports := decodeOutput[map[string]promises.Report](t, runLab(t, cli.ExitSuccess, "", checkArguments...))
	if reports[recordPath].FinalCount == 0 {
		t.Errorf("reports: %+v", reports)
	}

	record, err := promises.LoadRecord(recordPath)
	if err != nil {
		t.Fatal(err)
	}
	for _, spend := range record.Payments {
		if lookup := &spend.Answers[len(spend.Answers)-1]; lookup.Status == payment.StatusFinal {
			lookup.Status = payment.StatusPending
			break
		}
	}
	if err := record.Save(recordPath); err != nil {
		t.Fatal(err)
	}
	reports = decodeOutput[map[string]promises.Report](t, runLab(t, cli.ExitVerificationFailed, "", checkArguments...))
	if violation := reports[recordPath].Violations[promises.PromiseDurability]; violation == nil || violation.Count != 1 {
		t.Errorf("expected one lost payment: %+v", reports)
	}
}

func TestPromisesRejectsInvalidFlags(t *testing.T) {
	for _, flags := range []string{"--validators 4", "--rate 0", "--scenario absent", "--dir .", "record", "check"} {
		runLab(t, cli.ExitUsage, "", append([]string{"promises"}, strings.Fields(flags)...)...)
	}
}

func TestPromisesRejectsSaturationWithTooFewCores(t *testing.T) {
	t.Setenv("GOMAXPROCS", "9")
	runLab(t, cli.ExitUsage, "", "promises", "--scenario", "short,saturation-10")
}
