package batchcert

import (
	"encoding/binary"
	"math/bits"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const committeeDomain = "voltra/committee/1"

// DrawCommittee returns rule.Size distinct validators, uniform over all of them (R23).
func DrawCommittee(network payment.NetworkID, rule params.CommitteeRule, seed protocol.Hash, laneIndex uint8) []protocol.ValidatorIndex {
	committee, isDrawn := make([]protocol.ValidatorIndex, 0, rule.Size), make([]bool, rule.ValidatorCount)
	mask := uint16(1<<bits.Len(uint(rule.ValidatorCount-1)) - 1)
	for counter := uint32(0); len(committee) < rule.Size; counter++ {
		block := protocol.ComputeDigest(committeeDomain, network, seed[:], binary.BigEndian.AppendUint32([]byte{laneIndex}, counter))
		for offset := 0; offset < len(block) && len(committee) < rule.Size; offset += 2 {
			if validator := binary.BigEndian.Uint16(block[offset:]) & mask; int(validator) < rule.ValidatorCount && !isDrawn[validator] {
				committee, isDrawn[validator] = append(committee, validator), true
			}
		}
	}
	return committee
}
