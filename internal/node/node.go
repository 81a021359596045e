// Package node runs one validator: it connects a replica to sockets, the disk, timers and the API.
//
// Goroutines, besides those of the transport, the store and the HTTP server:
//
//	event loop   the only caller of the replica; never waits for the disk or the network
//	WAL writer   appends records, with one fsync and one request to the fencing register for all output that waits
//	job workers  one for each protocol.JobClass
//	publisher    passes outcomes to the API
//	surveyor     asks the peers for their links
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/statesync"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

// queryQueueLength holds every account query that the API admits, so that one late iteration rejects none.
const queryQueueLength = maxWaitingQueries

// Options configures Run. Only Config is required. The other fields exist for experiments and tests.
type Options struct {
	Config *config.Config
	// Logger replaces the logger that Config.Log describes.
	Logger *slog.Logger
	// Link emulates delay and loss on the way to other validators.
	Link transport.Link
	// CreateMachine replaces replica.NewSupervisor.
	CreateMachine func(replica.SupervisorConfig) (Machine, error)
	// WrapHandler wraps the handler of the API.
	WrapHandler func(http.Handler) http.Handler
	// Versions defaults to wire.GetSupportedVersions.
	Versions wire.VersionRange
	// EditTiming changes the default timing of the replica.
	EditTiming func(*replica.Timing)
}

// Machine is a *replica.Supervisor, or a wrapper of one.
type Machine interface {
	replica.Machine
	AddOperation(encoded []byte)
}

// node holds what lasts as long as the peer ID, and so usually the process. A session holds what a state sync replaces.
type node struct {
	*Identity
	options   Options
	logger    *slog.Logger
	threads   *threadPolicy
	transport *transport.Endpoint
	server    *api.Server
	metrics   *nodeMetrics
	health    *health
	suspends  *suspendDetector
	stderr    *logQueue
	archive   *archive.Archive // nil unless the validator runs in archive mode
	guard     *fencing.Guard   // nil unless the validator has a fencing register
	// checkpoints fills the gaps of archive, and is nil if that is.
	checkpoints *statesync.CheckpointFetcher

	submissions chan gateway.Submission
	queries     chan api.AccountQuery
	operations  chan []byte
	peers       peerUpdates
	// savedPeers is the content of the peer list in the data directory. Only followPeers uses it.
	savedPeers []api.Peer
	// hasRunStateSync is set once a state sync has ended, with or without an image.
	hasRunStateSync bool
	vouch           pendingVouch
	syncingDisk     syncingDisk
	approvals       approvalResponder
	// admission is nil unless this validator has started as a candidate.
	admission atomic.Pointer[admissionProof]
	// unindexedNumber is the newest checkpoint that startSaleRestore has yet to index, or nil before its first call.
	unindexedNumber *uint64

	// result receives the first of the sessions' result and a write timeout.
	result chan error

	// processGuard outlives this node, which has one peer ID. openGuard configures it.
	processGuard *fencing.Guard

	keyringMutex sync.Mutex
	keyrings     map[uint64]*keyring.Keyring // by configuration number

	storeMutex sync.RWMutex
	storeKeys  *ledger.State  // resolves the account indexes of store
	store      *storage.Store // nil between sessions
}

// Run runs a validator until ctx ends, and then returns nil, or until a fatal error.
// It sets the thread count and the garbage collector's target of the process.
func Run(ctx context.Context, options Options) error {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // It must not end the process before or after reloadOnHangup.
	if err := options.Config.Validate(); err != nil {
		return err
	}
	guard := fencing.NewGuard(fencing.Config{}) // A new Guard for each peer ID would take the register back from a standby.
	for {
		if err := runWithIdentity(ctx, options, guard); !errors.Is(err, errPeerIDChanged) {
			return err
		}
	}
}

// runWithIdentity is Run under one peer ID.
func runWithIdentity(ctx context.Context, options Options, guard *fencing.Guard) (err error) {
	waiting := options
	waiting.Logger = cmp.Or(options.Logger, options.Config.Log.NewLogger(os.Stderr))
	identity, needsAdmission, err := loadStoredIdentity(options.Config, waiting.Logger)
	if needsAdmission {
		err = serveUntilAdmitted(ctx, waiting, identity)
	}
	if needsAdmission && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	n, err := newNode(options, identity)
	if err != nil {
		return err
	}
	n.processGuard = guard
	go n.stderr.writeLines(os.Stderr, func(lineCount int64) {
		n.logger.Warn("log lines were dropped, because stderr was blocked", "line_count", lineCount)
	})
	defer n.stderr.flushAndStop()
	// The ports are bound first: a second process with this configuration must fail before it touches the disk.
	if n.transport, err = n.listenForValidators(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.transport.Close()) }()
	n.health.getReport = n.transport.GetReport

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	n.startView(ctx, n.Membership.GetLatest())
	go n.followPeers(ctx, fail)
	go n.followJoinURLs(ctx)
	go n.keepAdmissionProof(ctx)
	go n.repairChangeFiles(ctx)
	stopServers, err := n.startServers(fail)
	if err != nil {
		return err
	}
	defer stopServers()
	n.logger.Info("validator started", "network_id", n.Genesis.NetworkID, "validator_count", len(n.Membership.GetLatest().Validators),
		"address", n.Address, "api_url", options.Config.API.GetLocalURL(), "pid", os.Getpid())
	if options.Config.FirstOperatorKey != "" && n.firstOperatorKey == [32]byte{} {
		n.logger.Warn("first_operator_key is ignored, because key_path does not have first_voting_key; the seat keeps its operator key")
	}
	report := n.transport.GetReport()
	if description, isCapped := describeBuffers(report.ReceiveBufferBytes, report.SendBufferBytes); isCapped {
		n.logger.Info(description)
	}

	// A session that is blocked on its disk never returns, so the process must end without it.
	go func() {
		fetchLaterChanges(ctx, options.Config, n.Membership, n.logger)
		n.reportResult(n.runSessions(ctx))
	}()
	if err := <-n.result; err != nil {
		return err
	}
	if cause := context.Cause(ctx); errors.Is(cause, errServerFailed) || errors.Is(cause, errPeerIDChanged) {
		return cause
	}
	n.logger.Info("validator stopped")
	return nil
}

func (n *node) reportResult(err error) {
	select {
	case n.result <- err:
	default:
	}
}

func newNode(options Options, identity *Identity) (*node, error) {
	genesisFile, err := inputfile.ReadText(options.Config.GenesisPath, genesis.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	logger, stderr := options.Logger, newLogQueue()
	if logger == nil {
		logger = options.Config.Log.NewLogger(stderr)
	}
	n := &node{
		result:      make(chan error, 1),
		Identity:    identity,
		options:     options,
		suspends:    newSuspendDetector(),
		stderr:      stderr,
		logger:      logger.With("validator", identity.Self),
		keyrings:    map[uint64]*keyring.Keyring{},
		operations:  make(chan []byte, operationQueueLength),
		peers:       peerUpdates{wakeUp: make(chan struct{}, 1)},
		submissions: make(chan gateway.Submission, submissionQueueLength),
		queries:     make(chan api.AccountQuery, queryQueueLength),
	}
	n.peers.applied.Store(&ledgerPeers{})
	n.peers.hints.Store(identity.peerList)
	n.health = newHealth(time.Now(), identity, n.logger)
	n.health.versions = cmp.Or(n.options.Versions, wire.GetSupportedVersions())
	n.metrics = newNodeMetrics(n)
	n.server = api.NewServer(api.Config{
		Limits:         options.Config.API,
		NetworkID:      identity.Genesis.NetworkID,
		ValidatorCount: len(identity.Genesis.Validators),
		Membership:     identity.Membership,
		GenesisFile:    genesisFile,
		Backend:        n,
		Governance:     n,
		Registry:       n.metrics.registry,
		Logger:         n.logger,

		HasMonitoringListener: options.Config.Monitoring.ListenAddress != "",
		HasArchive:            options.Config.Storage.ArchiveDirectory != "",
	})
	return n, nil
}

func (n *node) listenForValidators() (*transport.Endpoint, error) {
	validators, _ := n.listCertifiedPeers()
	peers := n.buildTransportPeers(validators)
	privateKey, _ := genesis.DeriveTransportKey(n.Seed)
	listening, err := transport.ListenEndpoint(transport.Config{
		NetworkID:        n.Genesis.NetworkID,
		Self:             n.Self,
		PrivateKey:       privateKey,
		Peers:            peers,
		Versions:         n.health.versions,
		ListenAddress:    n.options.Config.Transport.ListenAddress,
		MaxDatagramBytes: n.options.Config.Transport.MaxDatagramBytes,
		ReadInterval:     chooseWakeUps(n.Membership.GetLatest().Parameters).readInterval,
		Link:             n.options.Link,
		OnStatusesSent:   n.metrics.delays.recordStatusesSent,
		NeedsAlternates:  n.peers.needsAlternates.Load,
		Logger:           n.logger,
	})
	return listening, explainListenError("transport.listen_address", err)
}

// explainListenError adds the remedy for the usual causes of err, which can be nil.
func explainListenError(key string, err error) error {
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return fmt.Errorf("%w; stop the process that holds the port, which may be this validator, or change %s", err, key)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return fmt.Errorf("%w; no interface of this machine has that address, so set %s to a local one such as 0.0.0.0:PORT", err, key)
	case errors.Is(err, syscall.EACCES):
		return fmt.Errorf("%w; set %s to a port above 1023, or grant CAP_NET_BIND_SERVICE", err, key)
	}
	return err
}
