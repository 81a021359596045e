package probe

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBarrierWaitsForTheGraceOnlyIfAHostIsLost(t *testing.T) {
	now := time.Unix(1000, 0)
	arrive := func(state *barrierState, seconds, hostIndex int) int64 {
		state.recordArrival(now.Add(time.Duration(seconds)*time.Second), &Barrier{HostIndex: hostIndex, HostCount: 3, MaxLostCount: 1, Grace: 5 * time.Second, Lead: 2 * time.Second})
		return state.startSeconds
	}
	lossy := &barrierState{hasArrived: map[int]bool{}}
	require.Zero(t, arrive(lossy, 0, 0))
	require.Zero(t, arrive(lossy, 60, 0), "two hosts are missing")
	require.Zero(t, arrive(lossy, 60, 1))
	require.EqualValues(t, 1068, arrive(lossy, 65, 1))
	require.EqualValues(t, 1068, arrive(lossy, 90, 2), "a late host gets the same time")

	complete := &barrierState{hasArrived: map[int]bool{0: true, 1: true}}
	require.EqualValues(t, 1003, arrive(complete, 0, 2))
}

func TestServerGivesItsClockAndAStartTime(t *testing.T) {
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	go Serve(connection)
	address := connection.LocalAddr().(*net.UDPAddr)

	offset, err := MeasureOffset(t.Context(), address)
	require.NoError(t, err)
	require.Less(t, offset.Abs(), ReplyTimeout/2)

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = WaitForStart(ended, address, Barrier{Name: "run", HostCount: 2})
	require.ErrorContains(t, err, `1 of 2 hosts have reached barrier "run"`)
	reply, err := WaitForStart(t.Context(), address, Barrier{Name: "run", HostIndex: 1, HostCount: 2, Lead: time.Hour})
	require.NoError(t, err)
	require.Greater(t, reply.StartSeconds, time.Now().Unix())
}
