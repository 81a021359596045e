package lane

import (
	"errors"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/payment"
)

// Rules holds what the genesis and checkpoint e-2 fix about the batches of epoch e.
type Rules struct {
	NetworkID        payment.NetworkID
	MaxBatchPayments int
	MaxEpochBatches  int
	AccountCount     uint32
	TimeMillis       uint64
	TimeFloorMillis  uint64
	CaptureGrace     payment.CaptureGrace
	// MaxBatchRecords limits the sum of Payment.CountRecords in one batch, and so the size of the settled set (R17).
	MaxBatchRecords int
	// AllowsSecretVoids holds while checkpoint e-2 has a header of version 1, so that an upgrade makes no signed batch invalid.
	AllowsSecretVoids bool
	// ReleasesNeedTime holds from wire version 10 on. Clocks that were ahead can have left the floor after the corrected time (R25).
	ReleasesNeedTime bool
}

// These errors are results of Rules.CheckEntry.
var (
	ErrExpired         = errors.New("expires_at is not after the checkpoint time, or last_epoch is before the epoch")
	ErrLastEpochTooFar = fmt.Errorf("last_epoch is more than %d epochs ahead", payment.MaxLifetimeEpochs)
	ErrReserveLocked   = errors.New("the time or its floor has not reached the time that the release names, or captures have a grace after an outage")
)

// IsExpired reports whether a payment with the given expires_at is expired at a checkpoint time (R11).
func IsExpired(expiresAt, timeMillis uint64) bool { return expiresAt <= timeMillis/1000 }

// IsPastDeadline reports whether neither spend nor its void can have an entry in epoch or a later one (R6).
// timeFloorMillis is that of checkpoint epoch-2.
func IsPastDeadline(spend *payment.Payment, epoch, timeFloorMillis uint64) bool {
	if spend.IsRanged() {
		return epoch > spend.LastEpoch
	}
	return IsExpired(spend.ExpiresAt, timeFloorMillis)
}

// CheckEntry returns why a batch of epoch, which is that of the rules, cannot hold a payment or the entry of a void.
func (r Rules) CheckEntry(entry *Payment, epoch uint64) error {
	timeMillis := r.TimeMillis
	if entry.Kind == payment.KindCapture { // R25
		timeMillis = r.getCaptureTimeMillis()
	}
	if IsPastDeadline(&entry.Payment, epoch, r.TimeFloorMillis) || !entry.IsVoid() && IsExpired(entry.ExpiresAt, timeMillis) {
		return ErrExpired
	}
	lastEpoch := entry.LastEpoch
	for replaced := range entry.Replaced.IterateKeys() {
		lastEpoch = max(lastEpoch, replaced.LastEpoch)
	}
	if lastEpoch > epoch+payment.MaxLifetimeEpochs {
		return ErrLastEpochTooFar
	}
	if entry.Kind == payment.KindRelease && !IsExpired(entry.GetReleaseTime(), r.getReleaseTimeMillis()) { // R25
		return ErrReserveLocked
	}
	return nil
}

func (r Rules) getCaptureTimeMillis() uint64 {
	return 1000 * r.CaptureGrace.GetCaptureTime(r.TimeMillis/1000)
}

// getReleaseTimeMillis returns the latest time that a release can name.
func (r Rules) getReleaseTimeMillis() uint64 {
	if r.ReleasesNeedTime {
		r.TimeFloorMillis = min(r.TimeFloorMillis, r.TimeMillis)
	}
	if r.TimeMillis/1000 < r.CaptureGrace.EndsAt {
		return min(r.TimeFloorMillis, 1000*r.CaptureGrace.StartsAt)
	}
	return r.TimeFloorMillis
}

// DecodeBatch decodes sealed and checks the caps, the expiries and the signers. The batch is valid
// if the batcher's signature and those of CollectSignatures are valid too.
func (r Rules) DecodeBatch(sealed *Sealed, keys Authorities) (*Batch, error) {
	if sealed.PaymentCount > r.MaxBatchPayments || sealed.Height >= r.MaxEpochBatches {
		return nil, fmt.Errorf("batch at height %d with %d payments exceeds the caps of %d batches and %d payments",
			sealed.Height, sealed.PaymentCount, r.MaxEpochBatches, r.MaxBatchPayments)
	}
	batch, err := sealed.Decode(r.NetworkID, keys, r.AccountCount)
	if err != nil {
		return nil, err
	}
	if !r.AllowsSecretVoids && slices.ContainsFunc(batch.Voids, func(void Void) bool { return void.Authority == payment.AuthoritySecret }) {
		return nil, errors.New("batch has a void with the authority secret")
	}
	recordCount := 0
	for index := range batch.Payments {
		packed := &batch.Payments[index]
		if err := r.CheckEntry(packed, sealed.Epoch); err != nil {
			return nil, fmt.Errorf("payment %d has expires_at %d and last_epoch %d at the checkpoint time of %d ms: %w", index, packed.ExpiresAt, packed.LastEpoch, r.TimeMillis, err)
		}
		if recordCount += packed.CountRecords(); recordCount > r.MaxBatchRecords {
			return nil, fmt.Errorf("batch settles more than %d requests", r.MaxBatchRecords)
		}
		if packed.ExpiresAt > payment.MaxExpiresAt {
			return nil, fmt.Errorf("payment %d has expires_at %d, expected at most %d", index, packed.ExpiresAt, uint64(payment.MaxExpiresAt))
		}
	}
	if err := r.checkBatchAuthority(batch, keys); err != nil {
		return nil, err
	}
	return batch, nil
}

// CollectSignatures adds to group the signatures of the payments and their vouchers, and those that authorize the voids.
func (b *Batch) CollectSignatures(group *edverify.Group) {
	if len(b.vouchers) > 0 {
		group.AddSignatures(b.vouchers...)
	}
	if b.response != nil {
		items := group.AddAggregate(len(b.Payments), b.response)
		for index := range items {
			items[index] = b.Payments[index].GetSignatureItem()
		}
		return
	}
	for index := range b.Payments {
		if packed := &b.Payments[index]; !packed.IsVoid() {
			group.AddSignatures(packed.GetSignatureItem())
		}
	}
	for index := range b.Voids {
		group.AddSignatures(b.Voids[index].AppendSignatureItems(nil, b.Voids[index].TargetID)...)
	}
}

// VerifySignatures reports whether the signatures of CollectSignatures are valid.
func (b *Batch) VerifySignatures() bool {
	var group edverify.Group
	b.CollectSignatures(&group)
	return group.Verify()
}
