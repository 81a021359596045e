package adversary

import (
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// floodedPeerCount peers get each kind of useless request in every tick.
	floodedPeerCount = 2
	unfundedLifetime = time.Minute
)

type floodState struct {
	key           *payment.Key
	unfundedCount uint64
}

// signUnfundedPayment returns a validly signed payment of a wallet without funds. Every other one is a rival of the one before.
func (l *Liar) signUnfundedPayment() payment.Signed {
	if l.flood.key == nil {
		l.flood.key = payment.NewKey(l.config.Seed)
	}
	l.flood.unfundedCount++
	signed, _ := l.flood.key.Sign(l.config.Genesis.NetworkID, payment.Payment{
		Payer: l.flood.key.GetAddress(), Sequence: l.flood.unfundedCount / 2, Payee: l.config.Ledger.GetKey(0),
		Amount: l.flood.unfundedCount, ExpiresAt: uint64(l.now.Add(unfundedLifetime).Unix()),
	})
	return signed
}

// appendUnfundedPayments fills a batch to the most that the other validators relay.
func (l *Liar) appendUnfundedPayments(payments []lane.Payment) []lane.Payment {
	interval := max(l.config.Timing.BatchInterval, l.config.Timing.Tick)
	limit := l.config.Genesis.MaxBatchPayments
	for len(payments) < min(limit, limit*int(interval)/int(lane.BudgetInterval)*4/5) {
		signed := l.signUnfundedPayment()
		payments = append(payments, lane.NewPayment(l.config.Genesis.NetworkID, &signed))
	}
	return payments
}

// floodPeers sends leases, forwards, attestation requests, pulls and random bytes.
func (l *Liar) floodPeers() {
	applied := l.config.Ledger.GetHeader()
	unfunded := l.signUnfundedPayment()
	noise := make([]byte, 1+l.random.IntN(256))
	for index := range noise {
		noise[index] = byte(l.random.Uint32())
	}
	noise[0] %= byte(wire.KindLastStateSync)
	for _, payload := range [][]byte{
		append(wire.NewMessage(wire.KindLease, applied.Number/8+1), make([]byte, len(protocol.VRFProof{}))...),
		unfunded.AppendFields(wire.NewMessage(wire.KindAttestationRequest)),
		wire.NewMessage(wire.KindBatchRequest, applied.Number+2, uint64(l.random.IntN(l.config.Genesis.LaneCount)), 0, 8),
		wire.NewMessage(wire.KindProgressRequest, l.random.Uint64()),
		wire.NewMessage(wire.KindCertificateRequest, 0),
		wire.NewMessage(wire.KindBundleRequest, applied.Number),
		noise,
	} {
		peers := make([]protocol.ValidatorIndex, floodedPeerCount)
		for index := range peers {
			peers[index] = protocol.ValidatorIndex(l.random.IntN(len(l.config.Genesis.Validators)))
		}
		l.pending.Send(payload, peers...)
	}
	l.pending.Send(gateway.EncodeForward(&unfunded), applied.Schedule.Batchers[1][l.random.IntN(l.config.Genesis.LaneCount)])
}
