package adversary

import (
	"bytes"
	"slices"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// An attack draws on the resources of honest validators. A liar runs at most one, in addition to its lies.

const (
	// requestedPeerCount peers get a request of an attack in every tick.
	requestedPeerCount = 80
	// requestedBatchCount and requestedEntryCount fill one request.
	requestedBatchCount, requestedEntryCount = 16, 60
	// invalidBatchPercent of the validators, together with the liars, can withhold a threshold of attestations.
	invalidBatchPercent = 23
	// minPaddingBytes exceeds the bitmap of a full batch. Each liar adds its rank, so that no two bitmaps are equal.
	minPaddingBytes = 1024
	// The forwarded sequence numbers start sequenceGap after the next one of the wallet, and repeat after as many.
	sequenceGap = 8000
	// gapCoinsPerTick is the most coins that all liars together forward in a tick.
	gapCoinsPerTick = 50
)

// attackModes are dealt to the liars in turn in mode mixed. Those of a batcher come last,
// so that the first liars of a small network keep their lanes for rivals.
var attackModes = []scenario.FaultyMode{
	scenario.FaultyRepeatedRequests, scenario.FaultyGapForwards, scenario.FaultyPaddedStatuses,
	scenario.FaultyLargeEnvelopes, scenario.FaultyInvalidBatch, scenario.FaultyPrivateForks,
}

type attackState struct {
	mode scenario.FaultyMode
	// largestBatches holds the largest batch of each live epoch, by the epoch's parity.
	largestBatches [2]*lane.Batch
	// envelopeEpoch is the latest epoch for which large envelopes were sent.
	envelopeEpoch uint64
	tickCount     int
}

// getAttack returns the attack of the liar with the given rank.
func (p *Plot) getAttack(rank int) scenario.FaultyMode {
	switch {
	case p.Mode == scenario.FaultyMixed:
		return attackModes[rank%len(attackModes)]
	case slices.Contains(attackModes, p.Mode):
		return p.Mode
	default:
		return scenario.FaultyNone
	}
}

func (a *attackState) recordBatches(batches []*lane.Batch) {
	for _, batch := range batches {
		largest := &a.largestBatches[batch.Epoch%2]
		if *largest == nil || batch.Epoch > (*largest).Epoch || batch.PaymentCount > (*largest).PaymentCount {
			*largest = batch
		}
	}
}

// runAttack sends this tick's messages.
func (l *Liar) runAttack() {
	l.attack.tickCount++
	closingEpoch := l.config.Ledger.GetHeader().Number + 1
	switch l.attack.mode {
	case scenario.FaultyPrivateForks:
		if batch := l.attack.largestBatches[closingEpoch%2]; batch != nil && batch.Epoch == closingEpoch {
			item := append(wire.AppendUvarint(wire.AppendUvarint(nil, batch.Lane), batch.Height), batch.Hash[:]...)
			l.sendToRandomPeers(append(wire.NewMessage(checkpoint.KindEligibleRequest, closingEpoch), bytes.Repeat(item, requestedBatchCount)...))
		}
	case scenario.FaultyRepeatedRequests:
		if batch := l.attack.largestBatches[(closingEpoch+1)%2]; batch != nil && batch.PaymentCount > 0 {
			request := wire.NewMessage(wire.KindEntryAttestationRequest)
			for index := range requestedEntryCount {
				request = append(request, wire.NewMessage(0, batch.Epoch, uint64(batch.Lane), uint64(batch.Height), uint64(index%batch.PaymentCount))[1:]...)
			}
			l.sendToRandomPeers(request)
		}
	case scenario.FaultyLargeEnvelopes:
		l.broadcastLargeEnvelopes(closingEpoch)
	case scenario.FaultyGapForwards:
		l.forwardRivalsBehindGap()
	}
}

func (l *Liar) sendToRandomPeers(payload []byte) {
	validatorCount := len(l.members.Validators)
	peers, first := make([]protocol.ValidatorIndex, min(requestedPeerCount, validatorCount)), l.random.IntN(validatorCount)
	for offset := range peers {
		peers[offset] = protocol.ValidatorIndex((first + offset) % validatorCount)
	}
	l.pending.Send(payload, slices.DeleteFunc(peers, l.plot.isFaulty)...)
}

// broadcastLargeEnvelopes makes a scheduled leader send envelopes without a proposal as soon as the epoch closes:
// a very large one, and then the two roots that a topic allows, in a size that every validator relays.
func (l *Liar) broadcastLargeEnvelopes(epoch uint64) {
	view := slices.Index(l.config.Ledger.GetHeader().Schedule.Leaders, l.config.Self)
	if view < 0 || l.attack.envelopeEpoch == epoch {
		return
	}
	l.attack.envelopeEpoch = epoch
	validatorCount := len(l.members.Validators)
	relayedBytes := 128<<10 + 256*validatorCount
	for root, size := range []int{min(broadcast.MaxPayloadBytes, validatorCount*160<<10), relayedBytes, relayedBytes} {
		payload := make([]byte, size)
		payload[0], payload[size-1] = byte(view), byte(root)
		l.pending.Messages = append(l.pending.Messages, l.encoder.Encode(broadcast.Topic{Kind: checkpoint.TopicEnvelope, Epoch: epoch, Index: uint32(view)}, payload)...)
	}
}

// forwardRivalsBehindGap gives every lane another payment of one coin of the last test wallet. No checkpoint applies them.
func (l *Liar) forwardRivalsBehindGap() {
	network, liarCount := l.config.Genesis, len(l.plot.FaultyValidators)
	interval := (liarCount + gapCoinsPerTick - 1) / gapCoinsPerTick
	if (l.attack.tickCount+l.rank)%interval != 0 {
		return
	}
	wallet := payment.NewKey(genesis.DeriveTestWalletSeed(uint64(network.Accounts.Count - 1)))
	account, _ := l.GetAccount(wallet.GetAddress())
	sequence := account.NextSequence + sequenceGap + uint64((l.attack.tickCount/interval*liarCount+l.rank)%sequenceGap)
	for laneIndex, recipient := range l.config.Ledger.GetHeader().Schedule.Batchers[1] {
		signed, _ := wallet.Sign(network.NetworkID, payment.Payment{
			Payer: wallet.GetAddress(), Payee: wallet.GetAddress(), Sequence: sequence, Amount: 1,
			ExpiresAt: uint64(l.now.Add(unfundedLifetime).Unix()), Reference: payment.Reference{byte(laneIndex)},
		})
		l.pending.Send(batcher.EncodeForward(&signed), recipient)
	}
}

// sendPaddedStatus sends a further status, with more exceptions than the newest batch of one lane has entries.
func (l *Liar) sendPaddedStatus(honest *snow.Status, receivers []protocol.ValidatorIndex) {
	if len(honest.Lanes) == 0 {
		return
	}
	size, section := minPaddingBytes+l.rank, honest.Lanes[l.random.IntN(len(honest.Lanes))]
	section.Claims = slices.Repeat([]snow.Claim{{Confidence: snow.None}}, len(section.Claims))
	exceptions := make([]snow.Exception, 8*size) // Consecutive exceptions take one bit each.
	for index := range exceptions {
		exceptions[index] = snow.Exception{Index: index, Confidence: snow.None}
	}
	section.Claims[len(section.Claims)-1] = snow.Claim{Confidence: snow.Preferred, Exceptions: exceptions}
	status := snow.Status{StatusHeader: honest.StatusHeader, Lanes: []snow.LaneStatus{section}}
	l.pending.Send(status.Encode(), receivers...)
}

// attackLane runs once in each epoch, before the batch at forkHeight. It reports whether it has ended the lane.
func (l *Liar) attackLane() (isEnded bool) {
	_, honest := partitionValidators(l.listOthers(), l.plot.isFaulty)
	switch l.attack.mode {
	case scenario.FaultyPrivateForks:
		for _, receiver := range honest {
			l.sendUnfundedBatch(l.now.Add(unfundedLifetime), receiver)
		}
		return true
	case scenario.FaultyInvalidBatch:
		receivers := make([]protocol.ValidatorIndex, max(1, len(l.members.Validators)*invalidBatchPercent/100))
		for position := range receivers {
			receivers[position] = honest[position*len(honest)/len(receivers)]
		}
		l.sendUnfundedBatch(time.Unix(1, 0), receivers...)
	}
	return false
}

// sendUnfundedBatch sends only receivers a batch for the next height with one new payment.
func (l *Liar) sendUnfundedBatch(expiresAt time.Time, receivers ...protocol.ValidatorIndex) {
	networkID, tip := l.members.NetworkID, l.lane.tip
	signed, _ := unfundedKey.Sign(networkID, payment.Payment{
		Payer: unfundedKey.GetAddress(), Sequence: l.drawUnusedSequence(), Payee: l.config.Ledger.GetKey(0), Amount: 1, ExpiresAt: uint64(expiresAt.Unix()),
	})
	l.sendWithoutRelays(l.encodeSeparately(l.sealBatch(&tip, []lane.Payment{lane.NewPayment(networkID, &signed)})), receivers)
}
