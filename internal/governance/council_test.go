package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
)

// The members of the first council of 10 seats.
const firstMember, secondMember, thirdMember = 10, 11, 12

const noticeEpochs = 20

func newAppointment() *governance.Appointment {
	appointment := &governance.Appointment{Mandate: governance.Mandate{Threshold: 2, NoticeEpochs: noticeEpochs, MaxSeatCount: 2}}
	for _, member := range []membership.PeerID{firstMember, secondMember, thirdMember} {
		appointment.Keys = append(appointment.Keys, keyring.DerivePublicKey(getSeed(member)))
	}
	return appointment
}

func newCouncilChain(t *testing.T) *chain {
	c := newChain(t, 10)
	c.applyOperations(operators.SignMotion(c.State, newAppointment().Encode())...)
	require.Len(t, c.Council.Members, 3)
	return c
}

func (c *chain) proposeExpulsion(proposer membership.SeatID, ids ...membership.SeatID) (motionID []byte) {
	c.applyValid(c.signAs(proposer, governance.KindPropose, governance.EncodeExpulsion(ids)))
	return c.Motions[len(c.Motions)-1].ID[:]
}

func (c *chain) passExpulsion(ids ...membership.SeatID) (motionID []byte) {
	motionID = c.proposeExpulsion(firstMember, ids...)
	c.applyValid(c.signAs(secondMember, governance.KindApprove, motionID))
	return motionID
}

func (c *chain) applyEmptyCheckpoints(count int) {
	for range count {
		c.applyOperations()
	}
}

func TestCouncilMotionNeedsTheThresholdAndTheNotice(t *testing.T) {
	c := newCouncilChain(t)
	c.applyValid(c.signAs(firstMember, governance.KindPropose, governance.EncodeAdmission([]governance.Descriptor{c.newDescriptor(0)})))
	id := c.Motions[0].ID[:]
	c.expectRejection(c.signAs(firstMember, governance.KindApprove, id), "has already approved")
	for seat := range c.Current.Parameters.Quorum - 1 {
		c.applyValid(c.signAs(membership.SeatID(seat), governance.KindApprove, id))
	}
	c.applyEmptyCheckpoints(2 * noticeEpochs)
	c.applyValid(c.signAs(secondMember, governance.KindApprove, id))
	c.applyValid(c.signAs(thirdMember, governance.KindApprove, id))
	c.proposeExpulsion(firstMember, 1)
	c.applyEmptyCheckpoints(noticeEpochs - 3)
	require.Empty(t, c.Candidates)
	c.applyOperations()
	require.Len(t, c.Candidates, 1)
	require.Len(t, c.Motions, 1)
}

func TestQuorumWaivesTheNotice(t *testing.T) {
	c := newCouncilChain(t)
	id := c.passExpulsion(9)
	for seat := range c.Current.Parameters.Quorum {
		c.applyValid(c.signAs(membership.SeatID(seat), governance.KindApprove, id))
	}
	require.NotZero(t, c.FindSeat(9).LeavingSince)
}

func TestVetoNeedsMoreThanTheFaultySeats(t *testing.T) {
	for vetoCount, isVetoed := range map[membership.SeatID]bool{2: false, 3: true} {
		c := newCouncilChain(t)
		id := c.passExpulsion(9)
		c.applyValid(c.signAs(0, governance.KindVeto, id))
		c.expectRejection(c.signAs(0, governance.KindVeto, id), "has already vetoed")
		for seat := range vetoCount - 1 {
			c.applyValid(c.signAs(seat+1, governance.KindVeto, id))
		}
		require.Equal(t, isVetoed, len(c.Motions) == 0)
		c.applyEmptyCheckpoints(2 * noticeEpochs)
		require.Equal(t, isVetoed, c.FindSeat(9) != nil)
	}
}

func TestCouncilHasNoOtherAuthority(t *testing.T) {
	c := newCouncilChain(t)
	seatMotion, councilMotion := c.proposeExpulsion(0, 9), c.proposeExpulsion(thirdMember, 8)
	c.expectRejection(c.signAs(firstMember, governance.KindApprove, seatMotion), "which a seat has proposed")
	c.expectRejection(c.signAs(1, governance.KindVeto, seatMotion), "has no veto")
	c.expectRejection(c.signAs(firstMember, governance.KindVeto, councilMotion), "council member 10 can only propose and approve")
	c.expectRejection(c.signAs(firstMember, governance.KindLeave, nil), "council member 10 can only propose and approve")
	c.expectRejection(c.signAs(firstMember, governance.KindPropose, newAppointment().Encode()), "only a seat can propose a council")
	c.expectRejection(c.signWithKey(thirdMember, firstMember, governance.KindApprove, councilMotion), "is not signed by")

	c.passExpulsion(6, 7)
	c.expectRejection(c.signAs(firstMember, governance.KindApprove, councilMotion), "has used 2 of its limit of 2")
	c.number += governance.LifetimeEpochs - 2
	c.expectRejection(c.signAs(firstMember, governance.KindPropose, governance.EncodeExpulsion([]membership.SeatID{5})), "has used 2 of its limit of 2")
	c.number++
	c.passExpulsion(5)
}

func TestNewCouncilEndsTheAuthorityOfThePreviousOne(t *testing.T) {
	for _, appointment := range []*governance.Appointment{{}, newAppointment()} {
		c := newCouncilChain(t)
		unused := c.signAs(thirdMember, governance.KindPropose, governance.EncodeExpulsion([]membership.SeatID{8}))
		c.passExpulsion(9)
		c.applyOperations(operators.SignMotion(c.State, appointment.Encode())...)
		c.expectRejection(unused, "has no seat 12")
		c.applyEmptyCheckpoints(2 * noticeEpochs)
		require.Len(t, c.Seats, 10)
		require.Len(t, c.Council.Members, len(appointment.Keys))
	}
}

func TestInvalidAppointmentIsRejected(t *testing.T) {
	c := newChain(t, 5)
	for expectedError, editAppointment := range map[string]func(*governance.Appointment){
		"threshold is 0":     func(a *governance.Appointment) { a.Threshold = 0 },
		"threshold is 4":     func(a *governance.Appointment) { a.Threshold = 4 },
		"notice is 7 epochs": func(a *governance.Appointment) { a.NoticeEpochs = 7 },
		"seat limit is 0":    func(a *governance.Appointment) { a.MaxSeatCount = 0 },
		"have the same key":  func(a *governance.Appointment) { a.Keys[2] = a.Keys[0] },
		"not an Ed25519":     func(a *governance.Appointment) { a.Keys[2] = [32]byte{} },
		"has 65 members":     func(a *governance.Appointment) { a.Keys = make([][32]byte, 65) },
	} {
		appointment := newAppointment()
		editAppointment(appointment)
		c.expectRejection(c.signAs(0, governance.KindPropose, appointment.Encode()), expectedError)
	}
}

func TestEncodedStateCannotPairAMotionIDWithOtherContent(t *testing.T) {
	c := newChain(t, 7)
	id := c.proposeExpulsion(0, 6)
	c.Motions[0].Content = governance.EncodeExpulsion([]membership.SeatID{5})
	decoded, err := governance.DecodeState(c.Current.NetworkID, c.Encode())
	require.NoError(t, err)
	_, err = decoded.FindMotion(id)
	require.ErrorContains(t, err, "no open motion")
}

func TestListedCandidateCannotVoidAnExpulsion(t *testing.T) {
	const candidate = thirdMember + 1
	for readyDelay := range noticeEpochs + 1 {
		c := newCouncilChain(t)
		c.applyOperations(c.signAdmission(1)...)
		c.passExpulsion(candidate, 9)
		c.applyEmptyCheckpoints(readyDelay)
		c.declareCandidatesReady()
		c.applyEmptyCheckpoints(3 * noticeEpochs)
		require.Nil(t, c.FindSeat(candidate), "ready after %d checkpoints", readyDelay)
		require.Nil(t, c.FindSeat(9), "ready after %d checkpoints", readyDelay)
		require.Empty(t, c.Candidates)
	}
}

func TestListedNewcomerCannotVoidAnAdmission(t *testing.T) {
	for _, approvers := range [][]membership.SeatID{{secondMember}, {0, 1, 2, 3, 4, 5, 6}} {
		c := newCouncilChain(t)
		faulty, honest := c.newDescriptor(0), c.newDescriptor(1)
		admission := governance.EncodeAdmission([]governance.Descriptor{faulty, honest})
		c.applyValid(c.signAs(firstMember, governance.KindPropose, admission))
		id := c.Motions[0].ID[:]
		c.applyValid(c.signAs(9, governance.KindReplaceKeys, new(governancetest.NewReplacement(c.Current.NetworkID, getSeed(c.NextPeerID), "host:2", 9)).AppendTo(nil)))
		c.expectRejection(c.signAs(8, governance.KindPropose, admission), "descriptor 0: public_key")
		for _, approver := range approvers {
			c.applyValid(c.signAs(approver, governance.KindApprove, id))
		}
		c.applyEmptyCheckpoints(noticeEpochs)
		require.Empty(t, c.Motions)
		require.Len(t, c.Candidates, 2)
		require.Equal(t, honest.PublicKey, c.Candidates[1].PublicKey)
	}
}
