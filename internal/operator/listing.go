package operator

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

// Listing is a Snapshot for people and scripts.
type Listing struct {
	Checkpoint    uint64 `json:"checkpoint"`
	Configuration uint64 `json:"configuration"`
	WireVersion   int    `json:"wire_version"`
	// NextFirstEpoch is the first epoch of the scheduled configuration, or 0.
	NextFirstEpoch uint64 `json:"next_first_epoch"`
	Quorum         int    `json:"quorum"`
	// VetoThreshold is the number of seats that stop a motion of the council.
	VetoThreshold int               `json:"veto_threshold"`
	Seats         []ListedValidator `json:"seats"`
	Candidates    []ListedValidator `json:"candidates"`
	Council       *ListedCouncil    `json:"council"`
	Motions       []ListedMotion    `json:"motions"`
}

// ListedValidator is a seat or a candidate.
type ListedValidator struct {
	SeatID      membership.SeatID `json:"seat_id"`
	Name        string            `json:"name"`
	Address     string            `json:"address"`
	PublicKey   payment.Hash      `json:"public_key"`
	OperatorKey payment.Address   `json:"operator_key"`
	// State is seated or leaving for a seat, and admitted, ready, scheduled or leaving for a candidate.
	State string `json:"state"`
	// WireVersion is the highest that a seat has declared.
	WireVersion int `json:"wire_version,omitempty"`
}

// ListedCouncil is a council that has members.
type ListedCouncil struct {
	Threshold    int                                   `json:"threshold"`
	NoticeEpochs uint64                                `json:"notice_epochs"`
	SeatLimit    int                                   `json:"seat_limit"`
	Members      map[membership.SeatID]payment.Address `json:"members"`
}

// ListedMotion is an open motion.
type ListedMotion struct {
	ID         payment.Hash        `json:"id"`
	Action     string              `json:"action"`
	ProposerID membership.SeatID   `json:"proposer_id"`
	Approvals  []membership.SeatID `json:"approvals"`
	Vetoes     []membership.SeatID `json:"vetoes"`
	// EffectiveAt is the first checkpoint that can end the notice of a motion that the council has passed, or 0.
	EffectiveAt uint64 `json:"effective_at"`
	Tally       string `json:"tally"`
}

// BuildListing returns the content of s.
func (s *Snapshot) BuildListing() *Listing {
	listing := &Listing{
		Checkpoint: s.Source.Checkpoint, Configuration: s.Current.Number, WireVersion: s.Current.ProtocolVersion,
		Quorum: s.Current.Parameters.Quorum, VetoThreshold: s.Current.Parameters.FaultyCount + 1, Candidates: []ListedValidator{}, Motions: []ListedMotion{},
	}
	if s.Pending != nil {
		listing.NextFirstEpoch = s.Pending.FirstEpoch
	}
	for _, seat := range s.Seats {
		listed := s.listValidator(&seat.Validator, "seated", seat.LeavingSince)
		listed.WireVersion = s.GetMaxVersion(&seat)
		listing.Seats = append(listing.Seats, listed)
	}
	for _, candidate := range s.Candidates {
		state := "admitted"
		if s.Pending != nil && s.Pending.FindIndex(candidate.PeerID) >= 0 {
			state = "scheduled"
		} else if candidate.ReadySince != 0 {
			state = "ready"
		}
		listing.Candidates = append(listing.Candidates, s.listValidator(&candidate.Validator, state, candidate.LeavingSince))
	}
	if council := &s.Council; len(council.Members) > 0 {
		listing.Council = &ListedCouncil{council.Threshold, council.NoticeEpochs, council.MaxSeatCount, map[membership.SeatID]payment.Address{}}
		for _, member := range council.Members {
			listing.Council.Members[member.ID] = member.Key
		}
	}
	for _, motion := range s.Motions {
		listing.Motions = append(listing.Motions, ListedMotion{
			ID: motion.ID, Action: s.describeAction(motion.Content), ProposerID: motion.Approvals[0], Approvals: motion.Approvals,
			Vetoes: append([]membership.SeatID{}, motion.Vetoes...), EffectiveAt: motion.EffectiveAt, Tally: s.DescribeTally(&motion),
		})
	}
	return listing
}

func (s *Snapshot) listValidator(validator *membership.Validator, state string, leavingSince uint64) ListedValidator {
	listed := ListedValidator{SeatID: validator.SeatID, Name: validator.Name, Address: validator.Address, PublicKey: validator.PublicKey, OperatorKey: validator.OperatorKey, State: state}
	if listed.Address == "" && int(validator.PeerID) < len(s.network.Validators) {
		listed.Address = s.network.Validators[validator.PeerID].Address
	}
	if leavingSince != 0 {
		listed.State = "leaving"
	}
	return listed
}

// DescribeTally says how far an open motion is from its effect.
func (s *Snapshot) DescribeTally(motion *governance.Motion) string {
	text := fmt.Sprintf("%d of the required %d seats approve", s.CountSeats(motion.Approvals), s.Current.Parameters.Quorum)
	if !s.Council.HasProposed(*motion) {
		return text
	}
	councilText := fmt.Sprintf("%d of the required %d council members approve", s.Council.CountMembers(motion.Approvals), s.Council.Threshold)
	if motion.EffectiveAt != 0 {
		councilText = "the council has passed it, and it takes effect at " + s.describeNoticeEnd(motion)
	}
	return fmt.Sprintf("%s; %d of the required %d seats veto; %s", councilText, s.CountSeats(motion.Vetoes), s.Current.Parameters.FaultyCount+1, text)
}

func (s *Snapshot) describeNoticeEnd(motion *governance.Motion) string {
	endMillis, isKnown := s.GetEndMillis(s.GetNoticeStart(motion), s.Council.NoticeEpochs)
	if s.HasTimedDurations() && !isKnown {
		return fmt.Sprintf("checkpoint %d or in %v, whichever is later", motion.EffectiveAt, time.Duration(s.Council.NoticeEpochs)*governance.EpochDuration)
	}
	return describeEnd(motion.EffectiveAt, endMillis, isKnown)
}

// FormatListing returns the text form of BuildListing.
func (s *Snapshot) FormatListing() string {
	listing, text := s.BuildListing(), &strings.Builder{}
	fmt.Fprintf(text, "Checkpoint %d, configuration %d, wire version %d: %d seats with a quorum of %d\n", listing.Checkpoint, listing.Configuration, listing.WireVersion, len(listing.Seats), listing.Quorum)
	if s.Pending != nil {
		fmt.Fprintf(text, "Configuration %d begins in epoch %d with %d seats\n", s.Pending.Number, s.Pending.FirstEpoch, len(s.Pending.Validators))
	}
	rows := "\nSEAT\tSTATE\tWIRE\tNAME\tADDRESS\tVOTING KEY\tOPERATOR KEY\n"
	for _, validator := range append(listing.Seats, listing.Candidates...) {
		version, operatorKey := "-", validator.OperatorKey.String()
		if validator.WireVersion != 0 {
			version = fmt.Sprint(validator.WireVersion)
		}
		if validator.OperatorKey == payment.Address(validator.PublicKey) {
			operatorKey = "the voting key"
		}
		rows += fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%x...\t%s\n", validator.SeatID, validator.State, version, cmp.Or(validator.Name, "-"), validator.Address, validator.PublicKey[:8], operatorKey)
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	_, _ = table.Write([]byte(rows)) // A strings.Builder never fails.
	_ = table.Flush()
	if listing.Council != nil {
		fmt.Fprintf(text, "\nCouncil with %s\n", describeMandate(s.Council.Mandate))
		for _, member := range s.Council.Members {
			fmt.Fprintf(text, "  member %d  %s\n", member.ID, payment.Address(member.Key))
		}
	}
	for _, motion := range listing.Motions {
		fmt.Fprintf(text, "\nMotion %x\n  %s proposes to %s\n  %s\n", motion.ID[:], s.describeSeat(motion.ProposerID), motion.Action, motion.Tally)
	}
	return text.String()
}
