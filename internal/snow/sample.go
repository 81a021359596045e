package snow

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// PeriodEpochs is the number of epochs for which a validator keeps one sample.
const PeriodEpochs = 8

const sampleDomain = "voltra/sample/1"

// GetPeriod returns the number of the sample that validator uses in epoch. Periods are staggered by index.
func GetPeriod(validator protocol.ValidatorIndex, epoch uint64) uint64 {
	return (epoch + uint64(validator%PeriodEpochs)) / PeriodEpochs
}

// ComputeSampleInput returns the VRF input whose output seeds the sample of period.
func ComputeSampleInput(network payment.NetworkID, period uint64) protocol.Hash {
	return protocol.ComputeDigest(sampleDomain, network, binary.BigEndian.AppendUint64(nil, period))
}

// Sample is an immutable set of distinct validators, uniform over all of them (R1).
type Sample struct {
	Members   []protocol.ValidatorIndex
	positions []uint16 // by validator: its position in the shuffle, if below len(Members)
}

// DrawSample returns the first sampleSize validators of a Fisher-Yates shuffle seeded by a VRF output.
// It reduces the ChaCha8 stream itself, so that the result does not depend on the Go release.
func DrawSample(seed protocol.Hash, validatorCount, sampleSize int) *Sample {
	stream := rand.NewChaCha8(seed)
	order := make([]protocol.ValidatorIndex, validatorCount)
	for index := range order {
		order[index] = protocol.ValidatorIndex(index)
	}
	for position := range sampleSize {
		bound := uint64(validatorCount - position)
		value := stream.Uint64()
		for value < -bound%bound {
			value = stream.Uint64()
		}
		other := position + int(value%bound)
		order[position], order[other] = order[other], order[position]
	}
	sample := &Sample{Members: slices.Clone(order[:sampleSize]), positions: make([]uint16, validatorCount)}
	for position, validator := range order {
		sample.positions[validator] = uint16(position)
	}
	return sample
}

// FindPosition returns the index of validator in Members.
func (s *Sample) FindPosition(validator protocol.ValidatorIndex) (int, bool) {
	position := int(s.positions[validator])
	return position, position < len(s.Members)
}
