package operator

import (
	"fmt"
	"strings"
	"time"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

// DescribeValidity says for how long an operation can apply.
func DescribeValidity(operation *governance.Operation) string {
	return "up to " + describeEnd(operation.LastEpoch, operation.ExpiresAtMillis, operation.ExpiresAtMillis != 0)
}

func describeEnd(number, timeMillis uint64, hasTime bool) string {
	if !hasTime {
		return fmt.Sprintf("checkpoint %d", number)
	}
	return fmt.Sprintf("checkpoint %d or %s, whichever is later", number, time.UnixMilli(int64(timeMillis)).UTC().Format(time.RFC3339))
}

// DescribeOperation says what a valid operation does, so that its author can check what is signed.
func (s *Snapshot) DescribeOperation(operation *governance.Operation) string {
	author := s.describeSeat(operation.SeatID)
	motionText := "a closed motion"
	if motion, err := s.FindMotion(operation.Body); err == nil {
		motionText = "the motion to " + s.describeAction(motion.Content)
	}
	switch operation.Kind {
	case governance.KindPropose:
		return fmt.Sprintf("%s proposes to %s", author, s.describeAction(operation.Body))
	case governance.KindApprove:
		return fmt.Sprintf("%s approves %s", author, motionText)
	case governance.KindVeto:
		return fmt.Sprintf("%s vetoes %s", author, motionText)
	case governance.KindLeave:
		return author + " leaves"
	case governance.KindSetAddress:
		return fmt.Sprintf("%s moves to %s", author, operation.Body)
	case governance.KindSetOperatorKey:
		return fmt.Sprintf("%s sets its operator key to %s", author, payment.Address(operation.Body))
	case governance.KindReplaceKeys:
		descriptor, _ := governance.DecodeDescriptor(operation.Body)
		return fmt.Sprintf("%s replaces its validator by %s", author, describeValidator(&descriptor.Validator))
	default:
		return fmt.Sprintf("%s makes an operation of kind %d", author, operation.Kind)
	}
}

func (s *Snapshot) describeSeat(id membership.SeatID) string {
	if s.Council.FindMember(id) != nil {
		return fmt.Sprintf("council member %d", id)
	}
	for _, peer := range s.ListPeers() {
		if peer.SeatID == id && peer.Name != "" {
			return fmt.Sprintf("seat %d (%q)", id, peer.Name)
		}
	}
	return fmt.Sprintf("seat %d", id)
}

func describeValidator(validator *membership.Validator) string {
	return fmt.Sprintf("%q at %s with the voting key %x and the operator key %s", validator.Name, validator.Address, validator.PublicKey, payment.Address(validator.OperatorKey))
}

func (s *Snapshot) describeAction(content []byte) string {
	action, err := governance.DecodeAction(content)
	if err != nil {
		return err.Error()
	}
	var entries []string
	for index := range action.Admitted {
		entries = append(entries, describeValidator(&action.Admitted[index].Validator))
	}
	for _, id := range action.Expelled {
		entries = append(entries, s.describeSeat(id))
	}
	for _, key := range action.Appointment.Keys {
		entries = append(entries, payment.Address(key).String())
	}
	switch list := strings.Join(entries, "; "); {
	case action.Kind == governance.ActionAdmit:
		return "admit " + list
	case action.Kind == governance.ActionExpel:
		return "expel " + list
	case list == "":
		return "dissolve the council"
	default:
		return fmt.Sprintf("appoint a council with %s: %s", describeMandate(action.Appointment.Mandate), list)
	}
}

func describeMandate(mandate governance.Mandate) string {
	return fmt.Sprintf("the threshold %d, a notice of %d checkpoints (%v) and a limit of %d seats in 30 days",
		mandate.Threshold, mandate.NoticeEpochs, time.Duration(mandate.NoticeEpochs)*governance.EpochDuration, mandate.MaxSeatCount)
}
