//go:build upgrade

package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/operator"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

var assertsP99 = flag.Bool("assert-p99", false, "fail TestUpgradeFromTheRelease above the promised p99; it then needs the cores for itself")

const maxP99Millis = 2000

// The validators of TestUpgradeFromTheRelease, by their index in the devnet. Of 10, two can be down within the promise of the p99.
const (
	killedValidator = 1
	// earlyLeaver withdraws its seat under wire version 9, and lateLeaver under version 10.
	lateLeaver, lateValidator, earlyLeaver, joiningValidator = 8, 9, 10, 11
)

// upgradeScenario has the steps of TestUpgradeFromTheRelease.
type upgradeScenario struct {
	*releaseFixture
	release, current build
	retail           *retailScenario
	// members lists the validators that have a seat in the end.
	members []int
}

// The network, the clients and all their files come from the binary of releaseCommit, which runs with the real epoch duration.
func TestUpgradeFromTheRelease(t *testing.T) {
	const goPayerCount, typeScriptPayerCount = 8, 4
	s := &upgradeScenario{release: buildRelease(t), current: buildSource(t, "../.."), members: []int{0, 1, 2, 3, 4, 5, 6, 7, lateValidator, joiningValidator}}
	s.releaseFixture = startReleaseFixture(t, s.release, joiningValidator, firstPayerIndex+2*(goPayerCount+typeScriptPayerCount))
	runner := s.newRunner(t, s.release, "operator.state")
	retailKeys := createWalletKeys(runner, customerIndex, 2)
	s.retail = &retailScenario{fixture: s.releaseFixture, customerKey: retailKeys[0], shopKey: retailKeys[1]}

	payerKeys, payerSeeds := createWalletKeys(runner, firstPayerIndex, 2*goPayerCount), listWalletSeeds(firstPayerIndex+2*goPayerCount, 2*typeScriptPayerCount)
	stopPayers := map[string]func() []payerRecord{
		"released Go SDK":         s.startPayerProgram([]string{s.release.payerPath}, payerKeys[:goPayerCount]),
		"current Go SDK":          s.startPayerProgram([]string{s.current.payerPath}, payerKeys[goPayerCount:]),
		"released TypeScript SDK": s.startPayerProgram([]string{"node", "testdata/payer/payer.mjs", s.release.sdkPath}, payerSeeds[:typeScriptPayerCount]),
		"current TypeScript SDK":  s.startPayerProgram([]string{"node", "testdata/payer/payer.mjs", s.current.sdkPath}, payerSeeds[typeScriptPayerCount:]),
	}
	s.runPhase("before", s.release, stepsByName{"removal": s.newRemovalStep(earlyLeaver, s.release), "council": s.appointCouncil})
	s.runPhase("during", s.release, stepsByName{"upgrades": s.upgradeValidators, "admission": s.admitNewcomer})
	s.activateVersion()
	s.runPhase("after", s.release, stepsByName{"late upgrade": s.upgradeLateValidator, "removal": s.newRemovalStep(lateLeaver, s.current)})
	var records []payerRecord
	for name, stopPayer := range stopPayers {
		records = append(records, checkLatency(t, name, stopPayer())...)
	}

	_, _, lastEpoch := s.finalizePayment(0, loadPayeeIndex, newTestPayment(0, shopIndex, 1))
	s.waitUntilArchived(lastEpoch)
	snapshots := s.listAgreedSnapshots(lastEpoch)
	s.restoreFromArchive()
	require.Equal(t, snapshots, s.listAgreedSnapshots(lastEpoch))
	s.runPhase("restored", s.current, stepsByName{})
	records = append(records, s.startPayerProgram([]string{s.current.payerPath}, payerKeys)()...) // It continues the wallet files of the release.
	s.checkLedger(records)
}

type stepsByName map[string]func(*testing.T)

// runConcurrently runs each step as a subtest, and ends the test if one fails.
func runConcurrently(t *testing.T, prefix string, steps stepsByName) {
	var group sync.WaitGroup
	for name, step := range steps {
		group.Go(func() { t.Run(prefix+"/"+name, step) })
	}
	if group.Wait(); t.Failed() {
		t.FailNow()
	}
}

// runPhase runs steps beside a round of the retail scenario with the commands of clientBuild.
func (s *upgradeScenario) runPhase(name string, clientBuild build, steps stepsByName) {
	round := len(s.retail.sales)
	steps["retail"] = func(t *testing.T) { s.retail.runRound(t, clientBuild) }
	steps["key records"] = func(t *testing.T) { s.retail.replaceKey(t, clientBuild, round) }
	runConcurrently(s.t, name, steps)
}

func (s *upgradeScenario) applyOperation(t *testing.T, keyPath string, arguments ...string) (result operationResult) {
	s.newRunner(t, s.release, "operator.state").requireResult(&result, slices.Concat([]string{"validator"}, arguments, []string{"--key", keyPath})...)
	return result
}

func getValidatorKeyPath(index int) string {
	return getValidatorPath(index, config.GetDefault().KeyPath)
}

func (s *upgradeScenario) waitForStatus(t *testing.T, index int, description string, isMet func(*api.Status) bool) {
	waitUntil(t, fmt.Sprintf("validator %d %s", index, description), func() bool {
		status, err := api.FetchStatus(t.Context(), http.DefaultClient, s.urls[index])
		return err == nil && isMet(status)
	})
}

func (s *upgradeScenario) newRemovalStep(index int, operatorBuild build) func(*testing.T) {
	return func(t *testing.T) {
		s.newRunner(t, operatorBuild, "operator.state").requireResult(new(any), "validator", "leave", "--key", getValidatorKeyPath(index))
		s.waitForStatus(t, index, "has no seat", func(status *api.Status) bool { return strings.Contains(status.Detail, "no seat") })
		s.KillValidators(index)
	}
}

func (s *upgradeScenario) appointCouncil(t *testing.T) {
	member := s.newRunner(t, s.release, "operator.state").requireOutput("key", "create", "council.key")
	motion := s.applyOperation(t, getValidatorKeyPath(0), "propose", "council", member, "--threshold", "1", "--notice", "16s", "--seat-limit", "1")
	approvals := stepsByName{}
	for index := 1; index < s.Genesis.Parameters.Quorum; index++ {
		approvals[fmt.Sprint(index)] = func(t *testing.T) { s.applyOperation(t, getValidatorKeyPath(index), "approve", motion.MotionID) }
	}
	runConcurrently(t, "approval", approvals)
}

// upgradeValidator follows "Upgrade" in docs/operations.md, with SIGKILL instead of a clean stop for every second validator.
func (s *upgradeScenario) upgradeValidator(t *testing.T, index int) {
	if index%2 == 0 {
		require.NoError(t, s.StopValidators(index))
	}
	s.KillValidators(index)
	s.installBinary(t, index, s.current)
	require.NoError(t, s.StartValidators(index))
	require.NoError(t, s.WaitUntilVoting(newTestContext(t), index))
}

// upgradeValidators lets each mixture of the builds form checkpoints.
func (s *upgradeScenario) upgradeValidators(t *testing.T) {
	for index := range lateValidator {
		time.Sleep(2 * governance.EpochDuration)
		s.upgradeValidator(t, index)
	}
}

// admitNewcomer lets the council admit a validator of the current build, while both builds vote.
func (s *upgradeScenario) admitNewcomer(t *testing.T) {
	s.installBinary(t, joiningValidator, s.current)
	runner := s.newRunner(t, s.current, "newcomer.state")
	runner.requireOutput("validator", "join", "--config", getValidatorPath(joiningValidator, config.FileName), "--output", "join.json", "--operator-key", runner.requireOutput("key", "create", "newcomer.key"))
	require.NoError(t, s.StartValidators(joiningValidator))
	s.applyOperation(t, "council.key", "propose", "admit", "join.json")
	s.waitForStatus(t, joiningValidator, "has a seat", func(status *api.Status) bool { return status.ValidatorIndex >= 0 })
	require.NoError(t, s.WaitUntilVoting(newTestContext(t), joiningValidator))
}

func (s *upgradeScenario) fetchGovernance(terminal *client.Client) *operator.Snapshot {
	source, err := terminal.GetGovernance(newTestContext(s.t), 0)
	require.NoError(s.t, err)
	snapshot, err := operator.DecodeSnapshot(s.Genesis, source)
	require.NoError(s.t, err)
	return snapshot
}

// activateVersion declares wire version 10 for the stopped lateValidator, as a trial of the new binary on another disk would.
// Otherwise the activation would wait for 14 days. A gateway is killed when it has the last checkpoint of version 9.
func (s *upgradeScenario) activateVersion() {
	network, err := client.LoadNetwork(s.GetManifest().GenesisPath)
	require.NoError(s.t, err)
	terminal, err := client.New(client.Config{Network: network, Gateways: s.getGateways()})
	require.NoError(s.t, err)
	defer terminal.Close()
	seed, err := keyfile.Load(filepath.Join(s.directory, getValidatorKeyPath(lateValidator)))
	require.NoError(s.t, err)

	lateIndex := s.getStatus(lateValidator).ValidatorIndex
	s.KillValidators(lateValidator)
	snapshot := s.fetchGovernance(terminal)
	require.Equal(s.t, wire.Version9, snapshot.Current.ProtocolVersion)
	declaration := governance.NewVersionDeclaration(&snapshot.Seats[lateIndex], wire.Version10, snapshot.Source.Checkpoint+100)
	require.NoError(s.t, terminal.PostOperation(newTestContext(s.t), declaration.SignAndEncode(s.Genesis.NetworkID, keyring.New(seed, nil).Sign)))
	waitUntil(s.t, "the activation is scheduled", func() bool {
		time.Sleep(time.Second)
		snapshot = s.fetchGovernance(terminal)
		return snapshot.Pending != nil
	})
	s.waitForStatus(s.t, killedValidator, "is at the boundary", func(status *api.Status) bool { return status.Checkpoint+1 >= snapshot.Pending.FirstEpoch })
	s.KillValidators(killedValidator)
	require.NoError(s.t, s.StartValidators(killedValidator))
	s.waitForStatus(s.t, killedValidator, "has wire version 10", func(status *api.Status) bool { return status.ActiveWireVersion == wire.Version10 })
}

// upgradeLateValidator first starts the release on the disk from before the activation.
func (s *upgradeScenario) upgradeLateValidator(t *testing.T) {
	command := s.GetManifest().Validators[lateValidator].Command
	output, err := exec.CommandContext(newTestContext(t), command[0], command[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "install a later release")
	s.upgradeValidator(t, lateValidator)
	require.NoError(t, s.WaitUntilVoting(newTestContext(t), s.members...))
}

// checkLatency returns records.
func checkLatency(t *testing.T, name string, records []payerRecord) []payerRecord {
	slices.SortFunc(records, func(a, b payerRecord) int { return a.LatencyMillis - b.LatencyMillis })
	p99Millis, slowest := records[len(records)*99/100].LatencyMillis, records[len(records)-1]
	t.Logf("%s: %d payments, p50 %d ms, p99 %d ms, maximum %d ms in epoch %d", name, len(records), records[len(records)/2].LatencyMillis, p99Millis, slowest.LatencyMillis, slowest.Epoch)
	if *assertsP99 && p99Millis > maxP99Millis {
		t.Errorf("%s: p99 is %d ms, expected at most %d ms", name, p99Millis, maxP99Millis)
	}
	return records
}

// listAgreedSnapshots returns the checkpoints 1 to lastNumber, each of which all members must have.
func (s *upgradeScenario) listAgreedSnapshots(lastNumber uint64) (snapshots []payment.Checkpoint) {
	members := *s.networkFixture
	members.urls = nil
	for _, index := range s.members {
		members.urls = append(members.urls, s.urls[index])
	}
	for number := range lastNumber {
		snapshots = append(snapshots, members.expectSameSnapshot(number+1))
	}
	return snapshots
}

// restoreFromArchive erases every data directory. The members then replay the checkpoints of both wire versions from the archive that the release began.
func (s *upgradeScenario) restoreFromArchive() {
	var listing operator.Listing
	s.newRunner(s.t, s.current, "operator.state").requireResult(&listing, "validator", "list")
	s.KillValidators(s.members...)
	archivedNumber := s.readArchivedNumber()
	for _, index := range s.members {
		require.NoError(s.t, os.RemoveAll(s.GetManifest().Validators[index].DataDirectory))
	}
	require.NoError(s.t, s.StartValidators(s.members...))
	s.vouchAtCheckpoint(archivedNumber, s.members[len(s.members)-listing.Quorum:])
	require.NoError(s.t, s.WaitUntilVoting(newTestContext(s.t), s.members...))
}

// checkLedger requires that the balances reflect each reported payment exactly once, and that the archive has its receipt.
func (s *upgradeScenario) checkLedger(records []payerRecord) {
	roundCount := len(s.retail.sales)
	rekeyedTotal := roundCount * (roundCount + 1) / 2
	balanceChanges := map[payment.Address]int{
		deriveWalletKey(loadPayeeIndex).GetAddress(): len(records) - 1,
		deriveWalletKey(customerIndex).GetAddress():  roundCount*(refundAmount-saleAmount) - reserveAmount,
		deriveWalletKey(shopIndex).GetAddress():      roundCount*(saleAmount-refundAmount+fareAmount) + rekeyedTotal + 1,
	}
	var lastEpoch uint64
	for _, record := range records {
		balanceChanges[record.Payer]--
		lastEpoch = max(lastEpoch, record.Epoch)
	}
	s.waitUntilArchived(lastEpoch)
	s.listAgreedSnapshots(lastEpoch)
	for address, change := range balanceChanges {
		var account api.Account
		require.Equal(s.t, http.StatusOK, sendWithRetries(s.retryTimeout, "GET", fmt.Sprintf("%s/v1/accounts/%s", s.urls[lateValidator], address), nil, &account))
		require.EqualValues(s.t, genesis.TestWalletBalance+change, account.Balance, "balance of %s", address)
	}
	for _, record := range records {
		var proof json.RawMessage
		require.Equal(s.t, http.StatusOK, sendWithRetries(s.retryTimeout, "GET", fmt.Sprintf("%s/v1/payments/%s/receipt", s.urls[0], record.PaymentID), nil, &proof), "%+v", record)
	}
	// The export verifies each row against the certified checkpoints of all configurations.
	for _, used := range []build{s.release, s.current} {
		s.newRunner(s.t, used, filepath.Join(s.t.TempDir(), "state")).requireOutput("statement", "export", getWalletAddress(shopIndex), "--key", s.retail.shopKey, "--to", fmt.Sprint(lastEpoch))
	}
}
