// Package client is the Go SDK of Voltra. A Client submits payments through gateways that may stall
// or lie, and verifies each outcome against the validator keys, which it follows from the genesis. A Wallet signs
// payments and keeps their sequence numbers across crashes. docs/integration.md is the guide.
package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/payment"
)

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = 10 * time.Second

// Config configures a Client.
type Config struct {
	Network *Network
	// Gateways holds base URLs of validators, in order of preference. With three or more, a single
	// gateway delays a payment only until the hedge; see the package failover.
	Gateways []string
	// HTTPClient is optional, and Clients can share it. Redirects are never followed. If it uses HTTP/2,
	// set http.HTTP2Config.SendPingTimeout, or it keeps a dead connection for about 15 minutes.
	HTTPClient *http.Client
	// Timeout limits a call whose context has no deadline.
	Timeout time.Duration
	// TrustGateways accepts outcomes without evidence. It saves one round trip between validators and
	// the signature checks, and is off because any listed gateway could then forge an outcome.
	// Set it only if you operate every one of them. See journal/gateway-failover.md.
	TrustGateways bool

	// OnDeclined and OnContested, if not nil, are called at most once per submission, on its goroutine
	// and before its outcome. Both report unverified claims: show them, and wait for the outcome.
	// Setting either costs up to 20 lookups per second.
	// OnDeclined gets the first decline, or a payment that waits for an earlier one of its payer.
	OnDeclined func(Decline)
	// OnContested gets a payment that has a rival.
	OnContested func(payment.ID)

	// OnUnmatched, if not nil, is called on the goroutine of a wait. It gets verified final payments with the payee
	// and the reference of the sale that do not pay it: they have another amount, or precede its SaleStart.
	OnUnmatched func(ReceivedPayment)
	// OnFollowFailure, if not nil, is called on the goroutine of FollowPayments, at most once a second, while no gateway
	// delivers and it keeps trying. It gets the failure of each gateway.
	OnFollowFailure func(error)
}

// Client talks to the gateways of one network. It is safe for concurrent use. Keep one for the life
// of the process, because it learns which gateways are fast and honest.
type Client struct {
	config           Config
	httpClient       http.Client
	lifetime         context.Context // bounds requests that outlive the call that started them
	cancelRequests   context.CancelFunc
	checks           gatewayChecks
	link             linkMeter
	downloadLock     chan struct{} // capacity 1; see awaitDownloadTurn
	certified        certifiedRoots
	updates          updateDownloads
	contestedLimiter *rate.Limiter
	collector        failover.Collector // guarded by mutex
	// wasWaitEmpty is true if the latest wait has ended without a payment.
	wasWaitEmpty atomic.Bool
	// byteLimiters maps the base URL of a gateway to the *rate.Limiter of its large responses.
	byteLimiters sync.Map
	// proofLocks maps the base URL of a gateway to the channel, of capacity 1, that verifyPacedClaim holds.
	proofLocks sync.Map
	// waitRejections maps a gateway to the waitRejection of its latest HTTP 429 to a wait.
	waitRejections sync.Map

	mutex    sync.Mutex // guards terminal and its attempts
	terminal *failover.Terminal
	// orderVerifier identifies the configuration for which terminal draws its order. mutex guards it.
	orderVerifier *failover.Verifier
}

// New returns a client. It sends no request.
func New(config Config) (*Client, error) {
	if config.Network == nil {
		return nil, errors.New("client: Config.Network is nil")
	}
	if config.Timeout < 0 {
		return nil, fmt.Errorf("client: Config.Timeout is %v, expected a positive duration", config.Timeout)
	}
	gateways, err := normalizeGateways(config.Gateways)
	if err != nil {
		return nil, err
	}
	config.Gateways, config.Timeout = gateways, cmp.Or(config.Timeout, DefaultTimeout)

	var seed [32]byte
	if _, err := cryptorand.Read(seed[:]); err != nil {
		return nil, err
	}
	c := &Client{config: config, terminal: failover.NewTerminal(failover.Config{
		GatewayCount: len(gateways), ValidatorCount: config.Network.getValidatorCount(), Random: rand.New(rand.NewChaCha8(seed)),
	})}
	c.checks.dates, c.checks.networkCheckTimes = map[string]dateSample{}, map[string]time.Time{}
	c.updates.lock, c.downloadLock = make(chan struct{}, 1), make(chan struct{}, 1)
	c.contestedLimiter = rate.NewLimiter(maxContestedPollRate, maxContestedPollRate)
	if config.HTTPClient != nil {
		c.httpClient = *config.HTTPClient
	} else {
		c.httpClient.Transport = newGatewayTransport()
	}
	c.httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	c.lifetime, c.cancelRequests = context.WithCancel(context.Background())
	return c, nil
}

// normalizeGateways drops duplicates, so that a hedge reaches another gateway.
func normalizeGateways(gateways []string) ([]string, error) {
	if len(gateways) == 0 {
		return nil, errors.New("at least one gateway URL is required")
	}
	var normalized []string
	for _, gateway := range gateways {
		parsed, err := url.Parse(gateway)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.ContainsAny(gateway, "?#") {
			return nil, fmt.Errorf("gateway is %q, expected a base URL such as https://gateway.example:8443", gateway)
		}
		if gateway = strings.TrimRight(gateway, "/"); !slices.Contains(normalized, gateway) {
			normalized = append(normalized, gateway)
		}
	}
	return normalized, nil
}

// Close cancels all requests and closes the connections that the client owns.
func (c *Client) Close() {
	c.cancelRequests()
	if c.config.HTTPClient == nil {
		c.httpClient.CloseIdleConnections()
	}
}

// limitContext applies Config.Timeout if ctx has no deadline.
func (c *Client) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}
