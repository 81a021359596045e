package adversary

import (
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// forgeStatement sends nothing, an invalid signature, or a valid one of another statement, by rank.
// That statement excludes the first entries, or has another root.
func (l *Liar) forgeStatement(message protocol.Message) {
	if l.rank%4 < 2 {
		l.sendCorrupted(message)
		return
	}
	laneIndex, subject, group := certifier.DecodeStatement(message.Payload)
	if group.Excluded = nil; l.rank%4 == 2 {
		for index := range min(subject.LeafCount, batchcert.MaxExcludedCount) {
			group.Excluded = append(group.Excluded, index)
		}
	} else {
		subject.Root[0] ^= 1
	}
	group.Signatures[0].Value = l.config.Keyring.Sign(subject.ComputeDigest(l.members.NetworkID, group.Excluded))
	l.pending.Send(certifier.EncodeStatement(laneIndex, &subject, group), message.To...)
}

// tamperWithSignatures reports whether an aggregator drops or corrupts an answer. By rank, it sends nothing,
// an invalid signature, all but one message in intermittentStallDivisor to keep its gateways, or half of the messages.
func (l *Liar) tamperWithSignatures(message protocol.Message) bool {
	switch l.rank % 4 {
	case 2:
		return l.random.IntN(intermittentStallDivisor) == 0
	case 3:
		return l.random.IntN(2) == 0
	default:
		l.sendCorrupted(message)
		return true
	}
}

// forgeCertificate returns a batch certificate of outcome with this validator's signatures in every name.
func (l *Liar) forgeCertificate(outcome *payment.Outcome, attestors []protocol.ValidatorIndex) []byte {
	subject := batchcert.Subject{Epoch: outcome.Epoch, LeafCount: 1, Root: batchcert.HashLeaf(outcome.ID)}
	signature := l.config.Keyring.Sign(subject.ComputeDigest(l.members.NetworkID, nil))
	certificate := batchcert.Certificate{LeafCount: 1, Header: l.config.Ledger.GetHeader().Encode(), Groups: make([]batchcert.Group, 1)}
	for _, attestor := range attestors {
		certificate.Votes = append(certificate.Votes, batchcert.Vote{Validator: attestor, Signature: signature})
	}
	for position := range uint8(l.members.GetCommitteeRule().Threshold) {
		certificate.Groups[0].Signatures = append(certificate.Groups[0].Signatures, batchcert.Signature{Position: position, Value: signature})
	}
	return certificate.Encode()
}
