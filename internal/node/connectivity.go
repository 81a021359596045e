package node

import (
	"fmt"
	"math"
	"strings"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/transport"
)

// recentWindow is shorter than an unanswered check, so a peer that has stopped is not taken for one that is heard.
const recentWindow = 3 * time.Second

const disconnectedDescription = "links to other validators are cut at peers"

// assessConnectivity combines the transport's probes with isHeard, which reports a message within recentWindow.
func assessConnectivity(report transport.Report, self, quorum int, isHeard func(index int) bool) api.Connectivity {
	result := api.Connectivity{MinDatagramBytes: report.MaxDatagramBytes, LacksInboundTCP: report.IsInboundStreamMissing, ReceiveBufferBytes: report.ReceiveBufferBytes}
	result.Blocked, result.SendBufferBytes = string(report.Blocked), report.SendBufferBytes
	for index, path := range report.Paths {
		switch {
		case index == self:
		case path.IsRelayed:
			result.Relayed.AddPeer(index)
		case !path.IsAnswering && isHeard(index):
			result.InboundOnly.AddPeer(index)
		case !path.IsAnswering:
			result.Missing.AddPeer(index)
		default:
			if path.HasStreamFailure {
				result.WithoutTCP.AddPeer(index)
			}
			if path.IsLosingLargeDatagrams {
				result.BlackHoles.AddPeer(index)
			}
			if path.DatagramBytes < report.MaxDatagramBytes {
				result.SmallPaths.AddPeer(index)
				result.MinDatagramBytes = min(result.MinDatagramBytes, path.DatagramBytes)
			}
		}
	}
	result.FaultMargin = len(report.Paths) - result.Missing.Count - result.InboundOnly.Count - quorum
	discountRelayedPeers(&result, result.Relayed.Count)
	return result
}

// discountRelayedPeers lowers the fault margin, because peerCount peers can fail together with a relay. They still complete a quorum.
func discountRelayedPeers(paths *api.Connectivity, peerCount int) {
	paths.FaultMargin -= min(peerCount, max(0, paths.FaultMargin))
}

// limitFaultMargin discounts the validators that are reachable but send no statuses, such as those with stale disks.
// Only a sample of all validators shows their number.
func limitFaultMargin(status *api.Status, parameters params.Parameters) {
	if parameters.IsSampleComplete() {
		votingCount := int(math.Round(status.SampleResponseRate * float64(parameters.SampleSize)))
		status.Connectivity.FaultMargin = min(status.Connectivity.FaultMargin, votingCount-parameters.Quorum)
	}
}

// discountCutLinks lowers the fault margin by the peers that the last periodic survey has found disconnected.
// It skips a peer that sends no statuses, which limitFaultMargin discounts.
func (h *health) discountCutLinks(view *memberView, paths *api.Connectivity, uptime time.Duration) {
	if view.surveyor == nil || !view.members.Parameters.IsSampleComplete() {
		return
	}
	for _, index := range view.surveyor.GetLastResult().Disconnected {
		if isRecent(&h.peerStatusOffsets[view.getPeerID(index)], uptime, recentWindow) {
			paths.Disconnected.AddPeer(index)
			discountRelayedPeers(paths, 1)
		}
	}
}

// diagnoseConnectivity finds traffic that passes only in part. The peers concerned must outnumber those that
// the network tolerates, so that faulty peers cannot make a validator blame itself, or be the random ones of a stream check.
func diagnoseConnectivity(status *api.Status, quorum int) (diagnosis api.Diagnosis, hasFault bool) {
	paths, toleratedCount := &status.Connectivity, status.ValidatorCount-quorum
	switch blocked := transport.BlockedTraffic(paths.Blocked); {
	case blocked == transport.InboundUDP:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "inbound_udp_blocked",
			Message: "TCP reaches the peers, but no UDP arrives here; open this validator's port for inbound UDP, and check that the peers' genesis has its address; outbound UDP can be blocked too"}, true
	case blocked == transport.OutboundUDP, paths.InboundOnly.Count > toleratedCount:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "outbound_udp_blocked",
			Message: "UDP arrives here, but UDP from this validator does not reach its peers; check the outbound firewall and the routes"}, true
	case paths.BlackHoles.Count > toleratedCount:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "large_datagrams_lost",
			Message: "small datagrams reach the peers and large ones do not; this validator is lowering their size"}, true
	case blocked == transport.InboundTCP, paths.LacksInboundTCP && status.HighestCertificate > status.Checkpoint+maxCheckpointLag:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "inbound_tcp_blocked",
			Message: "UDP passes, but no TCP connection arrives, so this validator cannot catch up when it is behind; open its port for TCP too"}, true
	case blocked == transport.OutboundTCP, paths.WithoutTCP.Count > toleratedCount:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "outbound_tcp_blocked",
			Message: "UDP passes, but TCP connections to peers fail, so nobody can catch up from this validator; check the outbound firewall"}, true
	}
	return api.Diagnosis{}, false
}

// describeConnectivity returns the fault margin and everything that is degraded, as a suffix for a diagnosis.
func describeConnectivity(members *membership.Configuration, paths *api.Connectivity) string {
	var text strings.Builder
	fmt.Fprintf(&text, "; the fault margin is %d", paths.FaultMargin)
	addPeers := func(description string, peers api.PeerSet) {
		text.WriteString(describePeers(members, description, peers))
	}
	addPeers("missing peers", paths.Missing)
	addPeers(disconnectedDescription, paths.Disconnected)
	addPeers("peers that are reached only through others", paths.Relayed)
	addPeers("outbound UDP is lost to peers", paths.InboundOnly)
	addPeers("large datagrams are lost to peers", paths.BlackHoles)
	addPeers("outbound TCP fails to peers", paths.WithoutTCP)
	addPeers(fmt.Sprintf("datagrams are reduced to as little as %d bytes for peers", paths.MinDatagramBytes), paths.SmallPaths)
	if description, isCapped := describeBuffers(paths.ReceiveBufferBytes, paths.SendBufferBytes); isCapped {
		text.WriteString("; " + description)
	}
	return text.String()
}

// describeAlternates names the peers that answer only at another address than that of their seat, as a suffix for a diagnosis.
func describeAlternates(members *membership.Configuration, paths []transport.PathReport) string {
	var peers api.PeerSet
	for index, path := range paths {
		if path.AlternateAddress != "" {
			peers.AddPeer(index)
		}
	}
	return describePeers(members, "peers that have moved without 'voltra validator set-address'", peers)
}

// describePeers returns a clause with the seat IDs of peers that starts with a semicolon, or nothing for an empty set.
func describePeers(members *membership.Configuration, description string, peers api.PeerSet) string {
	if peers.Count == 0 {
		return ""
	}
	text := fmt.Sprintf("; %s: %s", description, strings.ReplaceAll(strings.Trim(fmt.Sprint(membership.ListSeatIDs(members, peers.Indexes)), "[]"), " ", ", "))
	if peers.Count > len(peers.Indexes) {
		text += fmt.Sprintf(" and %d more", peers.Count-len(peers.Indexes))
	}
	return text
}

// describeBuffers names a socket buffer that the system has capped, and the remedy.
func describeBuffers(receiveBytes, sendBytes int) (description string, isCapped bool) {
	name, grantedBytes := "receive", receiveBytes
	if receiveBytes >= transport.SocketBufferBytes {
		name, grantedBytes = "send", sendBytes
	}
	return fmt.Sprintf("the system caps the UDP %s buffer at %d bytes, so bursts can be lost; set net.core.rmem_max and wmem_max to %d",
		name, grantedBytes, transport.SocketBufferBytes), grantedBytes < transport.SocketBufferBytes
}
