package certifier

import (
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// An aggregator also serves the validators that are this many checkpoints behind or ahead of it.
const maxLagEpochs, maxLeadEpochs = 2, 1

// Config holds the dependencies of a Certifier.
type Config struct {
	Members         *membership.Configuration
	Self            protocol.ValidatorIndex
	Keyring         protocol.Keyring
	Actions         *protocol.Actions
	MaxMessageBytes int
	// IsFinal reports whether this validator would attest the payment of an entry as final in epoch, which is live.
	IsFinal func(epoch uint64, entry *lane.Payment) bool
	// OnCompleted is called after a job has completed a Ticket.
	OnCompleted func(now time.Time)
}

// Certifier is one validator in its roles as a signer, an aggregator and a gateway.
type Certifier struct {
	config     Config
	rule       params.CommitteeRule
	thresholds []params.AttestationThreshold
	applied    uint64
	// endedEpoch is the latest applied boundary, or 0.
	endedEpoch uint64
	lanes      map[laneKey]*laneState
	seeds      map[uint64]*seed // by the epoch that uses it
	// forgers holds the validators that have sent an invalid signature, which fails a whole batch verification.
	forgers *peerbudget.Penalties

	// unsigned holds the batches of this validator's committees whose entries are not all signed.
	unsigned []*batchState
	answers  *peerbudget.Budget

	// fetches is in order of creation, and rankings by lane.
	fetches   []*fetch
	rankings  []ranking
	tickCount int
}

// seed is the certificate whose proposal hash selects the committees of an epoch, with the header that it certifies.
type seed struct {
	certificate *agreement.Certificate
	header      []byte
	time        time.Time
	// hasVoted is by validator, and marks the signers of certificate.
	hasVoted []bool
}

type laneKey struct {
	epoch uint64
	lane  uint8
}

// laneState is one lane in one epoch.
type laneState struct {
	laneKey
	// seed is nil until this validator has applied it, and then committee is set.
	seed      *seed
	committee []protocol.ValidatorIndex
	// aggregators is by slot.
	aggregators []protocol.ValidatorIndex
	// batches is this validator's chain, by height, while the epoch is live.
	batches []*batchState
	// aggregations is empty unless this validator is an aggregator. createdCounts counts those that each member has begun.
	aggregations    map[batchcert.Subject]*aggregation
	createdCounts   [params.MaxCommitteeSize]int32
	waitingRequests *peerbudget.Budget
}

// New returns a Certifier for the epochs after checkpoint applied.
func New(config Config, applied uint64) *Certifier {
	members := config.Members
	c := &Certifier{
		config: config, tickCount: 1, rule: members.GetCommitteeRule(), thresholds: members.SelectThresholds(),
		applied: applied, lanes: map[laneKey]*laneState{}, seeds: map[uint64]*seed{},
		forgers: peerbudget.NewPenalties(peerbudget.FirstExclusionDuration), answers: peerbudget.New(getAnswerLimits(members.CountBudgetedValidators())),
	}
	for range members.LaneCount {
		c.rankings = append(c.rankings, newRanking(countAggregators(len(members.Validators)), config.Self))
	}
	return c
}

// RecordCheckpoint takes the certificate of the checkpoint that was just applied, and the header before it.
// With complete samples it does nothing, because attestations share the datagrams of the statuses there, and need one hop less.
func (c *Certifier) RecordCheckpoint(previous *ledger.Header, certificate *agreement.Certificate) {
	if c.config.Members.Parameters.IsSampleComplete() {
		return
	}
	c.applied = certificate.Epoch
	// Terminals accept only a seed of their latest configuration.
	if epoch := c.applied + protocol.LiveEpochCount; previous.BoundaryNumber == 0 || epoch <= previous.BoundaryNumber {
		added := &seed{certificate: certificate, header: previous.Encode(), time: time.UnixMilli(int64(previous.TimeMillis)), hasVoted: make([]bool, len(c.config.Members.Validators))}
		for _, signer := range certificate.Signers {
			added.hasVoted[signer] = true
		}
		c.seeds[epoch] = added
	}
	if c.applied == previous.BoundaryNumber {
		c.endedEpoch = c.applied
	}
	c.unsigned = slices.DeleteFunc(c.unsigned, func(batch *batchState) bool { return !c.isLive(batch.Epoch) })
	maps.DeleteFunc(c.seeds, func(epoch uint64, _ *seed) bool { return !c.isServed(epoch) })
	maps.DeleteFunc(c.lanes, func(key laneKey, state *laneState) bool {
		if !c.isLive(key.epoch) {
			state.batches = nil
		}
		return !c.isServed(key.epoch)
	})
}

// ReplaceSigner clears the forgery of the old key of a seat (R20).
func (c *Certifier) ReplaceSigner(signer protocol.ValidatorIndex) { c.forgers.RemovePeer(signer) }

func (c *Certifier) isLive(epoch uint64) bool { return epoch > c.applied }

func (c *Certifier) isServed(epoch uint64) bool {
	return epoch <= c.applied+protocol.LiveEpochCount+maxLeadEpochs && epoch+maxLagEpochs > c.applied
}

// findLane returns nil unless the lane exists, and its epoch is served.
func (c *Certifier) findLane(key laneKey) *laneState {
	members, state := c.config.Members, c.lanes[key]
	if state == nil {
		if int(key.lane) >= members.LaneCount || !c.isServed(key.epoch) || members.Parameters.IsSampleComplete() {
			return nil
		}
		state = &laneState{
			laneKey: key, aggregators: ListAggregators(members, key.epoch, key.lane), aggregations: map[batchcert.Subject]*aggregation{}, waitingRequests: peerbudget.New(waitingRequestLimits),
		}
		c.lanes[key] = state
	}
	if state.seed == nil && c.seeds[key.epoch] != nil {
		state.seed = c.seeds[key.epoch]
		state.committee = batchcert.DrawCommittee(members.NetworkID, c.rule, state.seed.certificate.ProposalHash, key.lane)
	}
	return state
}

// HandleMessage takes the three kinds of this package.
func (c *Certifier) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	key, subject := readPrefix(&reader)
	state := c.findLane(key)
	if state == nil || reader.HasFailed() || c.forgers.HasPeer(from) {
		return
	}
	if wire.Kind(message[0]) == wire.KindBatchCertificateRequest {
		c.handleRequest(now, from, state, subject, &reader)
		return
	}
	groups := batchcert.ReadGroups(&reader, len(state.committee))
	switch {
	case reader.HasFailed() || len(groups) == 0:
	case wire.Kind(message[0]) == wire.KindBatchStatement:
		c.handleStatement(now, from, state, subject, groups[0])
	default:
		c.handleAnswer(from, state, subject, groups)
	}
}

func (c *Certifier) newClaim(subject *batchcert.Subject, excluded []uint16) *claim {
	return &claim{excluded: excluded, digest: subject.ComputeDigest(c.config.Members.NetworkID, excluded)}
}
