package governance

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	descriptorDomain = "voltra/descriptor/1"
	// MaxNameBytes limits the name of a Descriptor.
	MaxNameBytes = 64
	// MaxAddressBytes limits its address.
	MaxAddressBytes = 128
)

var addressPattern = regexp.MustCompile(`^(?:[A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4})$`)

// CheckAddress returns an error unless address is a host and a port.
func CheckAddress(address string) error {
	if match := addressPattern.FindStringSubmatch(address); match == nil || len(address) > MaxAddressBytes || len(match[1]) == 5 && match[1] > "65535" {
		return fmt.Errorf("address is %.140q, expected host:port in at most %d bytes", address, MaxAddressBytes)
	}
	return nil
}

// NewSeatID is the SeatID of a Descriptor for an admission.
const NewSeatID membership.SeatID = math.MaxInt32

// Descriptor is a validator whose PeerID is zero. Its SeatID is NewSeatID, or the seat whose keys it replaces.
// The signature of its voting key shows that the holder of that key consents, so no other seat can claim the key.
type Descriptor struct {
	membership.Validator
	Signature payment.Signature
}

// ComputeDigest returns what Signature signs.
func (d *Descriptor) ComputeDigest(network payment.NetworkID) protocol.Hash {
	return protocol.ComputeDigest(descriptorDomain, network, d.Validator.AppendTo(nil))
}

// AppendTo appends the encoding of d.
func (d *Descriptor) AppendTo(encoded []byte) []byte {
	return append(d.Validator.AppendTo(encoded), d.Signature[:]...)
}

func readDescriptor(reader *wire.Reader) Descriptor {
	descriptor := Descriptor{Validator: membership.ReadValidator(reader)}
	if reader.ReadInto(descriptor.Signature[:]); descriptor.PeerID != 0 {
		reader.Fail()
	}
	return descriptor
}

// DecodeDescriptor is the inverse of Descriptor.AppendTo.
func DecodeDescriptor(encoded []byte) (Descriptor, error) {
	reader := wire.NewReader(encoded)
	descriptor := readDescriptor(&reader)
	return descriptor, reader.Finish()
}

// Validate checks the fields and the signature of d.
func (d *Descriptor) Validate(network payment.NetworkID) error {
	if len(d.Name) > MaxNameBytes || !utf8.ValidString(d.Name) || strings.ContainsFunc(d.Name, unicode.IsControl) {
		return fmt.Errorf("name is %.80q, expected at most %d bytes of UTF-8 without control characters", d.Name, MaxNameBytes)
	}
	if !edverify.Verify(&edverify.Item{PublicKey: d.PublicKey, Message: d.ComputeDigest(network), Signature: d.Signature}) {
		return fmt.Errorf("descriptor is not signed by its public_key %x for network %s", d.PublicKey, network)
	}
	return cmp.Or(CheckAddress(d.Address), checkOperatorKey(d.OperatorKey))
}

// addCandidate gives descriptor the next unused peer ID. It accepts another peer's transport key, because a descriptor
// does not prove the possession of that, and a refusal would let one seat block a newcomer. A handshake binds both peer IDs.
func (s *State) addCandidate(number uint64, descriptor *Descriptor, seatID membership.SeatID) error {
	if err := descriptor.Validate(s.Current.NetworkID); err != nil {
		return err
	}
	peers, isUsed := s.ListPeers(), make([]bool, membership.PeerIDCount)
	for index := range peers {
		peer := &peers[index]
		if isUsed[peer.PeerID] = true; peer.PublicKey == descriptor.PublicKey {
			return fmt.Errorf("public_key %x already belongs to seat %d", peer.PublicKey, peer.SeatID)
		}
	}
	if len(peers) >= membership.PeerIDCount {
		return fmt.Errorf("all %d peer IDs are in use", membership.PeerIDCount)
	}
	candidate := Candidate{Validator: descriptor.Validator, AdmittedAt: number}
	for candidate.SeatID, candidate.PeerID = seatID, s.NextPeerID; isUsed[candidate.PeerID]; {
		candidate.PeerID = (candidate.PeerID + 1) % membership.PeerIDCount
	}
	s.Candidates, s.NextPeerID = append(s.Candidates, candidate), (candidate.PeerID+1)%membership.PeerIDCount
	return nil
}

// findCandidateIndex returns -1 if there is no candidate for seatID. There is at most one.
func (s *State) findCandidateIndex(seatID membership.SeatID) int {
	return slices.IndexFunc(s.Candidates, func(candidate Candidate) bool { return candidate.SeatID == seatID })
}

func (s *State) dropUnscheduledCandidate(seatID membership.SeatID) {
	if index := s.findCandidateIndex(seatID); index >= 0 && (s.Pending == nil || s.Pending.FindIndex(s.Candidates[index].PeerID) < 0) {
		s.Candidates = slices.Delete(s.Candidates, index, index+1)
	}
}

func (s *State) replaceKeys(number uint64, operation *Operation) error {
	seat := s.FindSeat(operation.SeatID)
	descriptor, err := DecodeDescriptor(operation.Body)
	switch s.dropUnscheduledCandidate(seat.SeatID); {
	case err != nil:
		return fmt.Errorf("decode descriptor: %w", err)
	case descriptor.SeatID != seat.SeatID:
		return fmt.Errorf("descriptor is not signed for seat %d", seat.SeatID)
	case s.findCandidateIndex(seat.SeatID) >= 0:
		return fmt.Errorf("seat %d already gets new keys in epoch %d", seat.SeatID, s.Pending.FirstEpoch)
	}
	return cmp.Or(checkNotLeaving(seat.SeatID, seat.LeavingSince), s.chargePeerChange(seat, number), s.addCandidate(number, &descriptor, seat.SeatID))
}

func (s *State) markReady(number uint64, operation *Operation) (*State, error) {
	index := s.findCandidateIndex(operation.SeatID)
	if index < 0 || s.Candidates[index].ReadySince != 0 {
		return nil, fmt.Errorf("seat %d has no candidate that is not ready yet", operation.SeatID)
	}
	if err := s.authenticateOperation(operation, s.Candidates[index].PublicKey, s.Candidates[index].AdmittedAt); err != nil {
		return nil, err
	}
	s = s.cloneState()
	s.Candidates[index].ReadySince = number
	return s, nil
}
