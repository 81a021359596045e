package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/transport"
)

func TestDiagnosisNamesTheTrafficThatDoesNotPass(t *testing.T) {
	sound := transport.PathReport{DatagramBytes: 1472, IsAnswering: true}
	withoutTCP := transport.PathReport{DatagramBytes: 1472, IsAnswering: true, HasStreamFailure: true}
	for _, test := range []struct {
		code, text string
		// The peers from 1 to peerCount have path.
		peerCount int
		path      transport.PathReport
		isHeard   bool
	}{
		{code: "healthy", text: "; the fault margin is 3; the system caps the UDP receive buffer at 212992 bytes"},
		{code: "healthy", text: "margin is 0; missing peers: 1, 2, 3;", peerCount: 3},
		{code: "no_quorum", text: "margin is -1; missing peers: 1, 2, 3, 4;", peerCount: 4},
		{code: "healthy", text: "outbound UDP is lost to peers: 1, 2, 3;", peerCount: 3, isHeard: true},
		{code: "healthy", text: "margin is 0; peers that are reached only through others: 1, 2,", peerCount: 8, isHeard: true, path: transport.PathReport{IsRelayed: true}},
		{code: "outbound_udp_blocked", text: "margin is -6", peerCount: 9, isHeard: true},
		{code: "healthy", text: "outbound TCP fails to peers: 1;", peerCount: 1, path: withoutTCP},
		{code: "large_datagrams_lost", text: "large datagrams are lost to peers: 1, 2, 3, 4;", peerCount: 4, path: transport.PathReport{DatagramBytes: 1472, IsAnswering: true, IsLosingLargeDatagrams: true}},
		{code: "outbound_tcp_blocked", text: "margin is 3", peerCount: 4, path: withoutTCP},
		{code: "healthy", text: "1392 bytes for peers: 1, 2;", peerCount: 2, path: transport.PathReport{DatagramBytes: 1392, IsAnswering: true}},
	} {
		report := transport.Report{Paths: slices.Repeat([]transport.PathReport{sound}, 10), MaxDatagramBytes: 1472, ReceiveBufferBytes: 212992}
		copy(report.Paths[1:], slices.Repeat([]transport.PathReport{test.path}, test.peerCount))
		status := newDiagnosedStatus(func(status *api.Status) {
			status.Connectivity = assessConnectivity(report, 0, 7, func(int) bool { return test.isHeard })
		})
		require.Equal(t, test.code, status.Diagnosis.Code, test.text)
		require.Contains(t, describeConnectivity(newTestConfiguration(0, 1, 2, 3, 4, 5, 6, 7, 8, 9), &status.Connectivity), test.text)
	}
	lagging := newDiagnosedStatus(func(status *api.Status) { status.HighestCertificate, status.Connectivity.LacksInboundTCP = 90, true })
	require.Equal(t, "inbound_tcp_blocked", lagging.Diagnosis.Code)
}

// KB2321. Seat 0 has left, and seat 6 has the validator index 5.
func TestMessagesNamePeersByTheirSeatIDs(t *testing.T) {
	members, paths := newTestConfiguration(1, 2, 3, 4, 5, 6), []transport.PathReport{5: {AlternateAddress: "127.0.0.1:1"}}
	require.Contains(t, describeConnectivity(members, &api.Connectivity{Missing: api.NewPeerSet([]int{0, 5})}), "missing peers: 1, 6;")
	require.Contains(t, describeAlternates(members, paths), "set-address': 6")
	require.Contains(t, buildStopCheck(&linksurvey.Result{Silent: []int{5}}, members, members.Parameters).Message, "no reply from peers: 6")
}

func TestDiagnosisNamesTheResultOfTheStreamCheck(t *testing.T) {
	for blocked, heardPeerCount := range map[transport.BlockedTraffic]int{transport.InboundUDP: 0, transport.OutboundUDP: 0, transport.InboundTCP: 9, transport.OutboundTCP: 9} {
		status := newDiagnosedStatus(func(status *api.Status) {
			status.HeardPeerCount, status.Connectivity = heardPeerCount, assessConnectivity(transport.Report{Blocked: blocked}, 0, 7, nil)
		})
		require.Equal(t, string(blocked)+"_blocked", status.Diagnosis.Code)
	}
	require.Contains(t, newDiagnosedStatus(isolateValidator).Diagnosis.Message, "inbound or outbound UDP")
}

func TestDiagnosisNamesACappedSendBuffer(t *testing.T) {
	report := transport.Report{ReceiveBufferBytes: transport.SocketBufferBytes, SendBufferBytes: 212992}
	require.Contains(t, describeConnectivity(nil, new(assessConnectivity(report, 0, 7, nil))), "send buffer at 212992 bytes")
	report.SendBufferBytes = transport.SocketBufferBytes
	require.NotContains(t, describeConnectivity(nil, new(assessConnectivity(report, 0, 7, nil))), "buffer")
}

func TestFaultMarginDiscountsValidatorsThatDoNotVote(t *testing.T) {
	for _, test := range []struct {
		sampleSize   int
		responseRate float64
		expected     int
	}{{5, 1, 1}, {5, 0.8, 0}, {5, 0.6, -1}, {4, 0.75, 1}} {
		status := api.Status{SampleResponseRate: test.responseRate, Connectivity: api.Connectivity{FaultMargin: 1}}
		limitFaultMargin(&status, params.Parameters{ValidatorCount: 5, SampleSize: test.sampleSize, Quorum: 4})
		require.Equal(t, test.expected, status.Connectivity.FaultMargin, "%+v", test)
	}
}
