package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// encodeLargeAdmission returns a valid motion whose operation has between MaxOperationBytes-32 and MaxOperationBytes bytes.
func encodeLargeAdmission(network payment.NetworkID) []byte {
	const operationOverheadBytes = 80
	for nameLength := 0; ; nameLength++ {
		var descriptors []governance.Descriptor
		for len(governance.EncodeAdmission(descriptors)) <= governance.MaxOperationBytes-operationOverheadBytes {
			seed := [32]byte{2, byte(len(descriptors))}
			descriptor := governancetest.NewDescriptor(network, seed, "127.0.0.1:1")
			if len(descriptors) < 4 {
				descriptor.Name = strings.Repeat("a", nameLength)
				descriptor.Signature = governancetest.NewSigner(seed)(descriptor.ComputeDigest(network))
			}
			descriptors = append(descriptors, descriptor)
		}
		if content := governance.EncodeAdmission(descriptors[:len(descriptors)-1]); len(content) >= governance.MaxOperationBytes-operationOverheadBytes-16 {
			return content
		}
	}
}

// Seats 8 and 9 of 10 (f is 2) send one valid operation to each validator, and replace that of the leader when they receive its proposal.
func TestFaultySeatsCannotExcludeTheOperationsOfOtherSeats(t *testing.T) {
	const checkpointCount = 6
	for _, sendsLargeOperations := range []bool{false, true} {
		t.Run(fmt.Sprintf("sendsLargeOperations=%v", sendsLargeOperations), func(t *testing.T) {
			n := newSupervisedNetwork(t, 10)
			n.runUntilCheckpoint(2)
			faultyPeers, state := []membership.PeerID{8, 9}, n.hosts[8].config.Ledger
			require.Len(t, faultyPeers, state.GetGovernance().Current.Parameters.FaultyCount)
			content, lastEpoch := encodeLargeAdmission(n.genesis.NetworkID), uint64(1000)
			sendLargeOperations := func(to membership.PeerID) {
				for _, from := range faultyPeers {
					lastEpoch++
					seat := &state.GetGovernance().Seats[from]
					operation := governance.Operation{Kind: governance.KindPropose, SeatID: seat.SeatID, Counter: seat.Counter, LastEpoch: lastEpoch, Body: content}
					encoded := operation.SignAndEncode(n.genesis.NetworkID, governancetest.NewSigner(getTestSeed(from)))
					payload := checkpoint.AppendOperations(wire.NewMessage(wire.KindOperations), [][]byte{encoded})
					require.True(t, wire.IsWithinLimit(payload))
					if sendsLargeOperations {
						n.queue = append(n.queue, delivery{from: from, to: to, payload: payload})
					}
				}
			}
			for to := range membership.PeerID(8) {
				sendLargeOperations(to)
			}
			var replaceTime time.Time
			n.isLost = func(next delivery) bool {
				if !slices.Contains(faultyPeers, next.to) {
					return false
				}
				if getInnerKind(next.payload) == wire.KindShard && n.now != replaceTime { // the first shard of a proposal
					replaceTime = n.now
					sendLargeOperations(checkpoint.NewLeaderOrder(state.GetGovernance().Current, state.GetHeader()).GetLeader(0))
				}
				return wire.Kind(next.payload[0]) == wire.KindOperations // A faulty leader proposes no operation of another seat.
			}
			n.runUntilCheckpoint(3)

			// Each of the 8 other seats proposes the expulsion of both, at its own validator.
			for index := range 8 {
				governed := n.hosts[index].config.Ledger.GetGovernance()
				n.hosts[index].AddOperation(testOperators.SignOperation(governed, index, governance.KindPropose, governance.EncodeExpulsion([]membership.SeatID{8, 9})))
			}
			countApplied := func() (appliedCount int) {
				for _, seat := range n.hosts[0].config.Ledger.GetGovernance().Seats[:8] {
					appliedCount += int(seat.Counter)
				}
				return appliedCount
			}
			number := uint64(3)
			for ; number < 3+checkpointCount && countApplied() < 8; number++ {
				n.runUntilCheckpoint(number + 1)
			}
			require.Equal(t, 8, countApplied(), "applied operations of the 8 honest seats after %d checkpoints", number-3)
		})
	}
}

// A fifth of 2,000 seats fill each proposal. Each also has an entry that is not verified for the next checkpoint.
func TestManyFaultySeatsDelayAnOperationByFewProposals(t *testing.T) {
	const faultyCount, honestSeat = 400, 1000
	for _, test := range []struct{ faultyBytes, honestBytes, maxProposalCount int }{
		{100, 110, faultyCount/governance.MaxProposalOperations + 1}, {governance.MaxOperationBytes, 110, 1}, {100, 2000, 4 * faultyCount / governance.MaxProposalOperations},
	} {
		pool := operationPool{usedBytes: map[membership.SeatID]int{}, next: nextCheckpoint{number: 2}}
		addEntry := func(seat membership.SeatID, byteCount int, validFor uint64) {
			encoded := binary.BigEndian.AppendUint32(make([]byte, byteCount-4), uint32(seat))
			pool.entries = append(pool.entries, &pooledOperation{Operation: &governance.Operation{SeatID: seat}, encoded: encoded, validFor: validFor})
		}
		for seat := range membership.SeatID(faultyCount) {
			addEntry(seat, 100, 1)
			addEntry(seat, test.faultyBytes, 2)
		}
		addEntry(honestSeat, test.honestBytes, 2)
		for proposalCount := 1; pool.usedBytes[honestSeat] == 0; proposalCount++ {
			require.LessOrEqual(t, proposalCount, test.maxProposalCount, "%+v", test)
			for _, encoded := range pool.selectForProposal() {
				pool.usedBytes[membership.SeatID(binary.BigEndian.Uint32(encoded[len(encoded)-4:]))] += computeProposalCost(encoded)
			}
		}
	}
}

func TestOnlyAValidOperationCostsItsAuthorAndOnlyOnce(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	next := n.hosts[0].getNextCheckpoint()
	valid := testOperators.SignOperation(next.state, 1, governance.KindLeave, nil)
	forged := testOperators.SignOperation(next.state, 2, governance.KindLeave, nil)
	forged[len(forged)-1] ^= 1
	usedBytes := map[membership.SeatID]int{}
	proposedOperations{next, [][]byte{valid, valid, forged}}.chargeAuthors(usedBytes)
	require.Equal(t, map[membership.SeatID]int{1: proposalSlotBytes}, usedBytes)

	n.hosts[0].AddOperation(valid)
	n.runUntil("the charge at another validator", func() bool { return n.hosts[3].operations.usedBytes[1] == proposalSlotBytes })
}
