package adversary

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// withholdsBroadcast reports whether this leader keeps a checkpoint payload from the broadcast.
// A censor never proposes. An equivocator sends two proposals by unicast. In every other epoch,
// the other liars withhold the certificate, and the honest validators must form one of their own.
func (l *Liar) withholdsBroadcast(topic broadcast.Topic) bool {
	switch {
	case topic.Kind == checkpoint.TopicEnvelope && l.mode == scenario.FaultyEquivocate:
		if l.equivocatedEpoch != topic.Epoch {
			l.equivocatedEpoch = topic.Epoch
			// The replica hands out its proposal on request, and tamperWithCheckpoint takes it from there.
			l.pending.Send(wire.NewMessage(checkpoint.KindEnvelopeRequest, topic.Epoch, uint64(topic.Index)), l.config.Self)
		}
		return true
	case topic.Kind == checkpoint.TopicEnvelope:
		return l.mode == scenario.FaultyCensor
	default:
		return topic.Kind == checkpoint.TopicCertificate && topic.Epoch%2 == 0
	}
}

// tamperWithCheckpoint reports whether the liar drops or replaces a checkpoint message.
func (l *Liar) tamperWithCheckpoint(message protocol.Message) bool {
	switch wire.Kind(message.Payload[0]) {
	case checkpoint.KindReport:
		if message.To[0] == l.config.Self {
			return false
		}
		l.forgeReport(message)
		return true
	case checkpoint.KindEnvelope:
		if l.mode == scenario.FaultyEquivocate && message.To[0] == l.config.Self {
			l.sendTwoProposals(message.Payload)
		}
		return l.mode == scenario.FaultyEquivocate || l.mode == scenario.FaultyCensor
	case checkpoint.KindVote:
		return !l.plot.isFaulty(message.To[0]) // only a faulty leader gets the liars' votes
	default:
		return false
	}
}

// forgeReport reports, by rank, a lock on everything, no vote at all, a lock on every other entry,
// or an invented chain. The clock is an hour off.
func (l *Liar) forgeReport(message protocol.Message) {
	const behaviorCount, maxExceptionCount = 4, 32
	network := l.members
	decoded, err := checkpoint.DecodeReportMessage(network, l.config.Self, message.Payload)
	if err != nil || decoded.Epoch != l.config.Ledger.GetHeader().Number+1 {
		return
	}
	report := l.BuildReport(l.now.Add(time.Duration(1-2*(l.rank/behaviorCount%2)) * time.Hour))
	for laneIndex := range report.Lanes {
		section := &report.Lanes[laneIndex]
		for height := range section.Batches {
			batch := checkpoint.BatchReport{Level: checkpoint.LevelLock}
			switch l.rank % behaviorCount {
			case 1:
				batch.Level = checkpoint.LevelNone
			case 2:
				for index := l.random.IntN(2); index < maxExceptionCount; index += 1 + l.random.IntN(2) {
					batch.Exceptions = append(batch.Exceptions, checkpoint.Exception{Index: index})
				}
			case 3:
				section.ChainHash[0] = byte(l.rank)
			}
			section.Batches[height] = batch
		}
	}
	decoded.Report, decoded.ForkProofs = checkpoint.SignReport(network, l.config.Keyring, l.config.Self, decoded.Epoch, report), nil
	l.pending.Send(decoded.Encode(), message.To...)
}

// sendTwoProposals sends the proposal to half the validators, and one with another report of its own to the rest.
func (l *Liar) sendTwoProposals(message []byte) {
	reader := wire.NewReader(message[1:])
	epoch := reader.ReadUvarint()
	envelope, err := checkpoint.DecodeEnvelope(reader.ReadRemaining())
	if err != nil {
		return
	}
	draft, err := checkpoint.DecodeDraft(l.members, envelope.Proposal)
	if err != nil {
		return
	}
	for index, report := range draft.Reports { // The proposal holds only half of each signature.
		if decoded, err := checkpoint.DecodeReportMessage(l.members, report.Signer, l.reports[report.Signer]); err == nil {
			draft.Reports[index] = decoded.Report
		}
	}
	changed := max(0, slices.IndexFunc(draft.Reports, func(report *checkpoint.SignedReport) bool { return report.Signer == l.config.Self }))
	if draft.Reports[changed].Signer == l.config.Self {
		draft.Reports[changed] = checkpoint.SignReport(l.members, l.config.Keyring, l.config.Self, epoch, checkpoint.Report{})
	} else {
		draft.Reports = draft.Reports[1:]
	}
	draft.AggregateSignatures(l.members.NetworkID, l.config.Keyring)
	envelope.Proposal = draft.Encode()
	first, second := partitionValidators(l.listOthers(), isInHalf)
	l.pending.Send(message, first...)
	l.pending.Send(append(wire.NewMessage(checkpoint.KindEnvelope, epoch), envelope.Encode()...), second...)
}
