package replica

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/networktime"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// New returns a Replica that resumes from config.Ledger and config.Records, and only follows (R13).
func New(now time.Time, config Config) (*Replica, error) {
	if err := config.Timing.Validate(); err != nil {
		return nil, err
	}
	defaults := snow.GetDefaultPreference()
	config.Preference.VotedPercent = cmp.Or(config.Preference.VotedPercent, defaults.VotedPercent)
	config.Preference.PreferredPercent = cmp.Or(config.Preference.PreferredPercent, defaults.PreferredPercent)
	config.MaxMessageBytes = min(config.MaxMessageBytes, MaxShardBytes)
	if config.Egress == nil {
		config.Egress = egress.NewScheduler()
	}
	records := config.Records
	config.Records = nil
	current := config.Membership.GetConfiguration(config.Ledger.GetHeader().Number + 1)
	members := config.Membership.GetChange(config.Membership.GetSeriesStart(current.Number)).Configuration
	r := &Replica{
		config: config, members: members, now: now, random: rand.New(rand.NewChaCha8(config.Seed)),
		header: config.Ledger.GetHeader(), peers: make([]peerState, len(members.Validators)), conflict: config.Conflict, configurationHash: current.Hash,
		faultyPeers: peerbudget.NewPenalties(peerbudget.FirstExclusionDuration),
	}
	r.keyring.current.Store(new(config.Keyring))
	r.config.Keyring = &r.keyring
	r.followGovernance()
	r.checkpointParts = checkpoint.NewRequestQueue(config.Egress, r.members.CountBudgetedValidators())
	r.networkClock = networktime.NewClock(now, &members.Parameters)
	if r.steadyClock = config.steadyClock; r.steadyClock == nil {
		r.steadyClock = networktime.NewSteadyClock(now, r.header.GetTimeFloorMillis(1), maxMeasuredEpochDuration)
	}
	r.steadyClock.RecordFloor(now, r.header.GetTimeFloorMillis(1))
	var err error
	if r.recovery, err = r.newRecovery(now, len(records) > 0, current.Validators[config.Self].PeerID != members.Validators[config.Self].PeerID); err != nil {
		return nil, err
	}
	r.config.Reservations = nil
	r.downloader = r.newDownloader(now)
	r.server = r.newServer()
	r.prober = egress.NewProber(now, config.Egress, r.downloader.ListProviders(), &r.output.Actions)
	r.composePackages(now)
	r.startCheckpoint(now, nil)
	if err := r.fastPath.RestoreRecords(records, r.restoreRecord); err != nil {
		return nil, fmt.Errorf("restore the write-ahead log after checkpoint %d: %w", r.header.Number, err)
	}
	return r, nil
}

func (r *Replica) composePackages(now time.Time) {
	config, actions := &r.config, &r.output.Actions
	members := r.members
	r.tracker = finality.NewTracker(config.Ledger, config.Genesis.MinFirstDeposit, func(final finality.Finalized) {
		final.Age = r.reads.EstimateFinalAge(final.Epoch)
		r.output.Finalized = append(r.output.Finalized, final)
		r.watcher.HandleFinal(final)
		r.gateway.RecordFinal()
	})
	r.watcher = finality.NewWatcher(r.tracker, config.Store, actions)
	r.leases = snow.NewLeases(now, snow.LeaseConfig{
		NetworkID: members.NetworkID, Parameters: &members.Parameters, Self: config.Self,
		Keyring: config.Keyring, Cache: config.Cache, Actions: actions,
	}, r.header.Number)
	r.detector = r.leases.GetDetector()
	r.voidGuard = finality.NewVoidGuard(r.tracker, r.canWitness)
	if members.ProtocolVersion >= wire.Version10 {
		r.voidGuard.EnableMargin(&members.Parameters)
	}
	r.opposedAccounts = opposedAccounts{}
	replayGuard := finality.NewReplayGuard(r.tracker)
	r.voter = snow.NewVoter(snow.Config{
		Parameters: &members.Parameters, LaneCount: members.LaneCount, Preference: config.Preference,
		GetSample: r.leases.GetSample, IsSpent: r.tracker.IsSpent, OnDecided: r.handleDecided,
		PrefetchPayers: r.tracker.PrefetchPayers, PrefetchDecided: func(epoch uint64, payments []lane.Payment) {
			r.tracker.PrefetchDecided(epoch, payments)
			r.watcher.PrefetchFinal(payments)
		},
		ListOpposed: func(batch *lane.Batch) (opposed, suspended []int) {
			opposed = append(r.voidGuard.AddBatch(batch, r.isVoting()), r.listExpiredEntries(batch)...)
			opposed, suspended = replayGuard.AddBatch(batch, opposed)
			r.recordOpposed(batch, opposed)
			return opposed, suspended
		},
		ResumeEntry:     replayGuard.ResumeEntry,
		OmitsClaims:     r.omitsClaims,
		LockBudgetBytes: checkpoint.ComputeBudget(members).LevelBytes,
		MaxStatusBytes:  config.MaxMessageBytes,
	}, r.header.Number)
	r.reads = r.newReadMonitor(now)
	r.certifier = certifier.New(certifier.Config{
		Members: members, Self: config.Self, Keyring: config.Keyring, Actions: actions, MaxMessageBytes: config.MaxMessageBytes, IsFinal: r.tracker.IsFinalIn,
		OnCompleted: r.answerCertified,
	}, r.header.Number)
	shared := gateway.Config{
		Activity: &payerchain.Activity{}, Certifier: r.certifier,
		Members: members, Self: config.Self, Keyring: config.Keyring, Actions: actions, Ledger: config.Ledger,
		Voter: r.voter, Tracker: r.tracker, Watcher: r.watcher, IsAccountCurrent: r.IsAccountCurrent, ReadClockMillis: r.networkClock.ReadMillis,
	}
	r.gateway = gateway.New(shared, func(reply gateway.Reply) { r.output.Replies = append(r.output.Replies, reply) })
	r.attestor = attestation.NewAttestor(attestation.Config{
		Members: r.members, Keyring: config.Keyring, Actions: actions, Watcher: r.watcher, MaxMessageBytes: config.MaxMessageBytes,
		GetHeader: config.Ledger.GetHeader, GetPayer: r.tracker.GetPayer, IsSettled: r.tracker.IsSettled, FindPayment: r.voter.FindPayment,
		HoldsFinalEntries: func(at time.Time) bool { return r.reads.HoldsFinalEntries(at) }, FindDecisionAge: config.FindDecisionAge,
	})
	r.spendProofs = attestation.NewSpendProofVerifier(r.attestor, config.Membership.GetConfiguration)
	hasSampleRoute := broadcast.UsesSamples(len(members.Validators), members.Parameters.SampleSize, members.LaneCount)
	r.broadcaster = broadcast.New(broadcast.Config{
		NetworkID: members.NetworkID, Self: config.Self, ValidatorCount: len(members.Validators), HasSampleRoute: hasSampleRoute,
		MaxMessageBytes: config.MaxMessageBytes, Keyring: config.Keyring, Cache: config.Cache, Actions: actions,
		Authorize: r.authorizeBroadcast, Deliver: r.deliverBroadcast,
	})
	r.broadcaster.DropThrough(r.header.Number)
	r.fastPath = r.newFastPath(now, shared.Activity)
}

// restoreRecord rebuilds the report, view and lock of the closing epoch (R4), the reservations and the period of the steady clock.
// Records of other epochs are obsolete, or belong to a stale disk, which never votes in those epochs.
func (r *Replica) restoreRecord(record protocol.Record) error {
	if wire.RecordFirstCheckpoint <= record.Kind && record.Kind <= wire.RecordLastCheckpoint && record.Epoch == r.header.Number+1 {
		return r.coordinator.Restore(record)
	}
	if record.Kind == wire.RecordSteadyClock {
		return r.steadyClock.RestorePeriod(record.Payload)
	}
	return r.recovery.RestoreRecord(record)
}
