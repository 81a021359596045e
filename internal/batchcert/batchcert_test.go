package batchcert

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

func TestCommitteesAreUniformAndDistinct(t *testing.T) {
	// 700 is far from a power of two, so a biased reduction would favor the low indexes.
	const drawCount = 2000
	rule := params.ComputeCommitteeRule(700)
	seatCounts := make([]int, rule.ValidatorCount)
	for draw := range drawCount {
		members := map[protocol.ValidatorIndex]bool{}
		for _, member := range DrawCommittee(payment.NetworkID{}, rule, protocol.Hash{byte(draw / 8)}, uint8(draw%8)) {
			members[member] = true
			seatCounts[member]++
		}
		require.Len(t, members, rule.Size)
	}
	for validator, seatCount := range seatCounts {
		require.InDelta(t, drawCount*rule.Size/rule.ValidatorCount, seatCount, 90, "validator %d", validator) // 4.5 standard deviations
	}
}

func FuzzDecode(f *testing.F) {
	f.Add((&Certificate{
		Lane: 3, LeafCount: 300, LeafIndex: 200, Path: make([]protocol.Hash, 2), Header: []byte{1}, View: 1, Votes: []Vote{{Validator: 500}},
		Groups: []Group{{Signatures: []Signature{{Position: 1}}}, {Excluded: []uint16{4, 130}, Signatures: []Signature{{Position: 191}}}},
	}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if certificate, err := Decode(encoded, params.MaxCommitteeSize); err == nil {
			require.Equal(t, encoded, certificate.Encode())
		}
	})
}

func TestGroupsAreRejectedUnlessCanonical(t *testing.T) {
	const committeeSize = 10
	valid := Group{Excluded: []uint16{1, 2}, Signatures: []Signature{{Position: committeeSize - 1}}}
	_, err := Decode((&Certificate{Groups: []Group{valid}}).Encode(), committeeSize)
	require.NoError(t, err)
	for name, added := range map[string]Group{
		"repeated position":    {Signatures: valid.Signatures},
		"position too high":    {Signatures: []Signature{{Position: committeeSize}}},
		"unordered exclusions": {Excluded: []uint16{2, 1}, Signatures: []Signature{{}}},
		"no signature":         {},
	} {
		_, err := Decode((&Certificate{Groups: []Group{valid, added}}).Encode(), committeeSize)
		require.Error(t, err, name)
	}
}

func TestDigestCoversEachField(t *testing.T) {
	digests := map[protocol.Hash]bool{
		(&Subject{}).ComputeDigest(payment.NetworkID{1}, nil):        true,
		(&Subject{}).ComputeDigest(payment.NetworkID{}, []uint16{0}): true,
	}
	for _, subject := range []Subject{{}, {Epoch: 1}, {LeafCount: 1}, {Root: protocol.Hash{1}}} {
		digests[subject.ComputeDigest(payment.NetworkID{}, nil)] = true
	}
	require.Len(t, digests, 6)
}
