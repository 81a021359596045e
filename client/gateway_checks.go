package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	// networkCheckLifetime is how long a gateway's network ID counts as checked.
	networkCheckLifetime = time.Minute
	// maxClockOffset exceeds the resolution of the Date header plus the delay of a response.
	maxClockOffset = 3 * time.Second
)

// dateSample is the Date header of a response, which the gateway has written between sendTime and arrivalTime.
type dateSample struct {
	date                  string
	sendTime, arrivalTime time.Time
}

// gatewayChecks holds what the gateways claim about their network, their archive and the time. It detects
// misconfiguration, not lies.
type gatewayChecks struct {
	mutex                  sync.Mutex
	dates                  map[string]dateSample // by host
	networkCheckTimes      map[string]time.Time  // by base URL
	gatewaysWithoutArchive sync.Map              // the set of the base URLs that have answered HTTP 404 for /v1/archive
}

func (g *gatewayChecks) recordDate(host string, sample dateSample) {
	if sample.date != "" {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.dates[host] = sample
	}
}

// listGatewayTimes returns the gateways' clocks in ascending order.
func (g *gatewayChecks) listGatewayTimes() []time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var times []time.Time
	for _, sample := range g.dates {
		if date, err := http.ParseTime(sample.date); err == nil {
			times = append(times, date.Add(time.Since(sample.arrivalTime)))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// getGatewayTime returns the lower median of the gateways' clocks, or false if none has answered.
func (g *gatewayChecks) getGatewayTime() (time.Time, bool) {
	times := g.listGatewayTimes()
	if len(times) == 0 {
		return time.Time{}, false
	}
	return times[(len(times)-1)/2], true
}

// getMaxDateDelay bounds the time that a Date header has spent on the link.
func (g *gatewayChecks) getMaxDateDelay() (delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, sample := range g.dates {
		delay = max(delay, sample.arrivalTime.Sub(sample.sendTime))
	}
	return delay
}

// describeClock returns a suffix for an error about an expiry, which is empty unless the device's clock is wrong.
func (g *gatewayChecks) describeClock() string {
	gatewayTime, isKnown := g.getGatewayTime()
	offset, direction := time.Since(gatewayTime), "ahead of"
	tolerance := maxClockOffset + g.getMaxDateDelay()
	if offset < 0 {
		direction, tolerance = "behind", maxClockOffset
	}
	if !isKnown || offset.Abs() <= tolerance {
		return ""
	}
	return fmt.Sprintf("; the clock of this device is %v %s the gateways' clocks", offset.Abs().Round(time.Second), direction)
}

func (g *gatewayChecks) isNetworkChecked(gateway string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Since(g.networkCheckTimes[gateway]) < networkCheckLifetime
}

// checkNetwork returns nil if gateway has recently claimed to serve Config.Network. The outcome of a payment
// whose ID the client has computed needs no such check, because that ID covers the network ID.
func (c *Client) checkNetwork(ctx context.Context, gateway string) error {
	if c.checks.isNetworkChecked(gateway) {
		return nil
	}
	status, err := fetchJSON[payment.ValidatorStatus](ctx, c, gateway+"/v1/status")
	if err != nil {
		return err
	}
	if err := c.checkNetworkID(status.NetworkID); err != nil {
		return err
	}
	c.checks.mutex.Lock()
	defer c.checks.mutex.Unlock()
	c.checks.networkCheckTimes[gateway] = time.Now()
	return nil
}

func (c *Client) checkNetworkID(claimed payment.NetworkID) error {
	if claimed == (payment.NetworkID{}) {
		return errNotAGateway
	}
	if expected := c.config.Network.GetID(); claimed != expected {
		return fmt.Errorf("%w: its network_id is %s, and the genesis file has %s", ErrWrongNetwork, claimed, expected)
	}
	return nil
}
