package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/multiplex"
	"voltra.dev/voltra/payment"
)

const (
	// Probes add requests, so only probesPerSecond of the rivals get one.
	probesPerSecond = 10
	probeInterval   = 20 * time.Millisecond
	maxProbeCount   = 100
)

// terminalLink delays each request and each response by the terminal link of the geography, on
// connections that all terminals share.
type terminalLink struct {
	links        *geography.Geography
	random       *rand.Rand
	transport    *multiplex.Transport
	probeClient  *http.Client // without delay
	probeLimiter *rate.Limiter
	requestCount atomic.Uint64
}

// globalSource is a rand.Source that is safe for concurrent use.
type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

func newTerminalLink(links *geography.Geography) *terminalLink {
	link := &terminalLink{
		links: links, random: rand.New(globalSource{}), probeClient: monitor.NewHTTPClient(),
		probeLimiter: rate.NewLimiter(probesPerSecond, probesPerSecond),
	}
	link.transport = link.newTransport()
	return link
}

func (l *terminalLink) newTransport() *multiplex.Transport {
	return multiplex.NewTransport(func() time.Duration { return l.links.DrawTerminalDelay(l.random) })
}

func (l *terminalLink) close() {
	l.transport.Close()
	l.probeClient.CloseIdleConnections()
}

// terminal is one SDK client, and the http.RoundTripper of that client.
type terminal struct {
	*client.Client
	link *terminalLink
	// nextProbe starts with the next request, at the gateway of that request.
	nextProbe atomic.Pointer[contestedProbe]
	// unfunded maps the ID of each unfunded row in flight to the context.CancelCauseFunc of its submission.
	unfunded sync.Map
}

// newTerminal sets client.Config.OnDeclined only with hasUnfundedRows, because that makes the SDK look up slow payments.
func newTerminal(network *client.Network, gatewayURLs []string, link *terminalLink, hasUnfundedRows bool) (_ *terminal, err error) {
	t := &terminal{link: link}
	config := client.Config{Network: network, Gateways: gatewayURLs, HTTPClient: &http.Client{Transport: t}}
	if hasUnfundedRows {
		config.OnDeclined = t.endUnfunded
	}
	t.Client, err = client.New(config)
	return t, err
}

var errDeclined = errors.New("the unfunded payment is declined")

// endUnfunded ends an unfunded row of a trace before the SDK voids it, because workload.Replay reuses its coin.
func (t *terminal) endUnfunded(decline client.Decline) {
	if cancel, isUnfunded := t.unfunded.Load(decline.PaymentID); isUnfunded {
		cancel.(context.CancelCauseFunc)(errDeclined)
	}
}

// RoundTrip implements http.RoundTripper.
func (t *terminal) RoundTrip(request *http.Request) (*http.Response, error) {
	l := t.link
	l.requestCount.Add(1)
	if probe := t.nextProbe.Swap(nil); probe != nil {
		go l.runProbe(probe, request.URL.Scheme+"://"+request.URL.Host)
	}
	return l.transport.RoundTrip(request)
}

// contestedProbe looks a payment up at its first gateway until that reports it
// as contested. The SDK's submission cannot show this, because it waits for the outcome.
type contestedProbe struct {
	ctx           context.Context
	cancel        context.CancelFunc
	id            payment.ID
	contestedTime atomic.Pointer[time.Time]
}

// createProbe returns nil above the rate limit.
func (l *terminalLink) createProbe(id payment.ID) *contestedProbe {
	if !l.probeLimiter.Allow() {
		return nil
	}
	probe := &contestedProbe{id: id}
	probe.ctx, probe.cancel = context.WithCancel(context.Background())
	return probe
}

func (l *terminalLink) runProbe(probe *contestedProbe, gatewayURL string) {
	delay := l.links.DrawTerminalDelay(l.random)
	for count := 0; count < maxProbeCount && monitor.SleepUntil(probe.ctx, time.Now().Add(delay)) == nil; count++ {
		var response payment.Response // pending while the gateway has no record
		_, err := monitor.FetchJSON(probe.ctx, l.probeClient, gatewayURL+"/v1/payments/"+probe.id.String(), &response)
		if err != nil || response.Status != payment.StatusPending {
			return
		}
		if delay = probeInterval; response.IsContested {
			probe.contestedTime.Store(new(time.Now().Add(l.links.DrawTerminalDelay(l.random))))
			return
		}
	}
}

// endProbe returns the time until the terminal saw the payment as contested, or 0.
func (p *contestedProbe) endProbe(scheduledTime time.Time) time.Duration {
	if p == nil {
		return 0
	}
	if p.cancel(); p.contestedTime.Load() == nil {
		return 0
	}
	return p.contestedTime.Load().Sub(scheduledTime)
}
