package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/lab/bench"
	"voltra.dev/voltra/internal/lab/fleet"
	"voltra.dev/voltra/internal/lab/history"
)

// mainVariable makes the test binary act as voltra-lab, for the commands and the validators that they start.
const mainVariable = "VOLTRA_LAB_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// runLab runs a command and returns its stdout.
func runLab(t *testing.T, expectedCode int, input string, arguments ...string) []byte {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.Command(os.Args[0], arguments...)
	command.Env, command.Stdin, command.Stdout, command.Stderr = append(os.Environ(), mainVariable+"=1"), strings.NewReader(input), &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		t.Errorf("%q: %v, expected exit code %d\n%s%s", arguments, err, expectedCode, &stdout, &stderr)
	}
	return stdout.Bytes()
}

func decodeOutput[T any](t *testing.T, output []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(output, &value); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return value
}

func TestBenchRejectsInvalidFlags(t *testing.T) {
	for _, flags := range []string{"--validators 0", "--rate -1", "--faulty slow", "--geography absent", "--trace absent.csv", "--datagram-bytes 5", "--erase", "--created-wallets 100001", "--new-account-percent 101", "--restart-mbit 50", "--kill-at 99", "--checkout --till-percent 5", "--dir ."} {
		runLab(t, cli.ExitUsage, "", append([]string{"bench"}, strings.Fields(flags)...)...)
	}
}

func TestBenchReplaysTrace(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "trace.csv")
	// The next row of wallet 2 takes the coin of its overdraft, which is refused. That of wallet 5 is declined.
	trace := "time_ms,payer,payee,amount,group\n0,0,1,350,\n0,2,0,100001,\n10,2,1,5,\n20,3,4,200,g\n20,3,5,200,g\n30,3,1,7,\n40,5,0,200000,\n"
	if err := os.WriteFile(path, []byte(trace), 0o600); err != nil {
		t.Fatal(err)
	}
	summary := decodeOutput[bench.Summary](t, runLab(t, cli.ExitSuccess, "", "bench", "--json", "--validators", "5", "--warm-up", "0", "--trace", path))
	if summary.SubmittedCount != 7 || summary.FinalCount != 4 || summary.RefusedCount != 2 || summary.DeclinedCount != 1 ||
		summary.UnfundedCount != 2 || summary.Latency.InfiniteCount != 0 ||
		summary.AuditedCount != 7 || summary.SnapshotCheckedCount != 4 || summary.AccountCheckedCount != 6 || summary.ComparedRootCount < 5 {
		t.Fatalf("summary:\n%s", summary.FormatText())
	}
}

func TestBenchCheckoutHasTillForEveryPayment(t *testing.T) {
	t.Parallel()
	summary := decodeOutput[bench.Summary](t, runLab(t, cli.ExitSuccess, "", strings.Fields("bench --json --checkout --validators 5 --wallets 1000 --rate 20 --seconds 1 --warm-up 0")...))
	if !summary.IsCheckout || summary.FinalCount == 0 || summary.TillDelay.Count != summary.SubmittedCount || summary.Latency.InfiniteCount != 0 || len(summary.Epochs.Checkpoints) == 0 {
		t.Fatalf("summary:\n%s", summary.FormatText())
	}
}

func TestBenchPaysFromCreatedWallets(t *testing.T) {
	t.Parallel()
	summary := decodeOutput[bench.Summary](t, runLab(t, cli.ExitSuccess, "", strings.Fields(
		"bench --json --validators 5 --wallets 1000 --created-wallets 990 --new-account-percent 50 --rate 20 --seconds 1 --warm-up 0 --archive --timeline")...))
	if summary.FinalCount == 0 || summary.FinalCount != summary.SubmittedCount || summary.AccountCheckedCount == 0 || len(summary.Timeline) != 1 {
		t.Fatalf("summary:\n%s", summary.FormatText())
	}
}

func TestFinalPaymentsSurviveKillOfAllValidators(t *testing.T) {
	t.Parallel()
	summary := decodeOutput[bench.Summary](t, runLab(t, cli.ExitSuccess, "", strings.Fields(
		"bench --json --validators 5 --wallets 1000 --rate 50 --seconds 2 --warm-up 0 --double-spend-percent 10 --restart-count 5 --restart-at 1 --downtime-seconds 0.2")...))
	if summary.FinalCount == 0 || summary.SnapshotCheckedCount != summary.FinalCount || summary.TimeToVote == nil || summary.TimeToVote.Count != 5 {
		t.Fatalf("summary:\n%s", summary.FormatText())
	}
}

// findFreePorts returns the first of count consecutive free ports, below the ports that devnets choose.
func findFreePorts(t *testing.T, count int) int {
	for range 100 {
		first, freeCount := 2000+rand.IntN(3000-count), 0
		for ; freeCount < count; freeCount++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+freeCount))
			if err != nil || listener.Close() != nil {
				break
			}
		}
		if freeCount == count {
			return first
		}
	}
	t.Fatalf("found no %d consecutive free ports", count)
	return 0
}

func TestFleetOnLoopback(t *testing.T) {
	t.Parallel()
	const hosts = "127.0.0.1 east validator\n127.0.0.1 west validator\n127.0.0.1 east load\n127.0.0.1 west load\n"
	const phases = `[{"name":"silent","faulty":"silent","rate":40,"double_spend_percent":10,"till_percent":50,"warm_up_seconds":0,"seconds":2,"drain_seconds":0,"recovery_seconds":12}]`
	directory, basePort := t.TempDir(), findFreePorts(t, 10)
	runOnAllHosts := func(input string, getArguments func(index int) string) {
		var group sync.WaitGroup
		for index := range 4 {
			group.Go(func() {
				runLab(t, cli.ExitSuccess, input, append(strings.Fields("fleet "+getArguments(index)), "--dir", filepath.Join(directory, fmt.Sprint(index)))...)
			})
		}
		group.Wait()
	}
	runOnAllHosts(hosts, func(index int) string {
		return fmt.Sprintf("prepare --hosts - --host-index %d --validators 5 --wallets 1000 --listen-host 127.0.0.1 --base-port %d", index, basePort)
	})
	defer runOnAllHosts("", func(int) string { return "stop" })
	runOnAllHosts("", func(int) string { return "start --wait 60s" })
	start := time.Now().Add(3 * time.Second).Truncate(time.Second)
	runOnAllHosts(phases, func(int) string { return fmt.Sprint("schedule - --start ", start.Unix()) })
	runOnAllHosts("", func(int) string { return "load" })
	// The audit ends before the recovery does.
	runOnAllHosts("", func(int) string { return "stop" })
	summaries := decodeOutput[[]fleet.Summary](t, runLab(t, cli.ExitSuccess, "", "fleet", "merge", "--json", directory))
	if summary := summaries[0]; summary.FaultyCount != 1 || summary.FinalCount == 0 || summary.RefusedCount == 0 || summary.Latency.InfiniteCount != 0 ||
		summary.AuditedCount < summary.SubmittedCount || summary.ComparedRootCount < 4 || summary.RSSBytes == 0 || len(summary.Epochs.Checkpoints) == 0 || summary.TillDelay.Count == 0 || summary.TillDelay.Max == history.Infinite {
		t.Fatalf("summary:\n%s", summary.FormatText())
	}
}
