package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/catchup"
	"voltra.dev/voltra/internal/protocol"
)

// This file connects package catchup.

func (r *Replica) newDownloader(now time.Time) *catchup.Downloader {
	config := &r.config
	return catchup.NewDownloader(now, catchup.Config{
		Genesis: config.Genesis, Membership: config.Membership, Members: r.members, Self: config.Self, Cache: config.Cache,
		GetKeyring: r.getKeyring,
		Actions:    &r.output.Actions, Random: r.random, Nonce: r.recovery.GetNonce(),
		Certificate: config.Certificate, IsArchive: config.IsArchive, FollowsStateSync: config.FollowsStateSync,
	}, catchup.Env{
		GetTime:         r.getTime,
		GetHeader:       r.getHeader,
		GetPermissions:  r.recovery.GetPermissions,
		IsFaulty:        r.isFaulty,
		MarkFaulty:      r.markFaulty,
		ListNonMembers:  config.listNonMembers,
		IsApplying:      func() bool { return r.isApplying },
		CountEpochBytes: r.countEpochBytes,
		OnCertificate:   r.handleCertificate,
		OnPulledCertificate: func(now time.Time, from protocol.ValidatorIndex, certificate *agreement.Certificate) {
			if certificate.Epoch == r.header.Number+1 {
				r.coordinator.HandleCertificate(now, from, certificate)
			}
		},
		OnBundle:     r.handleBundle,
		RequestImage: func() { r.output.NeedsSnapshot = true },
	})
}

func (r *Replica) newServer() *catchup.Server {
	return catchup.NewServer(catchup.ServerConfig{Members: r.members, Self: r.config.Self, Actions: &r.output.Actions, Egress: r.config.Egress}, catchup.ServerEnv{
		GetHeader:             r.getHeader,
		GetHighestCertificate: r.downloader.GetHighestCertificate,
		GetCertificateMessage: r.downloader.GetCertificateMessage,
		ReadCheckpoint:        func(number uint64) ([]byte, bool) { return r.config.Store.ReadCheckpoint(number) },
		IsSubscriber: func(peer protocol.ValidatorIndex) bool {
			_, isSubscriber := slices.BinarySearch(r.leases.GetLessees(r.getClosingEpoch().GetNumber(), r.getOpenEpoch().GetNumber()), peer)
			return isSubscriber
		},
	})
}

func (r *Replica) handleCertificate(number uint64) {
	if number > r.header.Number+1 {
		r.recovery.RecordLag(number)
	}
	r.voter.MarkCertified(number) // R7
}

func (r *Replica) countEpochBytes() (maxBytes int) {
	for _, epoch := range r.fastPath.GetEpochs() {
		heldBytes := 0
		for index := range epoch.GetBatchers() {
			for _, batch := range epoch.GetBatches(index) {
				heldBytes += len(batch.Encoded)
			}
		}
		maxBytes = max(maxBytes, heldBytes)
	}
	return maxBytes
}
