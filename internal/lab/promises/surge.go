package promises

import (
	"math/rand/v2"

	"voltra.dev/voltra/payment"
)

// presignedPayment is a KindSurge payment that lacks only its scheduled time.
type presignedPayment struct {
	spend  Payment
	signed payment.Signed
}

// presignSurge signs Config.PresignedCount payments from the last wallets. Signing during a surge
// of tens of thousands of payments/s would saturate the recorder, whose delay counts as the validators'.
func (r *Recorder) presignSurge() []presignedPayment {
	payments := make([]presignedPayment, r.config.PresignedCount)
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(r.getFirstPresignedPayer())))
	shops := newShopDistribution(random)
	for index := range payments {
		payments[index].spend = r.drawPayment(random, shops, r.getFirstPresignedPayer()+uint32(index))
		payments[index].spend.Kind = KindSurge
	}
	runInParallel(len(payments), func(index int) {
		payments[index].signed = r.signWithLifetime(&payments[index].spend, paymentLifetime)
	})
	return payments
}

func (r *Recorder) getFirstPresignedPayer() uint32 {
	return uint32(r.config.FirstWallet + r.config.WalletCount - r.config.PresignedCount)
}
