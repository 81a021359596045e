// Package catchup transfers certificates and checkpoints to a validator that is behind. A [Downloader] pulls and verifies
// them, and decides when an image is the shorter way. A [Server] answers the peers within upload limits that liars cannot
// exhaust. The package does no I/O and reads no clock.
package catchup

import (
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// bundlePullDelay lets the coordinator fetch the parts of the newest checkpoint first.
const bundlePullDelay = 400 * time.Millisecond

// Config holds the dependencies of a Downloader.
type Config struct {
	// Genesis supplies the image interval and the count of opening accounts.
	Genesis *genesis.Genesis
	// Membership has the configurations against which certificates are verified. Members has the peers that are asked, and can lack Self.
	Membership *membership.History
	Members    *membership.Configuration
	Self       protocol.ValidatorIndex
	GetKeyring func(*membership.Configuration) protocol.Keyring
	Cache      protocol.Cache
	Actions    *protocol.Actions
	Random     *rand.Rand
	// Nonce identifies this start in progress requests.
	Nonce uint64
	// Certificate is that of the applied checkpoint, or nil at the genesis.
	Certificate []byte
	// IsObserver means that no coordinator fetches the newest checkpoint.
	IsObserver bool
	// IsArchive means that an image would leave a gap, so one is requested only if the peers have pruned their logs.
	IsArchive bool
	// FollowsStateSync means that a state sync has just ended, so the peers' logs are preferred.
	FollowsStateSync bool
}

// Env holds the functions that a Downloader needs from the rest of the validator.
type Env struct {
	// GetTime returns the time of the current event.
	GetTime func() time.Time
	// GetHeader returns the header of the applied checkpoint.
	GetHeader      func() *ledger.Header
	GetPermissions func() recovery.Permissions
	IsFaulty       func(protocol.ValidatorIndex) bool
	MarkFaulty     func(protocol.ValidatorIndex)
	// ListNonMembers, if not nil, returns the indexes of the other known peers that Config.Members lacks.
	ListNonMembers func() []protocol.ValidatorIndex
	// IsApplying reports whether the next checkpoint is being executed.
	IsApplying func() bool
	// CountEpochBytes returns the size of the batches that the validator holds of its larger live epoch.
	CountEpochBytes func() int
	// OnCertificate is called when the highest certificate has risen to number.
	OnCertificate func(number uint64)
	// OnPulledCertificate receives each verified certificate that a peer has sent on request.
	OnPulledCertificate func(now time.Time, from protocol.ValidatorIndex, certificate *agreement.Certificate)
	// OnBundle is called when AddBundle has queued bundle. isNew is false if it has replaced one of the same checkpoint.
	OnBundle func(bundle *checkpoint.Bundle, isNew bool)
	// RequestImage asks for a state sync. It is called at most once.
	RequestImage func()
}

// Downloader tracks the highest certificate, and fetches the checkpoints up to it. It is not safe for concurrent use.
type Downloader struct {
	config     Config
	env        Env
	assignment assignment
	// startNumber is the applied checkpoint at the start.
	startNumber uint64
	// configurationNumber is the latest one at the last followChanges.
	configurationNumber uint64
	// appliedNumbers holds the checkpoint that each validator has last named as applied. It is not verified.
	appliedNumbers []uint64
	providers      []provider
	probedAt       time.Time

	nonMembers         map[protocol.ValidatorIndex]nonMember
	nonMembersProbedAt time.Time

	// highest.Number is at least the applied checkpoint.
	highest recovery.HighestCertificate
	// highestMessage is the encoding of highest, or nil until it is needed.
	highestMessage []byte
	// claimants have announced a certificate above highest since claimedAt.
	claimants           []protocol.ValidatorIndex
	claimedAt, pulledAt time.Time
	certificateAskedAt  map[protocol.ValidatorIndex]time.Time
	isAwaited           map[protocol.ValidatorIndex]bool

	// bundles and pulls hold only checkpoints above the applied one.
	bundles map[uint64]*checkpoint.Bundle
	pulls   map[uint64]*bundlePull
	// downloadedAt is when a pulled bundle last arrived, and downloadBytesPerSecond is its rate since the request.
	downloadedAt           time.Time
	downloadBytesPerSecond int
	replayRate             replayRate
	isAwaitingImage        bool
	hasLeftSlowReplay      bool
}

// NewDownloader returns the Downloader of a validator that starts at now.
func NewDownloader(now time.Time, config Config, env Env) *Downloader {
	number := env.GetHeader().Number
	d := &Downloader{
		config: config, env: env, assignment: newAssignment(config.Members), startNumber: number, configurationNumber: config.Membership.GetLatest().Number,
		appliedNumbers: make([]uint64, len(config.Members.Validators)), highest: recovery.HighestCertificate{Number: number, ReceivedAt: now},
		certificateAskedAt: map[protocol.ValidatorIndex]time.Time{}, isAwaited: map[protocol.ValidatorIndex]bool{},
		bundles: map[uint64]*checkpoint.Bundle{}, pulls: map[uint64]*bundlePull{}, nonMembers: map[protocol.ValidatorIndex]nonMember{},
	}
	for _, index := range d.ListProviders() {
		d.providers = append(d.providers, provider{index: index})
	}
	if config.Certificate != nil {
		d.highestMessage = append([]byte{byte(wire.KindCertificate)}, config.Certificate...)
	}
	return d
}

// HandleMessage processes a certificate, a bundle or a bundle notice. It ignores one that was not requested.
func (d *Downloader) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	switch wire.Kind(message[0]) {
	case wire.KindCertificate:
		d.handlePulledCertificate(from, message)
	case wire.KindBundleNotice:
		d.handleBundleNotice(now, from, message)
	case wire.KindBundle:
		d.handlePulledBundle(from, message)
	default:
	}
}

// RecordProgress processes the answer of another validator to a progress request.
func (d *Downloader) RecordProgress(now time.Time, from protocol.ValidatorIndex, progress recovery.Progress) {
	if !d.isMember(from) {
		d.recordNonMemberProgress(now, from, progress)
		return
	}
	if sender := d.findOwnProvider(from); sender != nil {
		sender.heardAt = now
	}
	d.RecordApplied(from, progress.AppliedNumber)
	d.RecordClaim(now, from, progress.HighestNumber)
}

// RecordApplied notes that peer names checkpoint number as applied.
func (d *Downloader) RecordApplied(peer protocol.ValidatorIndex, number uint64) {
	d.appliedNumbers[peer] = number
}

// GetPeerApplied returns the checkpoint that peer is last known to have applied. A faulty peer can name any.
func (d *Downloader) GetPeerApplied(peer protocol.ValidatorIndex) uint64 {
	return d.appliedNumbers[peer]
}

// AddBundle accepts a certified checkpoint, from the coordinator or from a peer.
func (d *Downloader) AddBundle(now time.Time, bundle *checkpoint.Bundle) {
	d.RecordCertificate(now, bundle.Certificate)
	if number := bundle.Certificate.Epoch; number > d.env.GetHeader().Number {
		isNew := d.bundles[number] == nil
		d.bundles[number] = bundle
		d.env.OnBundle(bundle, isNew)
	}
}

// GetNextBundle returns the checkpoint after the applied one, or nil if it has not arrived.
func (d *Downloader) GetNextBundle() *checkpoint.Bundle {
	d.followChanges()
	return d.bundles[d.env.GetHeader().Number+1]
}

// DropAppliedBundle must be called for each applied checkpoint.
func (d *Downloader) DropAppliedBundle() {
	delete(d.bundles, d.env.GetHeader().Number)
	delete(d.pulls, d.env.GetHeader().Number)
}

// Tick sends the requests that are due. isReady tells whether the validator answers terminals.
func (d *Downloader) Tick(now time.Time, isReady bool) {
	if !isReady {
		d.probeProviders(now)
	}
	d.probeNonMembers(now)
	d.pullCertificate(now)
	d.measureReplayRate(now)
	lag := d.highest.Number - d.env.GetHeader().Number
	if lag == 0 || !d.env.GetPermissions().CanStore || d.isAwaitingImage || (lag == 1 && !d.config.IsObserver && now.Sub(d.highest.ReceivedAt) < bundlePullDelay) {
		return
	}
	if d.needsSnapshot() {
		d.isAwaitingImage, d.hasLeftSlowReplay = true, d.replayRate.isImageShorter
		d.env.RequestImage()
		return
	}
	d.downloadBundles(now)
}
