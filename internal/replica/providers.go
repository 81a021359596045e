package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// A liar can act like a validator that is behind, so only a quota for each peer limits what it downloads.
// Each validator therefore catches up from a few fixed *providers*, which keep that quota. In case they
// all fail it also has *backups*, which change with every certificate. See journal/catch-up.md.
const (
	maxProviderCount = 12
	backupCount      = 8
	// providerBurstBytes is the most that a peer's quota holds. At peak load, the providers that are
	// honest together cover the log from an image. Each applied bundle adds one provider's share of its size.
	providerBurstBytes = 48 << 20
	// probeInterval is the time between progress requests to the providers, while this validator needs them.
	probeInterval = 500 * time.Millisecond
)

type providerState struct {
	// offsets holds the distances from a validator's index to those of its providers, less 1.
	offsets   *snow.Sample
	providers []provider
	probedAt  time.Time
	// usedBytes is the used part of the quota of each peer that this validator is a provider of.
	usedBytes map[protocol.ValidatorIndex]int
}

// provider is what this validator knows about one of its own providers.
type provider struct {
	index protocol.ValidatorIndex
	// heardAt is the time of its last progress message, and overdueAt that of its last timeout.
	heardAt, overdueAt time.Time
}

func (r *Replica) initializeProviders() {
	state, otherCount := &r.providers, len(r.peers)-1
	state.offsets = snow.DrawSample(protocol.ComputeDigest("voltra/provider/2", r.members.NetworkID), otherCount, min(maxProviderCount, otherCount))
	state.usedBytes = map[protocol.ValidatorIndex]int{}
	for _, offset := range state.offsets.Members {
		state.providers = append(state.providers, provider{index: protocol.ValidatorIndex((int(r.config.Self) + 1 + int(offset)) % len(r.peers))})
	}
}

// findProviderRank reports whether server is a provider of peer, and its position among them.
func (r *Replica) findProviderRank(server, peer protocol.ValidatorIndex) (rank int, isProvider bool) {
	if server == peer {
		return 0, false
	}
	return r.providers.offsets.FindPosition(protocol.ValidatorIndex((int(server) - int(peer) - 1 + len(r.peers)) % len(r.peers)))
}

func (r *Replica) isProviderOf(peer protocol.ValidatorIndex) bool {
	_, isProvider := r.findProviderRank(r.config.Self, peer)
	return isProvider
}

// findOwnProvider returns nil if server is not a provider of this validator.
func (r *Replica) findOwnProvider(server protocol.ValidatorIndex) *provider {
	if rank, isProvider := r.findProviderRank(server, r.config.Self); isProvider {
		return &r.providers.providers[rank]
	}
	return nil
}

// listBackups returns the backups of peer for the highest certificate. They can repeat and include peer.
func (r *Replica) listBackups(peer protocol.ValidatorIndex) (backups [backupCount]protocol.ValidatorIndex) {
	digest := protocol.ComputeDigest("voltra/backup/1", r.members.NetworkID, wire.NewMessage(wire.KindBundleRequest, uint64(peer), r.catchUp.highestNumber))
	for rank := range backups {
		backups[rank] = protocol.ValidatorIndex(binary.BigEndian.Uint32(digest[4*rank:]) % uint32(len(r.peers)))
	}
	return backups
}

// isBackupOf is true for every peer while no certificates form, because the backups do not change then.
func (r *Replica) isBackupOf(now time.Time, peer protocol.ValidatorIndex) bool {
	backups := r.listBackups(peer)
	return r.isCertificateOverdue(now) || slices.Contains(backups[:], r.config.Self)
}

// refillQuotas gives each peer one copy of an applied bundle, divided among its providers.
func (s *providerState) refillQuotas(bundleBytes int) {
	for peer, usedBytes := range s.usedBytes {
		s.usedBytes[peer] = max(0, usedBytes-max(bundleBytes, minServedBytes)/len(s.providers))
	}
}

// probeProviders asks the providers for their progress. The replies show which of them run, and what they hold.
func (r *Replica) probeProviders(now time.Time) {
	state := &r.providers
	if now.Sub(state.probedAt) < probeInterval {
		return
	}
	state.probedAt = now
	targets := make([]protocol.ValidatorIndex, len(state.providers))
	for rank := range targets {
		targets[rank] = state.providers[rank].index
	}
	r.output.Send(wire.NewMessage(wire.KindProgressRequest, r.recovery.GetNonce()), targets...)
}
