package catchup

import (
	"crypto/sha256"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// A certificate request is the requester's highest certificate number. Its answer is the sender's highest certificate, if that is higher.
const (
	// certificatePullDelay lets the broadcast deliver a certificate that a status has announced.
	certificatePullDelay    = 100 * time.Millisecond
	certificatePullInterval = 100 * time.Millisecond
	// certificateCooldown is the time between requests to one peer, so that liars cannot absorb them all.
	certificateCooldown = time.Second
)

// RecordCertificate acts on a verified certificate.
func (d *Downloader) RecordCertificate(now time.Time, certificate *agreement.Certificate) {
	if d.followChanges(); certificate.Epoch <= d.highest.Number {
		return
	}
	d.highest, d.highestMessage = recovery.HighestCertificate{Number: certificate.Epoch, Certificate: certificate, ReceivedAt: now}, nil
	d.claimants = d.claimants[:0]
	d.env.OnCertificate(certificate.Epoch)
}

// RecordClaim notes an unverified certificate number from a status, a lease ack or a progress message.
func (d *Downloader) RecordClaim(now time.Time, from protocol.ValidatorIndex, number uint64) {
	const maxClaimants = 256
	isFull := len(d.claimants) >= maxClaimants && d.findOwnProvider(from) == nil
	if number <= d.highest.Number || d.env.IsFaulty(from) || isFull || slices.Contains(d.claimants, from) {
		return
	}
	if len(d.claimants) == 0 {
		d.claimedAt = now
	}
	d.claimants = append(d.claimants, from)
}

// pullCertificate asks one claimant, or two at once if over a third of a sample's size have claimed, because the open
// epoch then probably needs this validator's votes. It prefers providers, which answer soon even if this validator's leases have ended.
func (d *Downloader) pullCertificate(now time.Time) {
	requestCount, delay := 1, certificatePullDelay
	if 3*len(d.claimants) > d.config.Members.Parameters.SampleSize {
		requestCount, delay = 2, 0
	}
	if now.Sub(d.claimedAt) < delay || now.Sub(d.pulledAt) < certificatePullInterval {
		return
	}
	for requestCount > 0 && len(d.claimants) > 0 {
		position := slices.IndexFunc(d.claimants, func(peer protocol.ValidatorIndex) bool { return d.findOwnProvider(peer) != nil })
		// Liars among the providers can claim without end, so half of the requests go to any claimant.
		if position < 0 || d.config.Random.IntN(2) == 0 {
			position = d.config.Random.IntN(len(d.claimants))
		}
		peer := d.claimants[position]
		d.claimants = slices.Delete(d.claimants, position, position+1)
		if now.Sub(d.certificateAskedAt[peer]) >= certificateCooldown {
			d.certificateAskedAt[peer], d.isAwaited[peer], d.pulledAt = now, true, now
			d.config.Actions.Send(wire.NewMessage(wire.KindCertificateRequest, d.highest.Number), peer)
			requestCount--
		}
	}
}

func (d *Downloader) verifyCertificate(members *membership.Configuration, certificate *agreement.Certificate) bool {
	getKey := func() protocol.Hash { return sha256.Sum256(append(certificate.Encode(), members.Hash[:]...)) }
	return protocol.Memoize(d.config.Cache, "pulled certificate", getKey, func() bool {
		return certificate.Verify(members.NetworkID, members.Parameters.Quorum, d.config.GetKeyring(members)) == nil
	})
}

func (d *Downloader) handlePulledCertificate(from protocol.ValidatorIndex, message []byte) {
	if !d.isAwaited[from] {
		return
	}
	delete(d.isAwaited, from)
	certificate, err := agreement.DecodeCertificate(message[1:])
	if err != nil || certificate.Epoch <= d.highest.Number {
		return
	}
	members := d.config.Membership.GetConfiguration(certificate.Epoch)
	d.config.Actions.StartJob(protocol.JobAgreement, func() protocol.Completion {
		isValid := d.verifyCertificate(members, certificate)
		return func(now time.Time) {
			if d.hasOtherSigners(members, certificate.Epoch) {
				return
			}
			if !isValid {
				d.env.MarkFaulty(from)
				return
			}
			if d.RecordCertificate(now, certificate); d.isMember(from) {
				d.appliedNumbers[from] = max(d.appliedNumbers[from], certificate.Epoch-1)
				d.env.OnPulledCertificate(now, from, certificate)
			}
		}
	})
}

// GetCertificateMessage returns the highest certificate as a wire.KindCertificate message, or nil at the genesis.
func (d *Downloader) GetCertificateMessage() []byte {
	if d.followChanges(); d.highestMessage == nil && d.highest.Certificate != nil {
		d.highestMessage = append([]byte{byte(wire.KindCertificate)}, d.highest.Certificate.Encode()...)
	}
	return d.highestMessage
}

// GetHighestCertificate returns the highest verified certificate.
func (d *Downloader) GetHighestCertificate() recovery.HighestCertificate { return d.highest }

// GetHighestNumber returns the number of the highest verified certificate.
func (d *Downloader) GetHighestNumber() uint64 { return d.highest.Number }

// HasClaims reports whether a peer that was not asked yet has announced a higher certificate.
func (d *Downloader) HasClaims() bool { return len(d.claimants) > 0 }
