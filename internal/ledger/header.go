package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	snapshotDomain = "voltra/snapshot/1"
	headerVersion  = 1
	// headerFixedSize is the encoded size of a header without its schedule.
	headerFixedSize = 1 + 4*32 + 4*8 + 3*4
)

// Schedule assigns the roles that follow a snapshot.
type Schedule struct {
	// Batchers holds the batcher of each lane, for epochs Number+1 and Number+2.
	Batchers [2][]protocol.ValidatorIndex
	// Leaders holds the leaders of the first views of checkpoint Number+1. It can be empty.
	Leaders []protocol.ValidatorIndex
	// Banned holds the validators that are proven to have forked a lane or signed an invalid batch.
	Banned []protocol.ValidatorIndex
}

func (s *Schedule) getLists() [4]*[]protocol.ValidatorIndex {
	return [...]*[]protocol.ValidatorIndex{&s.Batchers[0], &s.Batchers[1], &s.Leaders, &s.Banned}
}

// Header is the immutable summary of a snapshot. It commits to every value that affects later
// behavior (R12); NetworkID covers the validator set.
type Header struct {
	NetworkID                          payment.NetworkID
	Number                             uint64
	TimeMillis, PreviousTimeMillis     uint64
	TotalSupply                        uint64
	AccountCount, PreviousAccountCount uint32
	PaymentCount                       uint32 // payments that this checkpoint applied
	Schedule                           Schedule
	AccountsRoot                       protocol.Hash
	// PaymentsRoot is the root of the merkle.Tree over merkle.HashLeaf(ID) in the order of Transition.Applied.
	PaymentsRoot protocol.Hash
	PreviousRoot protocol.Hash // root of snapshot Number-1; zero at the genesis
}

// Encode returns the only encoding of the header. docs/formats/snapshot.md describes it.
func (h *Header) Encode() []byte {
	encoded := append(make([]byte, 0, 2*headerFixedSize), headerVersion)
	for _, hash := range [...]protocol.Hash{h.NetworkID, h.AccountsRoot, h.PaymentsRoot, h.PreviousRoot} {
		encoded = append(encoded, hash[:]...)
	}
	for _, value := range [...]uint64{h.Number, h.TimeMillis, h.PreviousTimeMillis, h.TotalSupply} {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	for _, value := range [...]uint32{h.AccountCount, h.PreviousAccountCount, h.PaymentCount} {
		encoded = binary.BigEndian.AppendUint32(encoded, value)
	}
	for _, list := range h.Schedule.getLists() {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(*list)))
		for _, validator := range *list {
			encoded = binary.BigEndian.AppendUint16(encoded, validator)
		}
	}
	return encoded
}

// DecodeHeader is the inverse of Header.Encode.
func DecodeHeader(encoded []byte) (*Header, error) {
	reader := wire.NewReader(encoded)
	if reader.ReadUint8() != headerVersion {
		reader.Fail()
	}
	h := &Header{}
	for _, hash := range [...][]byte{h.NetworkID[:], h.AccountsRoot[:], h.PaymentsRoot[:], h.PreviousRoot[:]} {
		reader.ReadInto(hash)
	}
	for _, value := range [...]*uint64{&h.Number, &h.TimeMillis, &h.PreviousTimeMillis, &h.TotalSupply} {
		*value = readBigEndian(&reader, 8)
	}
	for _, value := range [...]*uint32{&h.AccountCount, &h.PreviousAccountCount, &h.PaymentCount} {
		*value = uint32(readBigEndian(&reader, 4))
	}
	for _, list := range h.Schedule.getLists() {
		for element := range slices.Chunk(reader.ReadFixed(2*int(readBigEndian(&reader, 2))), 2) {
			*list = append(*list, binary.BigEndian.Uint16(element))
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return h, nil
}

func readBigEndian(reader *wire.Reader, size int) uint64 {
	var storage [8]byte
	reader.ReadInto(storage[len(storage)-size:])
	return binary.BigEndian.Uint64(storage[:])
}

// ComputeRoot returns the snapshot root: SHA-256(domain || Encode()).
func (h *Header) ComputeRoot() protocol.Hash {
	return sha256.Sum256(append([]byte(snapshotDomain), h.Encode()...))
}

// computeGenesisSchedule draws distinct batchers with a partial Fisher-Yates shuffle. It uses the raw
// ChaCha8 stream, which has a specification, and none of the helpers of package rand, which can change.
func computeGenesisSchedule(g *genesis.Genesis) Schedule {
	order := make([]protocol.ValidatorIndex, min(len(g.Validators), math.MaxUint16))
	for index := range order {
		order[index] = protocol.ValidatorIndex(index)
	}
	stream := rand.NewChaCha8(g.NetworkID)
	for index := range g.LaneCount {
		other := index + int(stream.Uint64()%uint64(len(order)-index))
		order[index], order[other] = order[other], order[index]
	}
	batchers := order[:g.LaneCount]
	return Schedule{Batchers: [2][]protocol.ValidatorIndex{slices.Clone(batchers), slices.Clone(batchers)}}
}
