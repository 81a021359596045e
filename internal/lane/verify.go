package lane

import (
	"fmt"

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
}

// IsExpired reports whether a payment with the given expires_at is expired at a checkpoint time (R11).
func IsExpired(expiresAt, timeMillis uint64) bool { return expiresAt <= timeMillis/1000 }

// DecodeBatch decodes sealed and checks the caps and the expiries. The batch is valid
// if the batcher's signature and those of CollectSignatures are valid too.
func (r Rules) DecodeBatch(sealed *Sealed, keys KeySource) (*Batch, error) {
	if sealed.PaymentCount > r.MaxBatchPayments || sealed.Height >= r.MaxEpochBatches {
		return nil, fmt.Errorf("batch at height %d with %d payments exceeds the caps of %d batches and %d payments",
			sealed.Height, sealed.PaymentCount, r.MaxEpochBatches, r.MaxBatchPayments)
	}
	batch, err := sealed.Decode(r.NetworkID, keys, r.AccountCount)
	if err != nil {
		return nil, err
	}
	for index := range batch.Payments {
		packed := &batch.Payments[index]
		if IsExpired(packed.ExpiresAt, r.TimeMillis) {
			return nil, fmt.Errorf("payment %d has expires_at %d, not after the checkpoint time of %d ms", index, packed.ExpiresAt, r.TimeMillis)
		}
		if packed.ExpiresAt > payment.MaxExpiresAt {
			return nil, fmt.Errorf("payment %d has expires_at %d, expected at most %d", index, packed.ExpiresAt, payment.MaxExpiresAt)
		}
	}
	return batch, nil
}

// CollectSignatures adds to group the payers' signatures, and those that authorize the voids.
func (b *Batch) CollectSignatures(group *edverify.Group) {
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
