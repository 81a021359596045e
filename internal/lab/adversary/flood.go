package adversary

import (
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// floodedPeerCount peers get each kind of useless request in every tick.
	floodedPeerCount = 2
	unfundedLifetime = time.Minute
	// rivalSequenceCount is the number of coins that all flooding batchers pack in every epoch.
	rivalSequenceCount = 1 << 32
)

// unfundedKey is the wallet without funds that all flooding liars share.
var unfundedKey = payment.NewKey([32]byte{'f', 'l', 'o', 'o', 'd'})

// signUnfundedPayment returns a validly signed payment of unfundedKey. Two results with one sequence are rivals.
func (l *Liar) signUnfundedPayment(sequence uint64) payment.Signed {
	signed, _ := unfundedKey.Sign(l.members.NetworkID, payment.Payment{
		Payer: unfundedKey.GetAddress(), Sequence: sequence, Payee: l.config.Ledger.GetKey(0),
		Amount: 1 + uint64(l.random.Uint32()), ExpiresAt: uint64(l.now.Add(unfundedLifetime).Unix()),
	})
	return signed
}

// appendUnfundedPayments fills a batch to the most that the other validators relay.
//
// Two rivals in one chain would end the lane. So the sequence follows from the height and the index, which makes
// half of the entries rivals of those in the previous epoch and in other flooding lanes: the most that a status must list.
func (l *Liar) appendUnfundedPayments(payments []lane.Payment) []lane.Payment {
	limit := l.members.MaxBatchPayments
	for affordableCount := l.countAffordablePayments(); len(payments) < affordableCount; {
		// The lanes agree on which entries are rivals, and the pattern has no runs to compress.
		sequence := uint64(l.lane.tip.Height*limit + len(payments))
		if sequence*0x9e3779b97f4a7c15>>63 == 0 {
			sequence = l.drawUnusedSequence()
		}
		signed := l.signUnfundedPayment(sequence)
		payments = append(payments, lane.NewPayment(l.members.NetworkID, &signed))
	}
	return payments
}

// countAffordablePayments allows for an unfunded payment, which names its payer by key, having 1.4 times the size of a typical one.
func (l *Liar) countAffordablePayments() int {
	return min(l.members.MaxBatchPayments, l.lane.budget.CountPayments(l.now)*2/3)
}

func (l *Liar) drawUnusedSequence() uint64 { return rivalSequenceCount + l.random.Uint64()>>24 }

// floodPeers sends leases, forwards, attestation requests, pulls and random bytes.
func (l *Liar) floodPeers() {
	applied := l.config.Ledger.GetHeader()
	unfunded := l.signUnfundedPayment(l.drawUnusedSequence())
	noise := make([]byte, 1+l.random.IntN(256))
	for index := range noise {
		noise[index] = byte(l.random.Uint32())
	}
	noise[0] %= byte(wire.KindLastStateSync)
	for _, payload := range [][]byte{
		append(wire.NewMessage(wire.KindLease, applied.Number/8+1), make([]byte, len(protocol.VRFProof{})+1)...),
		unfunded.AppendFields(wire.NewMessage(wire.KindAttestationRequest)),
		wire.NewMessage(wire.KindBatchRequest, applied.Number+2, uint64(l.random.IntN(l.members.LaneCount)), 0, 8),
		wire.NewMessage(wire.KindProgressRequest, l.random.Uint64()),
		wire.NewMessage(wire.KindCertificateRequest, 0),
		wire.NewMessage(wire.KindBundleRequest, applied.Number),
		noise,
	} {
		peers := make([]protocol.ValidatorIndex, floodedPeerCount)
		for index := range peers {
			peers[index] = protocol.ValidatorIndex(l.random.IntN(len(l.members.Validators)))
		}
		l.pending.Send(payload, peers...)
	}
	l.pending.Send(batcher.EncodeForward(&unfunded), applied.Schedule.Batchers[1][l.random.IntN(l.members.LaneCount)])
}
