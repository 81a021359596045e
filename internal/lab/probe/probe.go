// Package probe is a UDP service on each host of a fleet. It measures round trips and clock offsets
// without the validators' code or emulated delay, and gives the hosts a common start time.
package probe

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"
)

const (
	maxPacketBytes = 512
	// ReplyTimeout is the time after which a request counts as lost.
	ReplyTimeout = time.Second
	// clockSampleCount exchanges give one offset. The fastest is the least distorted by queues.
	clockSampleCount = 24
	maxBarrierCount  = 1024
	barrierInterval  = 200 * time.Millisecond
)

// Barrier names a start time. The server chooses it once enough hosts have asked for it.
type Barrier struct {
	Name      string `json:"name"`
	HostIndex int    `json:"host"`
	HostCount int    `json:"host_count"`
	// Up to MaxLostCount hosts can be missing, after Grace from the arrival of the others.
	MaxLostCount int           `json:"max_lost"`
	Grace        time.Duration `json:"grace"`
	// Lead is the least time from the release to the start, which is a whole second.
	Lead time.Duration `json:"lead"`
}

// Reply is the server's clock and, for a Barrier, its state.
type Reply struct {
	ClockNanos   int64 `json:"clock"`
	ArrivedCount int   `json:"arrived,omitempty"`
	StartSeconds int64 `json:"start,omitempty"`
}

type barrierState struct {
	hasArrived   map[int]bool
	quorumAt     time.Time
	startSeconds int64
}

func (s *barrierState) recordArrival(now time.Time, barrier *Barrier) {
	if barrier.HostIndex >= 0 && barrier.HostIndex < min(barrier.HostCount, 1<<16) {
		s.hasArrived[barrier.HostIndex] = true
	}
	missingCount := barrier.HostCount - len(s.hasArrived)
	if s.startSeconds != 0 || missingCount > barrier.MaxLostCount {
		return
	}
	if s.quorumAt.IsZero() {
		s.quorumAt = now
	}
	if missingCount == 0 || now.Sub(s.quorumAt) >= barrier.Grace {
		s.startSeconds = now.Add(barrier.Lead).Unix() + 1
	}
}

// Serve answers requests until connection is closed.
func Serve(connection net.PacketConn) {
	barriers := map[string]*barrierState{}
	buffer := make([]byte, maxPacketBytes)
	for {
		size, sender, err := connection.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var request Barrier
		if err != nil || json.Unmarshal(buffer[:size], &request) != nil {
			continue
		}
		now := time.Now()
		reply := Reply{ClockNanos: now.UnixNano()}
		if barriers[request.Name] == nil && request.Name != "" && len(barriers) < maxBarrierCount {
			barriers[request.Name] = &barrierState{hasArrived: map[int]bool{}}
		}
		if state := barriers[request.Name]; state != nil {
			state.recordArrival(now, &request)
			reply.ArrivedCount, reply.StartSeconds = len(state.hasArrived), state.startSeconds
		}
		encoded, _ := json.Marshal(reply)          // It holds only integers.
		_, _ = connection.WriteTo(encoded, sender) // The sender counts a failure as a loss.
	}
}

// Exchange sends one request, and returns the reply, the round trip, and the server's clock less the local one.
func Exchange(address *net.UDPAddr, request Barrier) (reply Reply, roundTrip, offset time.Duration, err error) {
	connection, err := net.DialUDP("udp", nil, address)
	if err != nil {
		return reply, 0, 0, err
	}
	defer func() { _ = connection.Close() }()
	encoded, err := json.Marshal(request)
	buffer, sentAt := make([]byte, maxPacketBytes), time.Now()
	if err = errors.Join(err, connection.SetDeadline(sentAt.Add(ReplyTimeout))); err == nil {
		_, err = connection.Write(encoded)
	}
	if err != nil {
		return reply, 0, 0, err
	}
	size, err := connection.Read(buffer)
	if roundTrip = time.Since(sentAt); err == nil {
		err = json.Unmarshal(buffer[:size], &reply)
	}
	return reply, roundTrip, time.Unix(0, reply.ClockNanos).Sub(sentAt.Add(roundTrip / 2)), err
}

// MeasureOffset returns the server's clock less the local one.
func MeasureOffset(ctx context.Context, address *net.UDPAddr) (time.Duration, error) {
	fastest, result, lastError := ReplyTimeout, time.Duration(0), ctx.Err()
	for count := 0; count < clockSampleCount && ctx.Err() == nil; count++ {
		_, roundTrip, offset, err := Exchange(address, Barrier{})
		if err != nil {
			lastError = err
		} else if roundTrip < fastest {
			fastest, result = roundTrip, offset
		}
	}
	if fastest == ReplyTimeout {
		return 0, fmt.Errorf("no reply from the probe at %s: %w", address, lastError)
	}
	return result, nil
}

// WaitForStart returns the barrier's start time, which is equal on all hosts.
func WaitForStart(ctx context.Context, address *net.UDPAddr, barrier Barrier) (Reply, error) {
	var latest Reply
	for {
		if reply, _, _, err := Exchange(address, barrier); err == nil {
			if latest = reply; reply.StartSeconds != 0 {
				return reply, nil
			}
		}
		select {
		case <-ctx.Done():
			return latest, fmt.Errorf("%d of %d hosts have reached barrier %q at %s, expected at least %d: %w",
				latest.ArrivedCount, barrier.HostCount, barrier.Name, address, barrier.HostCount-barrier.MaxLostCount, ctx.Err())
		case <-time.After(barrierInterval):
		}
	}
}
