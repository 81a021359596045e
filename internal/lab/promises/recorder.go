package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

const (
	requestTimeout   = 4 * time.Second
	maxResponseBytes = 1 << 20
	// MinWalletCount covers the shops, the frequent payers and a short run.
	MinWalletCount = 1000
)

// Config describes one recording.
type Config struct {
	Genesis *genesis.Genesis
	// APIURLs lists any of the validators. A validator's number in the record is its index in this list.
	APIURLs []string
	// Faulty lists indexes of APIURLs. The terminals do not use it.
	Faulty []int
	// The last AbsentCount of APIURLs belong to validators that can join later.
	AbsentCount int
	// Rate is the mean of the Poisson arrivals per second, and RivalRate that of further double spends, for the boundaries.
	Rate, RivalRate float64
	Seed            uint64
	// The recorder uses the test wallets from FirstWallet on, which nothing else may have used.
	FirstWallet, WalletCount int
	// PresignedCount payments of a surge are signed before the load starts. They use the last wallets.
	PresignedCount int
	// DrainTimeout limits the wait for outcomes after the load, and then the wait for the validators.
	DrainTimeout time.Duration
	// OnRivals, if set, receives each simultaneous double spend before the terminals submit it.
	OnRivals func(context.Context, [2]payment.Signed)
}

// Recorder sends load and records the answers. Call Start, then Finish.
type Recorder struct {
	config Config
	// httpClients has one client for each validator, because all requests of a client take its pool's mutex.
	httpClients []*http.Client
	// verifiers is indexed by configuration number. changeMutexes allow one download of a change from each validator.
	verifiers     atomic.Pointer[[]*verifier]
	changeMutexes []sync.Mutex
	gateways      atomic.Pointer[[]int]
	// suspendedUntil holds, by gateway, 0 or the Millis before which the terminals avoid it.
	suspendedUntil []atomic.Int64
	// retrySlots holds one value for each slot in use.
	retrySlots  chan struct{}
	surgeRate   atomic.Int64
	lastFinalID atomic.Pointer[payment.ID]

	stopLoad, stopTerminals, stopObservers context.CancelFunc
	generator, terminals, observers        sync.WaitGroup
	generatorError                         error
	observerContext                        context.Context

	mutex sync.Mutex
	// honest holds the validators that are observed, and stopObserver ends the observation of one.
	honest            []int
	stopObserver      map[int]context.CancelFunc
	record            Record
	highestCheckpoint uint64
	// answerMutexes guard Payment.Answers while the terminals run, by the first byte of the payment's ID.
	answerMutexes [256]sync.Mutex
}

// NewHTTPClient returns an HTTP/2 client that also detects a connection to a host that lost power.
func NewHTTPClient() *http.Client {
	transport := &http.Transport{
		Protocols: new(http.Protocols), DialContext: (&net.Dialer{Timeout: time.Second}).DialContext, MaxConnsPerHost: 4,
		HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: requestTimeout}, DisableCompression: true,
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	transport.Protocols.SetHTTP2(true)
	return &http.Client{Transport: transport}
}

// Start checks that the wallets are unused, and starts the load and the observers.
func Start(ctx context.Context, config Config) (*Recorder, error) {
	accounts := config.Genesis.Accounts
	if !accounts.AreTestWallets() || config.FirstWallet < 0 || config.WalletCount-config.PresignedCount < MinWalletCount || config.FirstWallet+config.WalletCount > accounts.Count {
		return nil, fmt.Errorf("wallets %d to %d: expected at least %d of the %d test wallets of the genesis",
			config.FirstWallet, config.FirstWallet+config.WalletCount-1, MinWalletCount, accounts.Count)
	}
	r := newRecorder(config)
	if len(r.honest) == 0 || config.Rate <= 0 {
		return nil, fmt.Errorf("rate is %g and %d API URLs are honest; expected both to be positive", config.Rate, len(r.honest))
	}
	if err := r.checkWalletsUnused(ctx); err != nil {
		return nil, err
	}
	presigned := r.presignSurge()
	queryValidators(r.honest, 0, func(validator int) bool { // The first requests need a recent checkpoint.
		_, status := r.readCheckpoint(ctx, validator, "latest")
		return status == http.StatusOK || status == http.StatusNotFound
	})
	r.record.Start, r.record.Checkpoints = time.Now(), nil
	for index := range r.record.Changes {
		r.record.Changes[index].ReceivedAt = 0
	}
	var loadContext, terminalContext context.Context
	loadContext, r.stopLoad = context.WithCancel(ctx)
	terminalContext, r.stopTerminals = context.WithCancel(ctx)
	r.observerContext, r.stopObservers = context.WithCancel(ctx)
	r.generator.Go(func() { r.generatorError = r.generateLoad(loadContext, terminalContext, presigned) })
	for _, validator := range r.honest {
		r.startObserver(validator)
	}
	return r, nil
}

func newRecorder(config Config) *Recorder {
	r := &Recorder{
		config: config, retrySlots: make(chan struct{}, retrySlotCount), stopObserver: map[int]context.CancelFunc{},
		changeMutexes: make([]sync.Mutex, len(config.APIURLs)), suspendedUntil: make([]atomic.Int64, len(config.APIURLs)),
		record: Record{Version: recordVersion, NetworkID: config.Genesis.NetworkID, TotalSupply: config.Genesis.Accounts.TotalSupply, Faulty: config.Faulty},
	}
	var gateways []int
	for validator := range config.APIURLs {
		if r.httpClients = append(r.httpClients, NewHTTPClient()); validator < len(config.APIURLs)-config.AbsentCount {
			gateways = append(gateways, validator)
		}
	}
	r.SetGateways(gateways)
	r.honest = slices.DeleteFunc(gateways, func(validator int) bool { return slices.Contains(config.Faulty, validator) })
	r.verifiers.Store(&[]*verifier{newVerifier(membership.NewGenesisConfiguration(config.Genesis), config.Seed)})
	return r
}

func (r *Recorder) checkWalletsUnused(ctx context.Context) error {
	shop := r.getShop(0)
	for _, validator := range r.honest {
		var account payment.Account
		if r.sendRequest(ctx, validator, "/v1/accounts/"+deriveKey(shop).GetAddress().String(), nil, &account) != http.StatusOK {
			continue
		}
		if account != (payment.Account{Balance: openingBalance}) {
			return fmt.Errorf("test wallet %d has %+v, so it was used before; choose another first wallet", shop, account)
		}
		return nil
	}
	return fmt.Errorf("none of the %d honest validators is ready", len(r.honest))
}

// GetElapsed returns the current time of the record.
func (r *Recorder) GetElapsed() Millis { return ConvertToMillis(time.Since(r.record.Start)) }

// SetSurgeRate sets the rate of KindSurge payments per second, in addition to Config.Rate.
func (r *Recorder) SetSurgeRate(rate int) { r.surgeRate.Store(int64(rate)) }

// GetLastFinalID returns the payment that most recently became final, or nil.
func (r *Recorder) GetLastFinalID() *payment.ID { return r.lastFinalID.Load() }

// Finish ends the load, waits for the outcomes, audits the validators and returns the record.
func (r *Recorder) Finish(ctx context.Context) (*Record, error) {
	for _, client := range r.httpClients {
		defer client.CloseIdleConnections()
	}
	r.record.Duration = r.GetElapsed()
	r.stopLoad()
	r.generator.Wait()
	drainTimer := time.AfterFunc(r.config.DrainTimeout, r.stopTerminals)
	r.terminals.Wait()
	drainTimer.Stop()
	r.stopTerminals()
	available := r.waitForAuditNumber(ctx)
	r.stopObservers()
	r.observers.Wait()
	if len(available) > 0 {
		r.auditValidators(ctx, available)
	}
	if r.generatorError != nil {
		return nil, r.generatorError
	}
	return &r.record, ctx.Err()
}

// sendRequest sends a POST if body is not nil, and decodes a successful response into result, which is
// a *[]byte for a body that is not JSON. It returns the HTTP status, or 0 if no valid response arrived before ctx ended.
func (r *Recorder) sendRequest(ctx context.Context, validator int, path string, body []byte, result any) int {
	if ctx.Err() != nil {
		return 0
	}
	// A child of ctx would take the mutex of ctx twice, and so serialize all requests. See journal/overload.md.
	requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(requestContext, method, r.config.APIURLs[validator]+path, bytes.NewReader(body))
	if err != nil {
		return 0
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := r.httpClients[validator].Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if ctx.Err() != nil {
		return 0 // A response after DrainTimeout would extend the limit of PromiseProgress.
	}
	if raw, isRaw := result.(*[]byte); isRaw {
		*raw = content
	} else if err == nil && response.StatusCode < http.StatusMultipleChoices {
		err = json.Unmarshal(content, result)
	}
	if err != nil {
		return 0
	}
	if !strings.HasPrefix(path, changesPath) {
		r.followConfiguration(ctx, validator, response.Header)
	}
	return response.StatusCode
}

// editRecord calls edit with exclusive access to the record.
func (r *Recorder) editRecord(edit func(*Record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	edit(&r.record)
}

// SleepFor reports whether duration passed before ctx ended.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// addJitter returns a duration from half of mean to 3/2 of it.
func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }
