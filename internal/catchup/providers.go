package catchup

import (
	"encoding/binary"
	"time"

	"voltra.dev/voltra/internal/membership"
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

// assignment says who serves whom. Every validator computes the same one.
type assignment struct {
	members *membership.Configuration
	// offsets holds the distances from a validator's index to those of its providers, less 1.
	offsets *snow.Sample
}

func newAssignment(members *membership.Configuration) assignment {
	otherCount := max(1, len(members.Validators)-1) // A single validator can have observers.
	return assignment{members, snow.DrawSample(protocol.ComputeDigest("voltra/provider/2", members.NetworkID), otherCount, min(maxProviderCount, otherCount))}
}

// provider is what this validator knows about one of its own providers.
type provider struct {
	index protocol.ValidatorIndex
	// heardAt is the time of its last progress message, and overdueAt that of its last timeout.
	heardAt, overdueAt time.Time
}

// findProviderRank reports whether server is a provider of peer, and its position among them.
func (a assignment) findProviderRank(server, peer protocol.ValidatorIndex) (rank int, isProvider bool) {
	// A non-member has the providers of a member, and is no provider itself.
	if count := len(a.members.Validators); server == peer || int(server) >= count || int(server) == int(peer)%count && count > 1 {
		return 0, false
	}
	return a.offsets.FindPosition(protocol.ValidatorIndex((int(server) - int(peer)%len(a.members.Validators) - 1 + len(a.members.Validators)) % len(a.members.Validators)))
}

// findOwnProvider returns nil if server is not a provider of this validator.
func (d *Downloader) findOwnProvider(server protocol.ValidatorIndex) *provider {
	if rank, isProvider := d.assignment.findProviderRank(server, d.config.Self); isProvider {
		return &d.providers[rank]
	}
	return nil
}

// listBackups returns the backups of peer for the highest certificate. They can repeat and include peer.
func (a assignment) listBackups(peer protocol.ValidatorIndex, highestNumber uint64) (backups [backupCount]protocol.ValidatorIndex) {
	digest := protocol.ComputeDigest("voltra/backup/1", a.members.NetworkID, wire.NewMessage(wire.KindBundleRequest, uint64(peer), highestNumber))
	for rank := range backups {
		backups[rank] = protocol.ValidatorIndex(binary.BigEndian.Uint32(digest[4*rank:]) % uint32(len(a.members.Validators)))
	}
	return backups
}

// ListProviders returns the providers of this validator.
func (d *Downloader) ListProviders() (indexes []protocol.ValidatorIndex) {
	for _, offset := range d.assignment.offsets.Members {
		indexes = append(indexes, protocol.ValidatorIndex((int(d.config.Self)+1+int(offset))%len(d.config.Members.Validators)))
	}
	return indexes
}

// probeProviders asks the providers for their progress. The replies show which of them run, and what they hold.
func (d *Downloader) probeProviders(now time.Time) {
	if now.Sub(d.probedAt) >= probeInterval {
		d.probedAt = now
		d.config.Actions.Send(wire.NewMessage(wire.KindProgressRequest, d.config.Nonce), d.ListProviders()...)
	}
}
