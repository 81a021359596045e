//go:build upgrade

package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// The test wallets of TestUpgradeFromTheRelease, by index.
const (
	loadPayeeIndex = iota
	customerIndex
	shopIndex
	// Each round of a retailScenario replaces the key of one further wallet.
	firstRekeyedIndex
	firstPayerIndex = firstRekeyedIndex + 4
)

// payerRecord is a line of the programs in testdata/payer.
type payerRecord struct {
	Payer         payment.Address `json:"payer"`
	PaymentID     payment.ID      `json:"payment_id"`
	Epoch         uint64          `json:"epoch"`
	LatencyMillis int             `json:"latency_ms"`
}

// startPayerProgram runs a program of testdata/payer. stopPayer waits for its open payments, and returns all its records.
func (f *releaseFixture) startPayerProgram(program, keys []string) (stopPayer func() []payerRecord) {
	arguments := slices.Concat(program, []string{f.GetManifest().GenesisPath, strings.Join(f.getGateways(), ","), deriveWalletKey(loadPayeeIndex).GetAddress().String()}, keys)
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(f.t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = &stdout, &stderr
	stdin, err := command.StdinPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	return func() (records []payerRecord) {
		_ = stdin.Close() // Wait reports a program that has failed.
		require.NoError(f.t, command.Wait(), "%v: %s", program, &stderr)
		for decoder := json.NewDecoder(&stdout); decoder.More(); {
			var record payerRecord
			require.NoError(f.t, decoder.Decode(&record))
			records = append(records, record)
		}
		require.GreaterOrEqual(f.t, len(records), len(keys))
		return records
	}
}

// createWalletKeys returns the paths of new key files for count test wallets.
func createWalletKeys(runner commandRunner, firstIndex, count int) (paths []string) {
	for index := firstIndex; index < firstIndex+count; index++ {
		path := filepath.Join(runner.directory, fmt.Sprintf("wallet-%d.key", index))
		runner.requireOutput("key", "create", path, "--test-wallet", fmt.Sprint(index))
		paths = append(paths, path)
	}
	return paths
}

func listWalletSeeds(firstIndex, count int) (seeds []string) {
	for index := firstIndex; index < firstIndex+count; index++ {
		seed := genesis.DeriveTestWalletSeed(uint64(index))
		seeds = append(seeds, hex.EncodeToString(seed[:]))
	}
	return seeds
}

// retailScenario uses the commands of a customer and a shop. All its rounds share the wallet, refund, reserve, journal and network state files.
type retailScenario struct {
	fixture              *releaseFixture
	customerKey, shopKey string
	sales                []retailSale
}

type retailSale struct {
	request, receiptName, logName string
	paymentID, refundID           payment.ID
}

// The amounts of each round, in minor units.
const (
	saleAmount, refundAmount, fareAmount = 350, 100, 200
	reserveAmount                        = 2000
)

func getWalletAddress(index int) string { return deriveWalletKey(index).GetAddress().String() }

func (s *retailScenario) newRunner(t *testing.T, used build) commandRunner {
	return s.fixture.newRunner(t, used, "retail.state")
}

// runRound makes a sale, a refund and a fare. It then repeats the commands of all rounds, which must pay nothing.
func (s *retailScenario) runRound(t *testing.T, used build) {
	runner, round, shop := s.newRunner(t, used), len(s.sales), getWalletAddress(shopIndex)
	sale := retailSale{receiptName: fmt.Sprintf("receipt-%d.json", round), logName: fmt.Sprintf("reader-%d.log", round)}
	sale.request = runner.requireOutput("payment", "request", "--payee", shop, "--amount", payment.FormatAmount(saleAmount), "--timeout", "80s")
	require.Contains(t, sale.request, "last_epoch")
	sale.paymentID = s.paySale(runner, sale).PaymentID
	runner.requireResult(new(any), "receipt", "fetch", sale.paymentID.String(), "--request", sale.request, "--output", sale.receiptName)
	sale.refundID = s.refundSale(runner, sale)
	s.signFare(runner, sale.logName)
	require.Equal(t, client.CaptureStatus("captured"), s.captureFare(runner, sale.logName))
	s.sales = append(s.sales, sale)

	for _, earlier := range s.sales {
		runner.requireOutput("receipt", "verify", earlier.receiptName, "--request", earlier.request)
		repeat := s.paySale(runner, earlier)
		require.True(t, repeat.IsRepeat)
		require.Equal(t, earlier.paymentID, repeat.PaymentID)
		require.Equal(t, earlier.refundID, s.refundSale(runner, earlier))
		require.Equal(t, client.CaptureStatus("captured_earlier"), s.captureFare(runner, earlier.logName))
	}
}

func (s *retailScenario) paySale(runner commandRunner, sale retailSale) (result client.Result) {
	runner.requireResult(&result, "payment", "send", sale.request, "--key", s.customerKey)
	return result
}

func (s *retailScenario) refundSale(runner commandRunner, sale retailSale) payment.ID {
	var result client.Result
	runner.requireResult(&result, "payment", "refund", sale.receiptName, "--id", "return-1", "--amount", payment.FormatAmount(refundAmount), "--key", s.shopKey)
	require.NotZero(runner.t, result.PaymentID)
	return result.PaymentID
}

// signFare opens the reserve in the first round.
func (s *retailScenario) signFare(runner commandRunner, logName string) {
	shop, signArguments := getWalletAddress(shopIndex), []string{"reserve", "sign", "--key", s.customerKey, "--reserve", "customer.reserve"}
	if len(s.sales) == 0 {
		var status client.ReserveStatus
		runner.requireResult(&status, "reserve", "open", "--key", s.customerKey, "--reserve", "customer.reserve", "--operator", shop, "--amount", payment.FormatAmount(reserveAmount))
		var printed struct{ Endorsement string }
		runner.requireResult(&printed, "reserve", "endorse", "--key", s.shopKey, "--owner", status.Owner.String())
		signArguments = append(signArguments, "--endorsement", printed.Endorsement)
	}
	request := runner.requireOutput("payment", "request", "--offline", "--payee", shop, "--amount", payment.FormatAmount(fareAmount))
	runner.requireOutput("reserve", "verify", runner.requireOutput(append(signArguments, request)...), "--request", request, "--log", logName)
}

func (s *retailScenario) captureFare(runner commandRunner, logName string) client.CaptureStatus {
	var printed struct{ Captures []client.Capture }
	runner.requireResult(&printed, "reserve", "capture", logName, "--key", s.shopKey, "--journal", "depot.journal")
	require.Len(runner.t, printed.Captures, 1)
	return printed.Captures[0].Status
}

// replaceKey gives the wallet of round a recovery key and a new signing key. The new keys of all rounds so far then pay one minor unit to the shop.
func (s *retailScenario) replaceKey(t *testing.T, used build, round int) {
	runner := s.fixture.newRunner(t, used, "keys.state")
	recoveryName := fmt.Sprintf("recovery-%d.key", round)
	runner.requireResult(new(any), "account", "set-recovery-key", runner.requireOutput("key", "create", recoveryName), "--key", createWalletKeys(runner, firstRekeyedIndex+round, 1)[0])
	runner.requireResult(new(any), "account", "rotate-key", getWalletAddress(firstRekeyedIndex+round), "--key", recoveryName, "--new-key", fmt.Sprintf("replacement-%d.key", round))
	for earlier := range round + 1 {
		runner.requireResult(new(any), "payment", "send", "--payee", getWalletAddress(shopIndex), "--amount", "0.01", "--key", fmt.Sprintf("replacement-%d.key", earlier))
	}
}
