package adversary_test

import (
	"bytes"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// behavior is something that the output of a validator shows.
type behavior string

// Lies, which no honest validator sends.
const (
	decidesOneRival       behavior = "a status decides one entry of a batch that it only prefers"
	sendsTwoStatuses      behavior = "recipients get different statuses in one tick"
	claimsLaterView       behavior = "a status names a later view"
	floodsExceptions      behavior = "a status has 12 exceptions in a decided batch"
	forksLane             behavior = "two batches have one height"
	splitsBatch           behavior = "a batch goes to only some validators"
	packsUnfunded         behavior = "a batch holds payments of the liar's own unfunded wallet"
	packsVoid             behavior = "a batch holds a void that no gateway has forwarded"
	forwardsUnfunded      behavior = "a batcher gets a payment of that wallet"
	requestsUnfunded      behavior = "peers are asked to attest a payment of that wallet"
	corruptsShard         behavior = "a relayed shard differs from the received one"
	corruptsCertificate   behavior = "a served certificate is invalid"
	forgesClock           behavior = "a report's clock is an hour off"
	sendsTwoProposals     behavior = "recipients get different proposals"
	attestsOpposite       behavior = "an attestation refuses a payment without a rival"
	attestsWithoutSigning behavior = "an attestation has an invalid signature"
	forgesOutcome         behavior = "a reply has one signature in several names"
	forgesDecline         behavior = "a reply declines a funded payment"
	stallsRequest         behavior = "a request ends without its payment being forwarded"
	claimsFarAhead        behavior = "a progress reply names a checkpoint far ahead"
	claimsGenesis         behavior = "a progress reply names the genesis after a checkpoint"
)

// Duties, which liars omit.
const (
	claimsAnyBatch        behavior = "a status covers a batch"
	votesForBatch         behavior = "a status votes for a batch"
	packsForCensoredHalf  behavior = "a batch holds a payment that only censored gateways forwarded"
	relaysShard           behavior = "a shard is relayed unchanged"
	broadcastsProposal    behavior = "a proposal is broadcast"
	broadcastsCertificate behavior = "the certificate of an even epoch is broadcast"
	votesForHonestLeader  behavior = "a checkpoint vote goes to an honest leader"
)

// recorder wraps a Liar, and classifies its output without reading its state.
type recorder struct {
	*adversary.Liar
	config    replica.Config
	faulty    []protocol.ValidatorIndex
	now       time.Time
	behaviors map[behavior]bool

	unfundedPayer  payment.Address
	receiver       *broadcast.Broadcaster
	receivedShards map[string]bool
	batches        map[broadcast.Topic]bool
	isCensored     map[payment.Signature]bool // by forwarded payment
	isForwarded    map[payment.ID]bool
}

func newRecorder(liar *adversary.Liar, config replica.Config, faulty []protocol.ValidatorIndex) *recorder {
	r := &recorder{
		Liar: liar, config: config, faulty: faulty, behaviors: map[behavior]bool{}, unfundedPayer: adversary.UnfundedKey.GetAddress(),
		receivedShards: map[string]bool{}, batches: map[broadcast.Topic]bool{}, isCensored: map[payment.Signature]bool{}, isForwarded: map[payment.ID]bool{},
	}
	r.receiver = broadcast.New(broadcast.Config{
		NetworkID: config.Genesis.NetworkID, Self: r.getPeer(), ValidatorCount: len(config.Genesis.Validators), MaxMessageBytes: config.MaxMessageBytes,
		Keyring: config.Keyring, Actions: &protocol.Actions{}, Deliver: r.inspectBatch,
		Authorize: func(protocol.ValidatorIndex, broadcast.Topic, int) broadcast.Verdict { return broadcast.Accept },
	})
	return r
}

func (r *recorder) getPeer() protocol.ValidatorIndex {
	return (r.config.Self + 1) % protocol.ValidatorIndex(len(r.config.Genesis.Validators))
}

func (r *recorder) recordIf(shown behavior, isShown bool) {
	r.behaviors[shown] = r.behaviors[shown] || isShown
}

// Tick also sends the requests of a restarting peer.
func (r *recorder) Tick(now time.Time) time.Time {
	if r.now = now; r.config.Ledger.GetHeader().Number > 0 {
		r.Liar.HandleMessage(now, r.getPeer(), wire.NewMessage(wire.KindProgressRequest, 1))
		r.Liar.HandleMessage(now, r.getPeer(), wire.NewMessage(wire.KindCertificateRequest, 0))
	}
	return r.Liar.Tick(now)
}

func (r *recorder) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	switch wire.Kind(message[0]) {
	case wire.KindShard:
		r.receivedShards[string(message)] = true
	case wire.KindForward:
		signed, _ := batcher.DecodeForward(message)
		wasCensored, isKnown := r.isCensored[signed.Signature]
		r.isCensored[signed.Signature] = adversary.IsInHalf(from) && (wasCensored || !isKnown)
	}
	r.Liar.HandleMessage(now, from, message)
}

func (r *recorder) TakeOutput() *replica.Output {
	output := r.Liar.TakeOutput()
	payloads, recipientCounts := map[wire.Kind][][]byte{}, map[broadcast.Topic]int{}
	for _, message := range slices.Concat(output.Messages, output.SyncedMessages) {
		kind := wire.Kind(message.Payload[0])
		r.recordIf(requestsUnfunded, kind == wire.KindAttestationRequest && bytes.Contains(message.Payload, r.unfundedPayer[:]))
		// The random bytes of a flood can start with any kind.
		if len(message.To) == 0 || len(message.To) == adversary.FloodedPeerCount && kind != wire.KindShard {
			continue
		}
		payloads[kind] = append(payloads[kind], message.Payload)
		r.inspectMessage(message)
		if origin, topic, _ := broadcast.PeekShard(message.Payload); kind == wire.KindShard && origin == r.config.Self && topic.Kind == broadcast.TopicBatch {
			recipientCounts[topic] += len(message.To)
		}
	}
	for _, count := range recipientCounts {
		r.recordIf(splitsBatch, count < len(r.config.Genesis.Validators)*3/4)
	}
	r.recordIf(sendsTwoStatuses, len(slices.CompactFunc(payloads[wire.KindStatus], bytes.Equal)) > 1)
	r.recordIf(sendsTwoProposals, len(slices.CompactFunc(payloads[checkpoint.KindEnvelope], bytes.Equal)) > 1)
	for _, reply := range output.Replies {
		attestations := reply.Attestations
		r.recordIf(forgesOutcome, len(attestations) > 1 && attestations[0].Signature == attestations[1].Signature)
		r.recordIf(forgesDecline, reply.Decline == gateway.DeclineInsufficientFunds)
		r.recordIf(stallsRequest, reply.Decline == "" && reply.Outcome.Status == payment.StatusPending && !r.isForwarded[reply.Outcome.ID])
	}
	return output
}

func (r *recorder) inspectMessage(message protocol.Message) {
	network, payload := r.config.Membership.GetConfiguration(0), message.Payload
	switch wire.Kind(payload[0]) {
	case wire.KindStatus:
		if status, err := snow.DecodeStatus(payload); err == nil {
			r.inspectStatus(status)
		}
	case wire.KindShard:
		r.inspectShard(payload)
	case wire.KindForward:
		signed, _ := batcher.DecodeForward(payload)
		r.isForwarded[signed.ComputeID(network.NetworkID)] = true
		r.recordIf(forwardsUnfunded, signed.Payer == r.unfundedPayer)
	case wire.KindAttestations:
		if decoded, err := attestation.DecodeMessage(payload); err == nil && len(decoded.Outcomes) > 0 {
			r.recordIf(attestsOpposite, decoded.Outcomes[0].Status == payment.StatusRefused)
			r.recordIf(attestsWithoutSigning, decoded.Signature != r.config.Keyring.Sign(decoded.ComputeDigest(network.NetworkID)))
		}
	case wire.KindCertificate:
		certificate, err := agreement.DecodeCertificate(payload[1:])
		r.recordIf(corruptsCertificate, err != nil || certificate.Verify(network.NetworkID, network.Parameters.Quorum, r.config.Keyring) != nil)
	case wire.KindProgress:
		reader := wire.NewReader(payload[1:])
		nonce, number := reader.ReadUvarint(), reader.ReadUvarint()
		r.recordIf(claimsGenesis, nonce == 1 && number == 0)
		r.recordIf(claimsFarAhead, nonce == 1 && number > 1000)
	case checkpoint.KindReport:
		if decoded, err := checkpoint.DecodeReportMessage(network, r.config.Self, payload); err == nil {
			r.recordIf(forgesClock, time.UnixMilli(int64(decoded.Report.ClockMillis)).Sub(r.now).Abs() > 59*time.Minute)
		}
	case checkpoint.KindVote:
		r.recordIf(votesForHonestLeader, !slices.Contains(r.faulty, message.To[0]))
	}
}

func (r *recorder) inspectStatus(status *snow.Status) {
	beta := snow.Confidence(r.config.Genesis.Parameters.Beta)
	r.recordIf(claimsLaterView, status.View >= r.GetStatus().View+3)
	for _, section := range status.Lanes {
		for _, claim := range section.Claims {
			r.recordIf(claimsAnyBatch, true)
			r.recordIf(votesForBatch, claim.Confidence >= snow.Voted)
			r.recordIf(floodsExceptions, claim.Confidence == beta && len(claim.Exceptions) == 12)
			r.recordIf(decidesOneRival, claim.Confidence == snow.Preferred &&
				slices.ContainsFunc(claim.Exceptions, func(exception snow.Exception) bool { return exception.Confidence == beta }))
		}
	}
}

func (r *recorder) inspectShard(payload []byte) {
	switch origin, topic, isValid := broadcast.PeekShard(payload); {
	case !isValid:
	case origin != r.config.Self:
		r.recordIf(relaysShard, r.receivedShards[string(payload)])
		r.recordIf(corruptsShard, !r.receivedShards[string(payload)])
	case topic.Kind == broadcast.TopicBatch:
		r.receiver.HandleShard(r.now, origin, payload)
	default:
		r.recordIf(broadcastsProposal, topic.Kind == checkpoint.TopicEnvelope)
		r.recordIf(broadcastsCertificate, topic.Kind == checkpoint.TopicCertificate && topic.Epoch%2 == 0)
	}
}

// inspectBatch receives each distinct batch of the liar once.
func (r *recorder) inspectBatch(_ time.Time, _ protocol.ValidatorIndex, topic broadcast.Topic, encoded []byte) {
	r.recordIf(forksLane, r.batches[topic])
	r.batches[topic] = true
	r.recordIf(packsUnfunded, bytes.Contains(encoded, r.unfundedPayer[:]))
	if sealed, err := lane.ParseSealed(r.config.Genesis.NetworkID, encoded); err == nil {
		batch, err := sealed.Decode(r.config.Genesis.NetworkID, r.config.Ledger, r.config.Ledger.GetHeader().AccountCount)
		r.recordIf(packsVoid, err == nil && len(batch.Voids) > 0)
	}
	for signature, isCensored := range r.isCensored {
		r.recordIf(packsForCensoredHalf, isCensored && bytes.Contains(encoded, signature[:32])) // A batch keeps only R.
	}
}
