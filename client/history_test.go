package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

const archiveToken = "0123456789abcdef"

var errOmittedCheckpoints = errors.New("the follower has omitted checkpoints 4 and 5 of the restored chain")

// archiveFixture is the API of a validator that has archived chain.
type archiveFixture struct {
	t                 *testing.T
	chain             *storagetest.Chain
	archive           *archive.Archive
	server            *api.Server
	clockOffsetMillis atomic.Int64
}

type archiveBackend struct {
	api.Backend
	fixture *archiveFixture
}

func (archiveBackend) IsReady() bool { return true }

func (b archiveBackend) GetStatus() api.Status {
	return api.Status{ClockOffsetMillis: b.fixture.clockOffsetMillis.Load()}
}

type chainSource struct {
	archive.Source
	chain *storagetest.Chain
}

func (s chainSource) GetStoredNumber() uint64 { return uint64(len(s.chain.Checkpoints) - 1) }

func (s chainSource) GetLatestCertifiedNumber() (uint64, bool) { return s.GetStoredNumber() - 1, true }

func (s chainSource) GetCertifiedHeader(number uint64) (*ledger.Header, []byte, bool) {
	return s.chain.Checkpoints[number].Header, nil, number < s.GetStoredNumber()
}

func (s chainSource) ReadCheckpoint(number uint64) ([]byte, bool) {
	if number > s.GetStoredNumber() {
		return nil, false
	}
	return s.chain.Checkpoints[number].Bundle, true
}

func (chainSource) ListImages() []uint64 { return nil }

func (s chainSource) RestoreSnapshot(uint64) (*ledger.State, error) {
	return ledger.NewState(s.chain.Genesis, s.chain.Accounts), nil
}

func newArchiveFixture(t *testing.T, options storagetest.Options, checkpointCount int) *archiveFixture {
	options.ValidatorCount, options.WalletCount = 6, 20
	chain := storagetest.NewChain(t, options, checkpointCount)
	f := &archiveFixture{t: t, chain: chain}
	f.archive = archive.New(archive.Options{Directory: t.TempDir(), Genesis: chain.Genesis, Membership: chain.Membership, Accounts: chain.Accounts, FS: vfs.NewMem()})
	require.NoError(t, f.archive.Open())
	t.Cleanup(func() { require.NoError(t, f.archive.Close()) })
	f.server = api.NewServer(api.Config{
		Limits: config.GetDefault().API, NetworkID: chain.Genesis.NetworkID, ValidatorCount: options.ValidatorCount, Membership: chain.Membership,
		Backend: archiveBackend{fixture: f}, Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler), HasArchive: true,
	})
	f.server.SetArchive(f.archive, archiveToken)
	f.appendCheckpoints(0)
	return f
}

// appendCheckpoints extends the chain, and archives all of it. The archive covers a checkpoint once it has the next one.
func (f *archiveFixture) appendCheckpoints(count int) {
	for range count {
		f.chain.AppendCheckpoint(f.t)
	}
	require.NoError(f.t, f.archive.CatchUp(f.t.Context(), chainSource{chain: f.chain}))
}

func (f *archiveFixture) startGateway(handler http.Handler) string {
	server := httptest.NewServer(handler)
	f.t.Cleanup(server.Close)
	return server.URL
}

func (f *archiveFixture) createClient(gateways ...string) *Client {
	network, err := newNetwork(f.chain.Genesis, nil)
	require.NoError(f.t, err)
	c, err := New(Config{Network: network, Gateways: gateways, Timeout: time.Minute})
	require.NoError(f.t, err)
	f.t.Cleanup(c.Close)
	return c
}

func newOperatorAccess(address payment.Address) ReadAccess {
	return ReadAccess{address, statement.NewOperatorCredential(archiveToken)}
}

// followOnce returns the first History of account 0, or the error of the follower.
func (f *archiveFixture) followOnce(c *Client) (first *History, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	err = c.FollowPayments(ctx, newOperatorAccess(f.chain.State.GetKey(0)), 0, func(history *History) error {
		first = history
		return io.EOF
	})
	if first != nil {
		return first, nil
	}
	return nil, err
}

// openStream returns the response of the route events of the account of access.
func (f *archiveFixture) openStream(access ReadAccess) *http.Response {
	target := "/v1/archive/accounts/" + access.address.String() + "/events"
	authorization, err := access.credential(time.Now(), target)
	require.NoError(f.t, err)
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.startGateway(f.server)+target, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", authorization.Header)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	return response
}

// readEventData returns the data of the next event, or nil at the end of the stream.
func readEventData(t *testing.T, stream *bufio.Reader) []byte {
	for {
		line, err := stream.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		require.NoError(t, err)
		if data, isData := strings.CutPrefix(line, "data:"); isData {
			return []byte(data)
		}
	}
}

// newForkedArchives returns an archive up to checkpoint 5, and one of the network that has restored from a backup of checkpoint 3.
func newForkedArchives(t *testing.T) (lost, restored *archiveFixture) {
	lost, restored = newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 6), newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 3)
	restored.chain.Reseed(7)
	restored.appendCheckpoints(6)
	return lost, restored
}

// KB1790
func TestResumedFollowerReportsAReplacedHistory(t *testing.T) {
	lost, restored := newForkedArchives(t)
	reported := requireValue(lost.followOnce(lost.createClient(lost.startGateway(lost.server))))
	resumeFrom := func(root payment.Hash) error {
		restarted := restored.createClient(restored.startGateway(restored.server))
		return restarted.ResumePayments(t.Context(), newOperatorAccess(reported.Address), reported.Closing.Checkpoint, root, func(history *History) error {
			reported.Closing.SnapshotRoot = history.Opening.SnapshotRoot
			return errOmittedCheckpoints
		})
	}
	require.ErrorIs(t, resumeFrom(reported.Closing.SnapshotRoot), ErrHistoryReplaced)
	require.ErrorIs(t, resumeFrom(payment.Hash{}), errOmittedCheckpoints)
	require.ErrorIs(t, resumeFrom(reported.Closing.SnapshotRoot), errOmittedCheckpoints, "control with the root of the restored chain")
}

// The caller has stored no snapshot root.
func TestRestartedFollowerReportsAReplacedHistory(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1790", "has omitted checkpoints") {
		return
	}
	lost, restored := newForkedArchives(t)
	reported, err := lost.followOnce(lost.createClient(lost.startGateway(lost.server)))
	require.NoError(t, err)
	restarted := restored.createClient(restored.startGateway(restored.server))
	err = restarted.FollowPayments(t.Context(), newOperatorAccess(reported.Address), reported.Closing.Checkpoint, func(*History) error { return errOmittedCheckpoints })
	require.ErrorIs(t, err, ErrHistoryReplaced)
}

// KB1773.
func TestFollowerReportsAReplacedHistory(t *testing.T) {
	lost, restored := newForkedArchives(t)
	requireReplacedHistory(t, lost, restored, lost.chain.State.GetKey(0))
}

// KB2008
func TestFollowerReportsARestoreThatHasLostItsAccount(t *testing.T) {
	lost, restored := newForkedArchives(t)
	address := lost.chain.State.GetKey(lost.chain.State.GetHeader().AccountCount - 2)
	require.Empty(t, requireValue(restored.archive.ProveBalance(address, 8)).Proof)
	requireReplacedHistory(t, lost, restored, address)
}

func requireReplacedHistory(t *testing.T, lost, restored *archiveFixture, address payment.Address) {
	var isRestored atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRestored.Load() {
			restored.server.ServeHTTP(writer, request)
		} else {
			lost.server.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(gateway.Close)
	err := lost.createClient(gateway.URL).FollowPayments(limitTime(t, time.Minute), newOperatorAccess(address), 0, func(*History) error {
		if isRestored.Swap(true) {
			return errOmittedCheckpoints
		}
		gateway.CloseClientConnections()
		return nil
	})
	require.ErrorIs(t, err, ErrHistoryReplaced)
}

// KB1521.
func TestFollowerOutlastsStreamsThatEndWithinAnEvent(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 4)
	var streamCount atomic.Int32
	c := f.createClient(f.startGateway(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/events") && streamCount.Add(1) <= lastingFailureCount {
			_, _ = io.WriteString(writer, `data: {"ciphertext":"AAAA`)
		} else if streamCount.Load() > lastingFailureCount {
			writer.WriteHeader(http.StatusBadGateway)
		} else {
			f.server.ServeHTTP(writer, request)
		}
	})))
	ctx, cancel := context.WithCancel(t.Context())
	c.config.OnFollowFailure = func(error) {
		if streamCount.Load() > lastingFailureCount {
			cancel()
		}
	}
	require.ErrorIs(t, c.FollowPayments(ctx, c.config.Network.NewReadAccess(payerKey), 0, nil), context.Canceled)
}

// KB1756: the archive has not opened for the first three attempts.
func TestFollowerOutlastsTheStartOfAnArchive(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 4)
	f.server.SetArchive(nil, "")
	c, failureCount := f.createClient(f.startGateway(f.server)), 0
	c.config.OnFollowFailure = func(err error) {
		require.ErrorContains(t, err, "not_ready")
		if failureCount++; failureCount > lastingFailureCount {
			f.server.SetArchive(f.archive, archiveToken)
		}
	}
	_, err := f.followOnce(c)
	require.NoError(t, err)
}

// KB1522.
func TestFollowerReportsADeniedAccessWhileAGatewayIsDown(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 4)
	f.server.SetArchive(f.archive, "another token")
	down := f.startGateway(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }))
	_, err := f.followOnce(f.createClient(f.startGateway(f.server), down))
	require.ErrorContains(t, err, "status 401")
}

// KB1860: the archive covers checkpoints 1 to 3, and so can lack a replacement of the key by checkpoint 4.
func TestDenialOfALaggingArchiveEndsNoFollower(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 4)
	f.server.SetArchive(f.archive, "another token")
	for afterNumber, isLagging := range map[uint64]bool{3: false, 4: true} {
		ctx, cancel := context.WithCancel(t.Context())
		c, failureCount := f.createClient(f.startGateway(f.server)), 0
		c.config.OnFollowFailure = func(err error) {
			require.ErrorContains(t, err, "status 401")
			if failureCount++; failureCount > lastingFailureCount {
				cancel()
			}
		}
		err := c.FollowPayments(ctx, newOperatorAccess(f.chain.State.GetKey(0)), afterNumber, nil)
		cancel()
		require.Equal(t, isLagging, errors.Is(err, context.Canceled), "after checkpoint %d: %v", afterNumber, err)
		require.Equal(t, !isLagging, isAccessDenied(err))
	}
}

func TestRefutedDenialEndsNoFollowerDuringAnOutage(t *testing.T) {
	failures, denial := make(archiveFailures, 2), &statement.ResponseError{Problem: payment.Problem{Status: http.StatusUnauthorized}}
	failures[0].recordFailure(denial, 0)
	failures.recordSuccess(1)
	for _, outage := range []error{io.EOF, io.EOF, io.EOF, denial, denial} {
		require.False(t, failures.isPermanent())
		failures[0].recordFailure(denial, 0)
		failures[1].recordFailure(outage, 0)
	}
	require.True(t, failures.isPermanent())
}

// KB1525: a checkpoint creates the account with its first payments, and a page of one payment ends among them.
func TestEveryPageOfAListExists(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 1}, 2)
	shop := payerKey.GetAddress()
	f.chain.AppendPayments(t, shop, 2)
	f.chain.AppendPayments(t, shop, 2)
	f.appendCheckpoints(2)
	c := f.createClient(f.startGateway(f.server))
	var pageSizes []int
	for lastNumber := uint64(0); lastNumber > 0 || pageSizes == nil; {
		page, err := c.ListPayments(t.Context(), c.config.Network.NewReadAccess(payerKey), lastNumber, 1)
		require.NoError(t, err)
		pageSizes, lastNumber = append(pageSizes, len(page.Payments)), page.Opening.Checkpoint
	}
	require.Equal(t, []int{2, 2}, pageSizes)
}

// KB1753.
func TestHistoryRenewsTheTrustPeriods(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 4)
	gateway := f.startGateway(f.server)
	lister, follower := f.createClient(gateway), f.createClient(gateway)
	listed, err := lister.ListPayments(t.Context(), newOperatorAccess(f.chain.State.GetKey(0)), 0, 1)
	require.NoError(t, err)
	require.Equal(t, listed.Closing.Time, lister.config.Network.state.Load().ConfirmedAt.UTC())
	followed, err := f.followOnce(follower)
	require.NoError(t, err)
	require.Equal(t, followed.Closing.Time, follower.config.Network.state.Load().ConfirmedAt.UTC())
}

// KB1520: a validator leaves after the export has fetched the changes of the validators.
func TestExportFollowsAChangeOfTheValidatorsDuringItsWait(t *testing.T) {
	for _, isEndANumber := range []bool{false, true} {
		f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 3)
		end, address := statement.Bound{Time: time.UnixMilli(int64(f.chain.Checkpoints[2].Header.TimeMillis))}, f.chain.State.GetKey(0)
		f.chain.RemoveValidator(t)
		f.appendCheckpoints(1)
		if isEndANumber {
			end = statement.Bound{Number: f.chain.State.GetHeader().Number - 1}
		}
		var hasChanged atomic.Bool
		source := statement.NewClient(f.startGateway(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if hasChanged.Swap(true) {
				f.server.ServeHTTP(writer, request)
			} else {
				_ = json.NewEncoder(writer).Encode(trust.UpdateResponse{})
			}
		})), newOperatorAccess(address).credential)
		anchor := trust.NewAnchor(trust.NewChain(f.chain.Genesis), time.Now())
		period, err := source.ResolvePeriod(t.Context(), &anchor, address, statement.Bound{}, end)
		require.NoError(t, err)
		_, err = statement.Export(t.Context(), anchor.Chain, source, address, period.Range, io.Discard)
		require.NoError(t, err)
	}
}

// KB1523.
func TestStreamEndsWithItsGrant(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 4)
	network := f.createClient("http://unused").config.Network
	access, err := network.ParseReadGrant(network.CreateReadGrant(payerKey, time.Now().Add(time.Hour)))
	require.NoError(t, err)
	response := f.openStream(access)
	defer func() { _ = response.Body.Close() }()
	stream := bufio.NewReader(response.Body)
	require.NotNil(t, readEventData(t, stream))
	f.clockOffsetMillis.Store(-2 * time.Hour.Milliseconds())
	f.chain.AppendPayments(t, payerKey.GetAddress(), 1)
	f.appendCheckpoints(1)
	require.Nil(t, readEventData(t, stream))
}

// KB1752, KB1526.
func TestStreamSuitsASlowLinkAndAProxy(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 500}, 6)
	response := f.openStream(newOperatorAccess(f.chain.State.GetKey(0)))
	defer func() { _ = response.Body.Close() }()
	require.Equal(t, "no", response.Header.Get("X-Accel-Buffering"))
	var event statement.Event
	require.NoError(t, json.Unmarshal(readEventData(t, bufio.NewReader(response.Body)), &event))
	require.Len(t, event.Payments, 100)
	history, err := f.followOnce(f.createClient(f.startGateway(f.server)))
	require.NoError(t, err)
	require.Greater(t, len(history.Payments), 500)
}

// KB1758: the device's clock is that of the network, and the archive's clock is off.
func TestArchiveWithAWrongClockAcceptsARightOne(t *testing.T) {
	f := newArchiveFixture(t, storagetest.Options{PaymentCount: 8}, 4)
	gateway, credential := f.startGateway(f.server), statement.NewAccountCredential(f.chain.Genesis.NetworkID, payerKey.GetAddress(), payerKey.GetSeed())
	for _, lead := range []time.Duration{-6 * time.Minute, 6 * time.Minute} {
		f.clockOffsetMillis.Store(lead.Milliseconds())
		source := statement.NewClient(gateway, func(now time.Time, target string) (statement.Authorization, error) {
			return credential(now.Add(-lead), target)
		})
		_, err := source.ProveBalance(t.Context(), payerKey.GetAddress(), 1)
		require.NoError(t, err)
	}
}
