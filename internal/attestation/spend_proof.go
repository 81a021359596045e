package attestation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// verifiedProofBytesPerSecond is available to any peer, and as much again is divided equally among the peers that need more.
	verifiedProofBytesPerSecond = 256 << 10
	// minProofCostBytes is the least charge for a proof.
	minProofCostBytes = 1 << 10
	// maxReceiptPathLength covers a payment count of 32 bits.
	maxReceiptPathLength = 32
)

// SpendProof shows what has spent a coin. With it, attestors that have forgotten the coin
// can attest the refusal of a rival, and so the terminal needs neither the spender nor its receipt.
type SpendProof struct {
	Spender payment.Payment
	Receipt payment.Receipt
}

// Encode returns the message that asks an attestor for the outcome of rival.
func (p *SpendProof) Encode(rival *payment.Payment) []byte {
	message := wire.NewMessage(wire.KindSpendProof, p.Receipt.Epoch, uint64(p.Receipt.LeafIndex))
	message = wire.AppendBytes(wire.AppendBytes(message, rival.AppendEncoded(nil)), p.Spender.AppendEncoded(nil))
	message = wire.AppendUvarint(message, uint64(len(p.Receipt.Path)))
	for _, node := range p.Receipt.Path {
		message = append(message, node[:]...)
	}
	return wire.AppendBytes(wire.AppendBytes(message, p.Receipt.Header), p.Receipt.Certificate)
}

func decodeSpendProof(members payment.NetworkID, message []byte) (proof SpendProof, rival payment.Payment, isValid bool) {
	reader := wire.NewReader(message[1:])
	proof.Receipt.Epoch, proof.Receipt.LeafIndex = reader.ReadUvarint(), uint32(reader.ReadUvarint())
	for _, decoded := range []*payment.Payment{&rival, &proof.Spender} {
		var err error
		if *decoded, _, err = payment.DecodePayment(reader.ReadBytes()); err != nil {
			reader.Fail()
		}
	}
	// R6: the ID of a ranged spender does not cover its coin, so the receipt must.
	proof.Receipt.Sequence = proof.Spender.GetLeafSequence()
	proof.Receipt.PaymentID, proof.Receipt.Path = proof.Spender.ComputeID(members), make([]payment.Hash, reader.ReadInt(maxReceiptPathLength))
	for level := range proof.Receipt.Path {
		reader.ReadInto(proof.Receipt.Path[level][:])
	}
	proof.Receipt.Header, proof.Receipt.Certificate = reader.ReadBytes(), reader.ReadBytes()
	return proof, rival, reader.Finish() == nil
}

// SpendProofVerifier handles the messages of SpendProof.Encode for an Attestor.
type SpendProofVerifier struct {
	attestor         *Attestor
	getConfiguration func(epoch uint64) *membership.Configuration
	shared           *peerbudget.Budget
	// paidAt holds, for each peer with a proof beyond shared, the time at which its share has covered that proof.
	// A fixed share for each of 2,000 validators would take 10 minutes.
	paidAt map[protocol.ValidatorIndex]time.Time
}

// NewSpendProofVerifier returns a SpendProofVerifier. getConfiguration is membership.History.GetConfiguration.
func NewSpendProofVerifier(attestor *Attestor, getConfiguration func(epoch uint64) *membership.Configuration) *SpendProofVerifier {
	return &SpendProofVerifier{
		attestor: attestor, getConfiguration: getConfiguration,
		shared: peerbudget.New(peerbudget.Limits{Shared: verifiedProofBytesPerSecond, Period: time.Second}),
		paidAt: map[protocol.ValidatorIndex]time.Time{},
	}
}

func (v *SpendProofVerifier) chargeProof(now time.Time, from protocol.ValidatorIndex, sizeBytes int) (isAdmitted bool) {
	costBytes := max(sizeBytes, minProofCostBytes)
	if v.shared.Renew(now); v.shared.GetAvailable(from) > 0 {
		v.shared.Charge(from, costBytes)
		return true
	}
	if v.paidAt[from].After(now) {
		return false
	}
	maps.DeleteFunc(v.paidAt, func(_ protocol.ValidatorIndex, paidAt time.Time) bool { return !paidAt.After(now) })
	v.paidAt[from] = now.Add(time.Duration(costBytes) * time.Second / verifiedProofBytesPerSecond * time.Duration(len(v.paidAt)+1))
	return true
}

// HandleProof verifies a proof in a job. A valid one counts as a request for the outcome of its rival.
func (v *SpendProofVerifier) HandleProof(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if !v.chargeProof(now, from, len(message)) {
		return
	}
	config, members := &v.attestor.config, v.attestor.config.Members
	proof, rival, isValid := decodeSpendProof(members.NetworkID, slices.Clone(message))
	if !isValid {
		return
	}
	present, keyring := v.getConfiguration(config.GetHeader().Number+1), protocol.GetCurrentKeyring(config.Keyring)
	config.Actions.StartJob(protocol.JobService, func() protocol.Completion {
		spender := lane.NewPayment(members.NetworkID, &payment.Signed{Payment: proof.Spender})
		err := v.verifyReceipt(present, keyring, spender.ID, &proof.Receipt)
		return func(now time.Time) {
			if err == nil { // R6
				config.Watcher.RecordProvenSpend(finality.Finalized{Payment: &spender, Epoch: proof.Receipt.Epoch})
				asked := new(lane.NewPayment(members.NetworkID, &payment.Signed{Payment: rival}))
				config.Watcher.ProveUnpaid(asked, spender.Sequence)
				v.attestor.HandleRequest(now, from, EncodeRequest(asked))
			}
		}
	})
}

// verifyReceipt runs in a job. keyring has the keys of present.
func (v *SpendProofVerifier) verifyReceipt(present *membership.Configuration, keyring protocol.Keyring, id payment.ID, proof *payment.Receipt) error {
	header, err := receipt.VerifyPath(present.NetworkID, id, proof)
	if err != nil {
		return err
	}
	signers := v.getConfiguration(header.Number + 1)
	if maxSize := agreement.GetMaxCertificateSize(len(signers.Validators)); len(proof.Certificate) > maxSize {
		return fmt.Errorf("certificate has %d bytes, expected at most %d", len(proof.Certificate), maxSize)
	}
	if signers.Number < present.Number {
		return receipt.VerifyEarlierHeader(signers, present, keyring, header, proof.Certificate)
	}
	return receipt.VerifyHeader(present.NetworkID, present.Parameters.Quorum, keyring, header, proof.Certificate)
}
