package api

import "slices"

// Connectivity describes the paths from a validator to the others.
type Connectivity struct {
	FaultMargin        int     `json:"fault_margin" doc:"How many more validators can fail before checkpoints stop; negative without a quorum"`
	Missing            PeerSet `json:"missing" doc:"Peers that are not heard and do not answer probes"`
	Disconnected       PeerSet `json:"disconnected" doc:"One end of each cut link between two other validators; only with up to 128 validators"`
	InboundOnly        PeerSet `json:"inbound_only" doc:"Peers that are heard but do not answer probes, so UDP to them is lost"`
	Relayed            PeerSet `json:"relayed,omitzero" doc:"Peers that have no direct round trip, and are reached through other validators"`
	WithoutTCP         PeerSet `json:"without_tcp" doc:"Peers that answer over UDP, and to which the last TCP connection failed"`
	BlackHoles         PeerSet `json:"black_holes" doc:"Peers to which large datagrams are lost and small ones pass, until the size is lowered"`
	SmallPaths         PeerSet `json:"small_paths" doc:"Peers whose path needs datagrams below transport.max_datagram_bytes"`
	MinDatagramBytes   int     `json:"min_datagram_bytes" doc:"The datagram size of the smallest path"`
	LacksInboundTCP    bool    `json:"lacks_inbound_tcp" doc:"Peers have announced checkpoints for catch-up, and no TCP data has ever arrived"`
	Blocked            string  `json:"blocked,omitempty" enum:"inbound_udp,outbound_udp,inbound_tcp,outbound_tcp" doc:"The traffic that a periodic check of up to 8 peers has found not to pass"`
	ReceiveBufferBytes int     `json:"receive_buffer_bytes" doc:"The UDP receive buffer that the system has granted"`
	SendBufferBytes    int     `json:"send_buffer_bytes" doc:"The UDP send buffer that the system has granted"`
}

// maxListedPeers bounds the size of a Status.
const maxListedPeers = 16

// PeerSet is a set of validators.
type PeerSet struct {
	Count   int   `json:"count"`
	Indexes []int `json:"indexes,omitempty" doc:"The first 16"`
}

// NewPeerSet returns the set of the validators with indexes.
func NewPeerSet(indexes []int) PeerSet {
	return PeerSet{Count: len(indexes), Indexes: slices.Clone(indexes[:min(len(indexes), maxListedPeers)])}
}

// AddPeer adds the validator with index.
func (s *PeerSet) AddPeer(index int) {
	if s.Count++; s.Count <= maxListedPeers {
		s.Indexes = append(s.Indexes, index)
	}
}
