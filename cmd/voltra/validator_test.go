package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/operator"
)

func (f *membershipFixture) expectFailure(exitCode int, expectedError string, arguments ...string) {
	f.t.Helper()
	result := f.runValidatorCommand(arguments...)
	require.Contains(f.t, result.stderr, expectedError, arguments)
	require.Equal(f.t, exitCode, result.exitCode, result.stderr)
}

func copyWithReplacement(t *testing.T, path, original, replacement string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), original)
	copyPath := filepath.Join(t.TempDir(), "copy.json")
	require.NoError(t, os.WriteFile(copyPath, bytes.Replace(content, []byte(original), []byte(replacement), 1), 0o600))
	return copyPath
}

// moveValidator changes the address of seat 4 with an offline key, and starts its validator there on an empty disk.
func (f *membershipFixture) moveValidator() {
	const moved = 4
	keyPath, keyAddress := f.createKey("operator.key")
	f.applyOperation(f.keyPaths[moved], "set-operator-key", keyAddress)
	target, statePath := f.initializeNode(""), f.getPath("state.json")
	require.Contains(f.t, f.runValidatorCommand("list", "--save", statePath).stdout, keyAddress)
	signed := f.applyOperation(keyPath, "set-address", target.address, "--state", statePath, "--output", f.getPath("move.json"))
	require.Equal(f.t, `seat 4 ("validator-4") moves to `+target.address, signed.Description)
	f.applyOperation(keyPath, "leave", "--state", statePath, "--output", f.getPath("leave.json"))
	f.KillValidators(moved)
	require.NotZero(f.t, decodeOutput[operationResult](f.t, f.runValidatorCommand("submit", f.getPath("move.json"), "--json")).Checkpoint)
	require.NoError(f.t, os.Rename(f.keyPaths[moved], filepath.Join(target.directory, "validator.key")))
	f.urls[moved], f.keyPaths[moved] = target.url, keyPath
	f.startNewcomer(target)
	f.waitUntilVoting(moved)

	expected := f.listValidators()
	require.Equal(f.t, target.address, expected.Seats[moved].Address)
	f.expectFailure(cli.ExitRefused, "has already been applied", "submit", f.getPath("move.json"))
	f.expectFailure(cli.ExitRefused, "counter is 1, expected 2", "submit", f.getPath("leave.json"))
	f.expectFailure(cli.ExitRefused, "is the operator key of no seat", "leave", "--key", filepath.Join(target.directory, "validator.key"))
	f.expectFailure(cli.ExitRefused, "is not the operator key of seat 1", "leave", "--key", keyPath, "--seat", "1")
	f.expectFailure(cli.ExitRefused, "has no seat 9", "propose", "expel", "9", "--key", keyPath)
	replay, err := os.ReadFile(f.getPath("move.json"))
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusUnprocessableEntity, sendWithRetries(f.retryTimeout, "POST", f.urls[0]+api.OperationsPath, replay, new(any)))
	actual := f.listValidators()
	actual.Checkpoint = expected.Checkpoint
	require.Equal(f.t, expected, actual)
}

// checkInvalidInput needs the state file of moveValidator.
func (f *membershipFixture) checkInvalidInput(candidate *newcomer) {
	statePath, outputPath := f.getPath("state.json"), f.getPath("invalid.json")
	for _, test := range []struct {
		exitCode      int
		expectedError string
		arguments     []string
	}{
		{cli.ExitUsage, "expected the host:port", []string{"set-address", "0.0.0.0:1"}},
		{cli.ExitUsage, "ADDRESS: ", []string{"set-operator-key", "00"}},
		{cli.ExitUsage, "MOTION ", []string{"approve", "12"}},
		{cli.ExitUsage, `SEAT is "north"`, []string{"propose", "expel", "north"}},
		{cli.ExitUsage, "threshold is 0", []string{"propose", "council", deriveWalletKey(0).GetAddress().String()}},
		{cli.ExitUsage, "--valid-for is 721h", []string{"leave", "--valid-for", "721h"}},
		{cli.ExitRefused, "no open motion", []string{"veto", f.Genesis.NetworkID.String()}},
		{cli.ExitRefused, "asks for a new seat", []string{"rotate-key", candidate.requestPath}},
		{cli.ExitRefused, "already belongs", []string{"propose", "admit", candidate.requestPath, candidate.requestPath}},
		{cli.ExitFailure, "signature is missing", []string{"propose", "admit", filepath.Join(candidate.directory, descriptorFileName)}},
		{cli.ExitFailure, "is not signed by its public_key", []string{"propose", "admit", copyWithReplacement(f.t, candidate.requestPath, "north", "south")}},
	} {
		f.expectFailure(test.exitCode, test.expectedError, append(test.arguments, "--key", f.keyPaths[0], "--state", statePath, "--output", outputPath)...)
	}
	require.NoFileExists(f.t, outputPath)
	f.expectFailure(cli.ExitFailure, "expected a file of", "list", "--state", candidate.requestPath)
	f.expectFailure(cli.ExitFailure, "lacks the field operation", "submit", statePath)
}

// newLyingClient returns a client whose only gateway answers path with handle, and passes the other requests to validator 0.
func (f *membershipFixture) newLyingClient(path string, handle http.HandlerFunc) operator.Client {
	target, err := url.Parse(f.urls[0])
	require.NoError(f.t, err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.Handle(path, handle)
	proxy := httptest.NewServer(routes)
	f.t.Cleanup(proxy.Close)
	return operator.Client{SDK: f.newTerminal(proxy.URL).Client, Genesis: f.Genesis}
}

// checkLyingGateways reads a state with a changed address, and submits to a gateway that drops operations.
func (f *membershipFixture) checkLyingGateways() {
	var state api.EncodedGovernance
	require.Equal(f.t, http.StatusOK, sendWithRetries(f.retryTimeout, "GET", f.urls[0]+api.GovernanceStatePath, nil, &state))
	state.State = bytes.ReplaceAll(state.State, []byte("127.0.0.1"), []byte("127.0.0.2"))
	deceived := f.newLyingClient(api.GovernanceStatePath, func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(state) })
	waitUntil(f.t, "the forged state is rejected", func() bool {
		_, err := deceived.SDK.GetGovernance(f.t.Context(), 0)
		require.Error(f.t, err)
		return strings.Contains(err.Error(), "does not match header")
	})

	ctx, cancel := context.WithCancel(newTestContext(f.t))
	defer cancel()
	var postCount atomic.Int64
	deceived = f.newLyingClient(api.OperationsPath, func(writer http.ResponseWriter, _ *http.Request) {
		if _ = json.NewEncoder(writer).Encode(api.QueuedOperation{}); postCount.Add(1) == 2 {
			cancel()
		}
	})
	snapshot, err := deceived.FetchSnapshot(ctx, 0)
	require.NoError(f.t, err)
	seed, err := keyfile.Load(f.keyPaths[0])
	require.NoError(f.t, err)
	encoded, err := snapshot.SignRequest(seed, operator.Request{Kind: governance.KindLeave, ValidEpochs: governance.EpochsPerDay})
	require.NoError(f.t, err)
	_, err = deceived.Submit(ctx, snapshot, encoded)
	require.ErrorIs(f.t, err, operator.ErrOutcomeUnknown)
	require.EqualValues(f.t, 2, postCount.Load())
}

func TestOperatorsMoveASeatAndGovernThroughACouncil(t *testing.T) {
	t.Parallel()
	const expelled, joined = 3, 5
	f := newMembershipFixture(startFastNetwork(t, 5))
	f.moveValidator()
	f.checkLyingGateways()
	firstKey, firstMember := f.createKey("first.key")
	secondKey, secondMember := f.createKey("second.key")
	members, quorum := []string{firstKey, secondKey}, f.keyPaths[1:]
	candidate := f.createNewcomer("", "--operator-key", deriveWalletKey(9).GetAddress().String())
	f.checkInvalidInput(candidate)

	f.passMotion(quorum, "council", firstMember, secondMember, "--threshold", "2")
	vetoed := f.passMotion(members, "expel", "0")
	require.Contains(t, vetoed.Tally, "the council has passed it")
	f.expectFailure(cli.ExitRefused, "has used 1 of its limit of 1", "propose", "expel", "1", "--key", firstKey)
	f.expectFailure(cli.ExitRefused, "council member 5 can only propose and approve", "veto", vetoed.MotionID, "--key", firstKey)
	require.Contains(t, f.applyOperation(f.keyPaths[0], "veto", vetoed.MotionID).Tally, "1 of the required 2 seats veto")
	require.Contains(t, f.runValidatorCommand("list").stdout, vetoed.MotionID+"\n  council member 5 proposes to expel seat 0")
	require.Equal(t, "closed", f.applyOperation(f.keyPaths[1], "veto", vetoed.MotionID).Tally)

	f.passMotion(quorum, "council", firstMember, secondMember, "--threshold", "2", "--notice", "16s", "--seat-limit", "2")
	f.passMotion(members, "admit", candidate.requestPath)
	f.waitUntilVoting(joined)
	f.passMotion(members, "expel", "3")
	f.waitUntilUnseated(expelled, 2)
	f.expectFailure(cli.ExitRefused, "is the operator key of no seat", "leave", "--key", f.keyPaths[expelled])
	f.passMotion(slices.Delete(f.keyPaths, expelled, expelled+1), "council", "--dissolve")
	listing := f.listValidators()
	require.Nil(t, listing.Council)
	require.Len(t, listing.Seats, 5)
	require.Equal(t, operator.ListedValidator{
		SeatID: 9, Name: "north", Address: candidate.address, PublicKey: listing.Seats[expelled].PublicKey,
		OperatorKey: deriveWalletKey(9).GetAddress(), State: "seated", WireVersion: listing.WireVersion,
	}, listing.Seats[expelled])

	// The quorum needs the moved validator and the newcomer.
	f.KillValidators(expelled, 1)
	_, _, epoch := f.finalizePayment(joined, 0, newTestPayment(0, 1, 1))
	f.urls = []string{f.urls[0], f.urls[4], f.urls[joined]}
	f.expectSameSnapshot(epoch)
}
