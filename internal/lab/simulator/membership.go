package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
)

// membershipInterval is the time between the operators' looks at the ledger.
const membershipInterval = 20 * time.Millisecond

// MembershipStep is one request of the operators, which can take several configurations. Newcomers are the next unused validators.
type MembershipStep struct {
	// ReplaceCount and then LeaveCount of the longest-serving validators get new keys, and leave.
	JoinCount, ReplaceCount, LeaveCount int
}

// MembershipSteps is the value of a flag.
type MembershipSteps []MembershipStep

// String implements pflag.Value.
func (m *MembershipSteps) String() string { return strings.Trim(fmt.Sprint(*m), "[]") }

// Type implements pflag.Value.
func (*MembershipSteps) Type() string { return "steps" }

// Set appends the steps of a list such as "join:3,replace:5,join:1+leave:2".
func (m *MembershipSteps) Set(text string) error {
	for stepText := range strings.SplitSeq(text, ",") {
		var step MembershipStep
		for part := range strings.SplitSeq(stepText, "+") {
			name, countText, _ := strings.Cut(part, ":")
			field := map[string]*int{"join": &step.JoinCount, "replace": &step.ReplaceCount, "leave": &step.LeaveCount}[name]
			count, err := strconv.ParseUint(countText, 10, 16)
			if field == nil || err != nil {
				return fmt.Errorf("membership step %q: expected join:COUNT, replace:COUNT or leave:COUNT", part)
			}
			*field = int(count)
		}
		*m = append(*m, step)
	}
	return nil
}

func (c *Config) countGenesisValidators() int {
	count := c.ValidatorCount
	for _, step := range c.MembershipSteps {
		count -= step.JoinCount + step.ReplaceCount
	}
	return count
}

func (c *Config) validateMembership(plan *scenario.Plan) error {
	const maxJoinCount = 80 // which fit one operation
	count := c.countGenesisValidators()
	for _, step := range c.MembershipSteps {
		if count < 1 || step.ReplaceCount+step.LeaveCount > count || step.JoinCount > maxJoinCount || (plan.Tills.IsCheckout || c.ModelledValidatorCount > 0) && step.JoinCount+step.LeaveCount > 0 {
			return fmt.Errorf("--membership has the step %+v with %d validators; expected --validators to include all newcomers, at most %d of them in a step, and only replacements with --checkout or --reduced",
				step, count, maxJoinCount)
		}
		count += step.JoinCount - step.LeaveCount
	}
	return nil
}

// membershipState is the progress of Config.MembershipSteps. It changes only between steps.
type membershipState struct {
	startedCount int
	// number is the highest stored checkpoint, and members certifies it.
	number  uint64
	members *membership.Configuration
	// operations belong to the last started step, and are not applied yet.
	operations [][]byte
	// runningCount validators have been admitted.
	runningCount int
	// stepOffset is the start of the last step. newcomers do not vote yet, and voteDelays has an element for each other admitted validator.
	stepOffset time.Duration
	newcomers  []newcomer
	voteDelays []history.Millis
}

// newcomer is a validator whose step has started at requestOffset.
type newcomer struct {
	*validator
	requestOffset time.Duration
}

func (s *simulation) watchNewcomers() error {
	progress := &s.changes
	progress.newcomers = slices.DeleteFunc(progress.newcomers, func(next newcomer) bool {
		isVoting := next.process != nil && next.process.unwrapped.GetStatus().State == replica.StateVoting
		if isVoting {
			progress.voteDelays = append(progress.voteDelays, history.ConvertToMillis(s.GetOffset()-next.requestOffset))
		}
		return isVoting
	})
	if len(progress.newcomers) > 0 {
		s.scheduleAction(s.GetOffset()+membershipInterval, s.watchNewcomers)
	}
	return nil
}

// driveMembership plays the operators after each checkpoint, until all steps are complete.
func (s *simulation) driveMembership() (err error) {
	progress, latest := &s.changes, s.findLatestVersion().state
	state, header := latest.GetGovernance(), latest.GetHeader()
	if header.Number > progress.number {
		progress.number, progress.members = header.Number, state.Current
		if header.Number+1 == header.BoundaryNumber {
			s.scheduleBoundaryFaults()
		}
		if len(progress.newcomers) == 0 && progress.runningCount < int(state.NextPeerID) {
			s.scheduleAction(s.GetOffset()+membershipInterval, s.watchNewcomers)
		}
		for ; progress.runningCount < int(state.NextPeerID); progress.runningCount++ {
			err = errors.Join(err, s.validators[progress.runningCount].endFault(Fault{Kind: FaultStop}))
			progress.newcomers = append(progress.newcomers, newcomer{s.validators[progress.runningCount], progress.stepOffset})
		}
		s.submitOperations(state)
		isLeaving := func(seat governance.Seat) bool { return seat.LeavingSince != 0 }
		if len(progress.operations)+len(state.Candidates) == 0 && !slices.ContainsFunc(state.Seats, isLeaving) {
			if s.faultEnd = max(s.faultEnd, s.GetOffset()); progress.startedCount == len(s.config.MembershipSteps) {
				return err
			}
			progress.operations = s.signStep(state, s.config.MembershipSteps[progress.startedCount])
			progress.startedCount, progress.stepOffset = progress.startedCount+1, s.GetOffset()
			s.submitOperations(state)
		}
	}
	if s.GetOffset() > max(s.faultEnd, s.plan.Duration)+s.config.ConvergenceTimeout {
		return fmt.Errorf("membership step %d is incomplete at checkpoint %d; %s", progress.startedCount, progress.number, s.findUnreadyValidator(0))
	}
	s.scheduleAction(s.GetOffset()+membershipInterval, s.driveMembership)
	return err
}

func (s *simulation) signStep(state *governance.State, step MembershipStep) (operations [][]byte) {
	operators := governancetest.Operators(func(peerID membership.PeerID) [32]byte { return s.seeds[peerID] })
	addOperations := func(signed ...[]byte) {
		operations, state = append(operations, signed...), state.ApplyCheckpoint(governance.Checkpoint{Number: s.changes.number, Operations: signed})
	}
	newDescriptor := func(offset int, seatID membership.SeatID) governance.Descriptor {
		return governancetest.NewReplacement(s.genesis.NetworkID, s.seeds[int(state.NextPeerID)+offset], "simulated:1", seatID)
	}
	var descriptors []governance.Descriptor
	for offset := range step.JoinCount {
		descriptors = append(descriptors, newDescriptor(offset, governance.NewSeatID))
	}
	if len(descriptors) > 0 {
		addOperations(operators.SignMotion(state, governance.EncodeAdmission(descriptors))...)
	}
	oldest := slices.SortedFunc(slices.Values(state.Seats), func(first, second governance.Seat) int { return cmp.Compare(first.PeerID, second.PeerID) })
	for position, seat := range oldest[:step.ReplaceCount+step.LeaveCount] {
		kind, body := governance.KindLeave, []byte(nil)
		if position < step.ReplaceCount {
			kind, body = governance.KindReplaceKeys, new(newDescriptor(0, seat.SeatID)).AppendTo(nil)
		}
		addOperations(operators.SignOperation(state, state.Current.FindIndex(seat.PeerID), kind, body))
	}
	return operations
}

// submitOperations gives each valid operation to a random member. Replacements go to the same one, in order, so that each newcomer's peer ID is its index.
func (s *simulation) submitOperations(state *governance.State) {
	var gateway *process
	var hasMotion, hasReplacement bool
	s.changes.operations = slices.DeleteFunc(s.changes.operations, func(encoded []byte) bool {
		operation, _ := governance.DecodeOperation(encoded) // signStep has encoded it.
		if seat := state.FindSeat(operation.SeatID); seat == nil || seat.Counter > operation.Counter {
			return true
		}
		isReplacement := operation.Kind == governance.KindReplaceKeys
		isDeferred := isReplacement && (hasMotion || hasReplacement && state.Current.GetMaxHandoverCount() == 0)
		if isDeferred || !isReplacement || !hasReplacement {
			gateway = s.validators[state.Seats[s.random.IntN(len(state.Seats))].PeerID].process
		}
		hasMotion, hasReplacement = hasMotion || !isReplacement && operation.Kind != governance.KindLeave, hasReplacement || isReplacement
		if _, err := state.ApplyOperation(s.changes.number+1, 0, encoded); err == nil && gateway != nil && !isDeferred {
			gateway.unwrapped.AddOperation(encoded)
		}
		return false
	})
}

func (s *simulation) scheduleBoundaryFaults() {
	random := s.config
	random.Seed, random.Seconds = s.random.Uint64(), 2*s.timing.EpochInterval.Seconds()
	random.Faulty = scenario.FaultySilent // The lost disks would be a fifth of all validators, and not of the members.
	for _, fault := range append(GenerateFaults(random, s.config.BoundaryFaultCount), s.config.BoundaryFaults...) {
		fault.Offset += s.GetOffset()
		s.faultEnd = max(s.faultEnd, fault.Offset+time.Duration(fault.RepeatCount)*fault.Period+fault.Duration)
		s.scheduleFault(fault)
	}
}

// newKeyring returns the keyring of a validator, which need not be among members.
func (s *simulation) newKeyring(members *membership.Configuration, self membership.PeerID) protocol.Keyring {
	if s.config.UsesEd25519 {
		return keyring.New(s.seeds[self], members.GetPublicKeys())
	}
	seeds := s.seeds[:len(members.Validators)]
	if members.Number > 0 {
		seeds = make([][32]byte, len(seeds))
		for index, validator := range members.Validators {
			seeds[index] = s.seeds[validator.PeerID]
		}
	}
	return hashKeyring{self: protocol.ValidatorIndex(members.FindIndex(self)), seeds: seeds}
}

func newVerifier(members *membership.Configuration, keyring protocol.Keyring) failover.Verifier {
	return failover.Verifier{
		NetworkID: members.NetworkID, Keyring: keyring, Thresholds: members.SelectThresholds(), ConfigurationHash: members.Hash, Committee: members.GetCommitteeRule(),
	}
}

func (s *shard) newTerminal(number int, members *membership.Configuration, random *rand.Rand) *terminal {
	created := &terminal{shard: s, random: random, members: members, verifier: &s.verifier}
	for _, index := range scenario.ChooseGateways(s.plan.Seed, number, len(members.Validators), len(s.plan.Links.Sites)) {
		created.gateways = append(created.gateways, members.Validators[index].PeerID)
	}
	if members.Number > 0 {
		created.verifier = new(newVerifier(members, s.newKeyring(members, 0)))
	}
	created.policy = failover.NewTerminal(failover.Config{GatewayCount: len(created.gateways), ValidatorCount: len(members.Validators), Random: random})
	s.terminals[number] = created
	return created
}

func (s *sale) updateTerminal(members *membership.Configuration) *terminal {
	home := s.terminal.shard
	known := home.terminals[s.record.Terminal]
	if members.Number <= known.members.Number {
		return known
	}
	updated := home.newTerminal(int(s.record.Terminal), members, known.random)
	if updated.till = known.till; known.till != nil {
		for position, peerID := range known.till.gateways {
			if index := known.members.FindIndex(peerID); index >= 0 {
				known.till.gateways[position] = members.Validators[index].PeerID
			}
		}
	}
	return updated
}

// followConfiguration updates the terminal to the configuration of an answer. That takes no virtual time. An open sale then starts again.
func (s *sale) followConfiguration(members *membership.Configuration) {
	if latest := s.updateTerminal(members); s.terminal != latest && !s.isReported {
		restarted := *s
		if restarted.terminal, restarted.pollStep = latest, 0; s.till != nil {
			s.till.sale = &restarted
		}
		s.isReported, s.isDeclined = true, true
		restarted.startSubmission()
	}
}
