package load

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/ledger"
)

func newTestConfig(t testing.TB, usesSDK bool, g *genesis.Genesis, network *client.Network, urls []string, rate float64, warmUp, duration time.Duration) Config {
	links, err := geography.Load(geography.DefaultName)
	if err != nil {
		t.Fatal(err)
	}
	terminalCount := workload.CountTerminals(rate)
	source, err := workload.NewRetail(workload.RetailConfig{
		WalletCount: mockWalletCount, Rate: rate, WarmUp: warmUp, Duration: duration, TerminalCount: terminalCount, SiteCount: 8,
	})
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Network: network, Genesis: g, UsesSDK: usesSDK, Links: links, Source: source, Start: time.Now().Add(warmUp + 100*time.Millisecond), Timeout: 10 * time.Second}
	for terminal := range terminalCount {
		const maxGatewayCount = 16
		first := terminal * (1 + len(urls)/terminalCount) % len(urls)
		config.GatewayURLs = append(config.GatewayURLs, slices.Concat(urls[first:], urls[:first])[:min(len(urls), maxGatewayCount)])
	}
	return config
}

func runWithAndWithoutSDK(t *testing.T, run func(t *testing.T, usesSDK bool)) {
	for _, usesSDK := range []bool{false, true} {
		t.Run(fmt.Sprint("sdk=", usesSDK), func(t *testing.T) { run(t, usesSDK) })
	}
}

func TestLatencyIncludesTerminalLinkAndSurvivesBadGateways(t *testing.T) {
	runWithAndWithoutSDK(t, func(t *testing.T, usesSDK bool) {
		g, network := newMockGenesis(t, mockValidatorCount)
		urls := []string{
			startServer(t, newMockGateway(g, 100*time.Millisecond)),
			startServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })),
		}
		result, err := Run(t.Context(), newTestConfig(t, usesSDK, g, network, urls, 300, 0, 500*time.Millisecond))
		if err != nil || len(result.Payments) < 100 || result.Report.Lag.Count != len(result.Payments) {
			t.Fatalf("result = %+v, error = %v", result, err)
		}
		for index, record := range result.Payments {
			if int(record.Index) != index || record.Result != workload.ResultFinal || record.Epoch != mockEpoch || record.Latency < 135*time.Millisecond {
				t.Fatalf("payment %d = %+v", index, record)
			}
		}
	})
}

func TestForgedOutcomeIsNotCounted(t *testing.T) {
	runWithAndWithoutSDK(t, func(t *testing.T, usesSDK bool) {
		g, network := newMockGenesis(t, mockValidatorCount)
		forger := newMockGateway(g, 0)
		slices.Reverse(forger.keyrings)
		config := newTestConfig(t, usesSDK, g, network, []string{startServer(t, forger)}, 100, 0, 200*time.Millisecond)
		config.Timeout = 300 * time.Millisecond
		result, err := Run(t.Context(), config)
		if err != nil || len(result.Payments) == 0 || result.Report.ErrorCounts["unknown"] != len(result.Payments) {
			t.Fatalf("result = %+v, error = %v", result, err)
		}
	})
}

func TestCancellationKeepsPrefixOfWorkload(t *testing.T) {
	runWithAndWithoutSDK(t, func(t *testing.T, usesSDK bool) {
		g, network := newMockGenesis(t, mockValidatorCount)
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		result, err := Run(ctx, newTestConfig(t, usesSDK, g, network, []string{startServer(t, newMockGateway(g, 0))}, 300, 0, time.Hour))
		if err != nil {
			t.Fatal(err)
		}
		for index, record := range result.Payments {
			if int(record.Index) != index || record.Amount == 0 {
				t.Fatalf("payment %d = %+v", index, record)
			}
		}
	})
}

const mockServerVariable = "VOLTRA_LOAD_MOCK_SERVER"

var (
	benchmarkUsesSDK        = flag.Bool("sdk", false, "set Config.UsesSDK in BenchmarkGenerator")
	benchmarkIsCheckout     = flag.Bool("checkout", false, "send checkouts in BenchmarkGenerator, and answer with batch certificates")
	benchmarkValidatorCount = flag.Int("mock-validators", mockValidatorCount, "number of gateways and attestors in BenchmarkGenerator")
)

// BenchmarkGenerator measures the CPU and the lag of the generator against mock gateways in another process.
func BenchmarkGenerator(b *testing.B) {
	g, network := newMockGenesis(b, *benchmarkValidatorCount)
	if os.Getenv(mockServerVariable) != "" {
		var urls []string
		var gateway http.Handler = newMockGateway(g, 250*time.Millisecond)
		if *benchmarkIsCheckout {
			gateway = newCheckoutGateway(g, 600*time.Millisecond)
		}
		for range g.Validators {
			urls = append(urls, startServer(b, gateway))
		}
		fmt.Println("\nurls", strings.Join(urls, " "))
		_, _ = io.Copy(io.Discard, os.Stdin) // until the parent exits
		return
	}
	urls, wallets := startMockProcess(b), ledger.NewTestWalletAccounts(mockWalletCount)
	for _, rate := range []float64{1250, 2500, 5000, 15_000, 30_000, 45_000, 60_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			tills := workload.Tills{IsCheckout: *benchmarkIsCheckout}
			PrepareHeap(rate, tills)
			for b.Loop() {
				config := newTestConfig(b, *benchmarkUsesSDK, g, network, urls, rate, 4*time.Second, 6*time.Second)
				config.GetAddress, config.Tills = wallets.GetKey, tills
				result, err := Run(b.Context(), config)
				if err != nil {
					b.Fatal(err)
				}
				statistics := (&history.History{Duration: 6 * time.Second, IsCheckout: tills.IsCheckout, Payments: result.Payments}).ComputeStatistics()
				b.ReportMetric(float64(result.Report.CPUMicrosPerPayment), "cpu-us/payment")
				b.ReportMetric(result.Report.RequestsPerPayment, "requests/payment")
				b.ReportMetric(float64(result.Report.PageFaultCount), "page-faults")
				b.ReportMetric(float64(result.Report.Lag.P99), "lag-p99-ms")
				b.ReportMetric(float64(statistics.Latency.P99), "latency-p99-ms")
			}
		})
	}
}

func startMockProcess(b *testing.B) (urls []string) {
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkGenerator$", "-test.benchtime=1x", "-test.cpu=16",
		fmt.Sprint("-mock-validators=", *benchmarkValidatorCount), fmt.Sprint("-checkout=", *benchmarkIsCheckout))
	command.Env = append(os.Environ(), mockServerVariable+"=1")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if inputErr != nil || outputErr != nil || command.Start() != nil {
		b.Fatal("cannot start the mock gateways")
	}
	b.Cleanup(func() {
		_, _ = input.Close(), command.Process.Kill()
		_ = command.Wait()
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if list, isFound := strings.CutPrefix(lines.Text(), "urls "); isFound {
			return strings.Fields(list)
		}
	}
	b.Fatal("the mock gateways printed no URLs")
	return nil
}
