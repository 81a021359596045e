package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/probe"
)

const (
	echoSuffix = ".echo.json"
	// Each echo follows the previous one after 0 to maxEchoGap, so that the echoes cover every part of a tick.
	maxEchoGap       = 100 * time.Millisecond
	echoSaveInterval = 3 * time.Second
	offsetInterval   = 20 * time.Second
)

// ProbeHosts locates the probes of a host list. The probe of the first load host is the reference for clocks and barriers.
type ProbeHosts struct {
	Hosts     []Host
	HostIndex int
	Port      int
}

// getPort counts down for the hosts that share a machine.
func (p *ProbeHosts) getPort(hostIndex int) int {
	port := p.Port
	for _, earlier := range p.Hosts[:hostIndex] {
		if earlier.Name == p.Hosts[hostIndex].Name {
			port--
		}
	}
	return port
}

func (p *ProbeHosts) resolveHost(hostIndex int) (*net.UDPAddr, error) {
	return net.ResolveUDPAddr("udp", joinHostPort(p.Hosts[hostIndex].Name, p.getPort(hostIndex)))
}

// ResolveReference returns the address of the reference probe.
func (p *ProbeHosts) ResolveReference() (*net.UDPAddr, error) {
	return p.resolveHost(listHosts(p.Hosts, RoleLoad)[0])
}

// echoRecord holds what the probe of one host has measured, by Unix second.
type echoRecord struct {
	Version int  `json:"version"`
	Role    Role `json:"role"`
	// RoundTripMillis counts a lost echo as probe.ReplyTimeout.
	RoundTripMillis map[int64][]int   `json:"round_trip_ms"`
	OffsetMillis    map[int64]float64 `json:"clock_offset_ms"`
}

// RunProbe answers the other hosts, and records echoes to random validator hosts in outputDirectory, until ctx ends.
func (p *ProbeHosts) RunProbe(ctx context.Context, listenHost, outputDirectory string) error {
	reference, err := p.ResolveReference()
	if err != nil {
		return err
	}
	connection, err := net.ListenPacket("udp", joinHostPort(listenHost, p.getPort(p.HostIndex)))
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	go probe.Serve(connection)
	var targets []*net.UDPAddr
	for _, index := range listHosts(p.Hosts, RoleValidator) {
		if address, err := p.resolveHost(index); err != nil {
			return err
		} else if index != p.HostIndex {
			targets = append(targets, address)
		}
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	path := filepath.Join(outputDirectory, fmt.Sprintf("%d.host-%d%s", time.Now().Unix(), p.HostIndex, echoSuffix))
	record := echoRecord{Version: formatVersion, Role: p.Hosts[p.HostIndex].Role, RoundTripMillis: map[int64][]int{}, OffsetMillis: map[int64]float64{}}
	var mutex sync.Mutex // guards record
	go func() {
		for len(targets) > 0 && monitor.SleepUntil(ctx, time.Now().Add(rand.N(maxEchoGap))) == nil {
			go func(second int64) {
				_, roundTrip, _, err := probe.Exchange(targets[rand.IntN(len(targets))], probe.Barrier{})
				if err != nil {
					roundTrip = probe.ReplyTimeout
				}
				mutex.Lock()
				defer mutex.Unlock()
				record.RoundTripMillis[second] = append(record.RoundTripMillis[second], int(roundTrip.Round(time.Millisecond).Milliseconds()))
			}(time.Now().Unix())
		}
	}()
	go func() {
		for monitor.SleepUntil(ctx, time.Now().Add(offsetInterval/2+rand.N(offsetInterval))) == nil {
			if offset, err := probe.MeasureOffset(ctx, reference); err == nil {
				mutex.Lock()
				record.OffsetMillis[time.Now().Unix()] = monitor.RoundFigure(offset.Seconds() * 1000)
				mutex.Unlock()
			}
		}
	}()
	for isRunning := true; isRunning && err == nil; {
		isRunning = monitor.SleepUntil(ctx, time.Now().Add(echoSaveInterval)) == nil
		mutex.Lock()
		err = writeJSON(path, record)
		mutex.Unlock()
	}
	return err
}

// EchoSummary describes the probes of the validator hosts during one measured period.
type EchoSummary struct {
	HostCount int `json:"host_count"`
	// The round trips are the quantiles of the median host, and the p50 of the slowest host.
	P50Millis        int `json:"p50_ms"`
	P87Millis        int `json:"p87_ms"`
	P99Millis        int `json:"p99_ms"`
	SlowestP50Millis int `json:"slowest_host_p50_ms"`
	// The clock offsets are absolute values from the reference, each host's latest before the end of the period.
	OffsetP50Millis float64 `json:"clock_offset_p50_ms"`
	OffsetP99Millis float64 `json:"clock_offset_p99_ms"`
}

// summarizeEchoes returns nil if no record covers the time from start to end.
func summarizeEchoes(records []*echoRecord, start, end time.Time) *EchoSummary {
	var medians, p87s, p99s []int
	var offsets []float64
	for _, record := range records {
		var roundTrips []int
		for second := start.Unix(); second < end.Unix(); second++ {
			roundTrips = append(roundTrips, record.RoundTripMillis[second]...)
		}
		if record.Role != RoleValidator || len(roundTrips) == 0 {
			continue
		}
		medians, p87s, p99s = append(medians, history.FindQuantile(roundTrips, 50)), append(p87s, history.FindQuantile(roundTrips, 87)), append(p99s, history.FindQuantile(roundTrips, 99))
		var latest int64
		for second := range record.OffsetMillis {
			if second <= end.Unix() {
				latest = max(latest, second)
			}
		}
		if offset := record.OffsetMillis[latest]; latest > 0 {
			offsets = append(offsets, max(offset, -offset))
		}
	}
	if len(medians) == 0 {
		return nil
	}
	return &EchoSummary{
		HostCount: len(medians), P50Millis: history.FindQuantile(medians, 50), P87Millis: history.FindQuantile(p87s, 50), P99Millis: history.FindQuantile(p99s, 50),
		SlowestP50Millis: slices.Max(medians), OffsetP50Millis: history.FindQuantile(offsets, 50), OffsetP99Millis: history.FindQuantile(offsets, 99),
	}
}
