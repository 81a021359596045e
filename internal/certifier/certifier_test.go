package certifier

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func TestTrafficGrowsWithNeitherTerminalsNorSlowRounds(t *testing.T) {
	n := newNetwork(t)
	require.Equal(t, 1, n.countRounds(n.addBatch(90)[7]))
	require.Len(t, n.askedAggregators, provenFanout+1, "no aggregator is proven")
	n.rankAggregators()

	require.Equal(t, 1, n.countRounds(n.addBatch(90)[7]))
	expected := map[wire.Kind]int{
		wire.KindBatchStatement: 192 * 8, wire.KindBatchCertificateRequest: provenFanout, wire.KindBatchSignatures: provenFanout * answerMessageCount,
	}
	require.Equal(t, expected, maps.Clone(n.sentCounts))
	n.rankAggregators()

	tickets := n.addBatch(90)
	n.isFinal = func(int, payment.ID) bool { return false }
	for range 3 * timeoutRounds {
		require.True(t, n.runRound(tickets[:80]...))
	}
	n.isFinal = func(int, payment.ID) bool { return true }
	require.Equal(t, 1, n.countRounds(tickets[:80]...))
	require.Zero(t, n.countRounds(tickets[80:]...), "a later terminal needs no request")
	require.Equal(t, expected, n.sentCounts)
}

func TestGatewayVerifiesAllDatagramsOfItsAnswersInOneJob(t *testing.T) {
	n := newNetwork(t)
	require.Equal(t, 1, n.countRounds(n.addBatch(10)...))
	require.Equal(t, 1, n.jobCount)
	require.Equal(t, 1, n.completedCount)
}

func TestAggregatorVerifiesOnlyTheStatementsThatItSends(t *testing.T) {
	n := newNetwork(t)
	ticket := n.addBatch(3)[0]
	n.runRound() // The whole committee signs before the request.
	n.countRounds(ticket)
	aggregator := n.certifiers[n.askedAggregators[0]]
	statements := aggregator.findLane(n.getLane().laneKey).aggregations[ticket.batch.subject].statements
	require.Len(t, statements, aggregator.rule.Size)
	require.Len(t, slices.DeleteFunc(statements, func(statement signedStatement) bool { return !statement.isVerified }), aggregator.rule.Threshold)
}

func TestUndecidedBatchCostsFewLookupsAndIsSignedDespiteItsProbes(t *testing.T) {
	const paymentCount = 200
	n := newNetwork(t)
	ticket, lookupCount := n.addBatch(paymentCount)[paymentCount-1], 0
	n.isFinal = func(int, payment.ID) bool {
		lookupCount++
		return false
	}
	n.certifiers[n.getLane().committee[0]].SignBatches()
	require.Equal(t, 4, lookupCount)

	n.isFinal = func(_ int, id payment.ID) bool { return id[0]%(paymentCount/4) != 1 } // The first probes fail.
	n.runRound(ticket)
	require.False(t, ticket.IsComplete())
	for _, certifier := range n.certifiers {
		certifier.Tick(n.now)
	}
	require.Equal(t, 1, n.countRounds(ticket))
}

func TestEntryIsCertifiedOnlyOnceAThresholdHoldsItFinal(t *testing.T) {
	n := newNetwork(t)
	tickets := n.addBatch(10)
	committee := slices.DeleteFunc(slices.Clone(n.getLane().committee), func(member protocol.ValidatorIndex) bool { return member == testGateway })
	finalCount := n.members.GetCommitteeRule().Threshold - 1
	n.isFinal = func(validator int, id payment.ID) bool {
		position := slices.Index(committee, uint16(validator))
		// Entry 4 is final at too few members, and each tenth of the members lacks another entry.
		return id[0] == 4 && position >= len(committee)-finalCount || id[0] != 4 && int(id[0]) != position%10
	}
	n.countRounds(slices.Concat(tickets[:4], tickets[5:])...)
	for range timeoutRounds {
		require.True(t, n.runRound(tickets[4]))
		require.Nil(t, tickets[4].BuildCertificate(Terminal{Attestors: n.order.GetAttestors(), Clock: n.now}))
	}
	finalCount++
	require.Equal(t, 1, n.countRounds(tickets[4]))
}

func TestGatewayExpectsNoCertificateThatTheCommitteeCannotSign(t *testing.T) {
	n := newNetwork(t)
	n.isFinal = func(_ int, id payment.ID) bool { return id[0] >= batchcert.MaxExcludedCount+id[1] }
	require.Equal(t, 1, n.countRounds(n.addBatch(100)[99]))
	n.rankAggregators()
	require.False(t, n.runRound(n.addBatch(100)[99]), "too many exclusions")
	require.Empty(t, n.sentCounts)

	pending := n.addBatch(1)[0]
	require.False(t, pending.Await(true), "the payment is final by another entry")
	n.applyCheckpoint()
	n.applyCheckpoint()
	require.False(t, pending.Await(false), "its epoch is applied")
	require.Nil(t, n.certifiers[testGateway].NewTicket(pending.Entry))
}

func TestSeedIsOfferedOnlyToATerminalThatAcceptsIt(t *testing.T) {
	n := newNetwork(t)
	ticket, attestors := n.addBatch(1)[0], n.order.GetAttestors()
	n.countRounds(ticket)
	var nonVoters []protocol.ValidatorIndex
	for index := range protocol.ValidatorIndex(len(attestors)) {
		nonVoters = append(nonVoters, 4*index)
	}
	for _, terminal := range []Terminal{{nonVoters, n.now}, {attestors, n.now.Add(batchcert.SeedLifetime)}, {attestors, n.now.Add(-batchcert.SeedLifetime)}} {
		require.False(t, ticket.CanServe(terminal))
		require.Nil(t, ticket.BuildCertificate(terminal))
	}
	require.True(t, ticket.CanServe(Terminal{attestors, n.now.Add(batchcert.SeedLifetime / 3)}))
}

func TestNoSeedOutlastsItsConfiguration(t *testing.T) {
	n := newNetwork(t)
	ticket, gateway := n.addBatch(1)[0], n.certifiers[testGateway]
	n.header.UpgradeNumber, n.header.BoundaryNumber = 1, testEpoch
	n.applyCheckpoint()
	require.True(t, ticket.CanServe(Terminal{n.order.GetAttestors(), n.now}))
	n.applyCheckpoint()
	require.False(t, ticket.CanServe(Terminal{n.order.GetAttestors(), n.now}))
	n.header.BoundaryNumber = 0
	n.applyCheckpoint()
	require.Equal(t, []uint64{testEpoch, testEpoch + 3}, slices.Sorted(maps.Keys(gateway.seeds)))
}

func TestFaultyMembersDelayNoCertificate(t *testing.T) {
	n := newNetwork(t)
	n.editMessage = func(from, to protocol.ValidatorIndex, payload []byte) []byte {
		if wire.Kind(payload[0]) != wire.KindBatchStatement || from%4 > 0 {
			return payload
		}
		laneIndex, subject, group := DecodeStatement(payload)
		switch from / 4 % 4 {
		case 0:
			payload[len(payload)-1] ^= 1
			return payload
		case 1:
			group.Excluded = []uint16{to % 3}
		case 2:
			subject.Root[0] ^= 1
		case 3: // An invalid signature in another's name must not exclude that member.
			group.Signatures[0].Position = (group.Signatures[0].Position + 1) % 192
		}
		group.Signatures[0].Value = keyringtest.PlainKeyring(from).Sign(subject.ComputeDigest(payment.NetworkID{}, group.Excluded))
		return EncodeStatement(laneIndex, &subject, group)
	}
	for range 2 {
		require.Equal(t, 1, n.countRounds(n.addBatch(3)...))
	}
	for validator := range protocol.ValidatorIndex(len(n.certifiers[testGateway].config.Members.Validators)) {
		require.False(t, n.certifiers[testGateway].forgers.HasPeer(validator), "an honest aggregator passes on no invalid signature")
		for _, aggregator := range n.getLane().aggregators {
			require.False(t, n.certifiers[aggregator].forgers.HasPeer(validator) && validator%4 > 0, "validator %d is honest", validator)
		}
	}
}

func TestGatewayReplacesFaultyAggregators(t *testing.T) {
	for name, editAnswer := range map[string]func([]byte) []byte{
		"silent": func([]byte) []byte { return nil },
		"forging": func(payload []byte) []byte {
			payload[len(payload)-1] ^= 1
			return payload
		},
	} {
		for faultyCount, expectedRoundCount := range map[int]int{provenFanout: 1, provenFanout + 1: retryRounds + 1} {
			if name == "forging" && faultyCount > provenFanout { // A forged answer is an incomplete one.
				expectedRoundCount--
			}
			n := newNetwork(t)
			faulty := n.certifiers[testGateway].rankings[0].chooseAggregators(n.getLane().aggregators, func(protocol.ValidatorIndex) bool { return false })[:faultyCount]
			dropsHonestAnswers := false
			n.editMessage = func(from, _ protocol.ValidatorIndex, payload []byte) []byte {
				switch isAnswer := wire.Kind(payload[0]) == wire.KindBatchSignatures; {
				case isAnswer && slices.Contains(faulty, from):
					return editAnswer(payload)
				case isAnswer && dropsHonestAnswers:
					return nil
				}
				return payload
			}
			require.Equal(t, expectedRoundCount, n.countRounds(n.addBatch(3)[0]), "%d %s", faultyCount, name)
			n.rankAggregators()
			if name == "forging" { // An answer after the completion is not verified, so a forger can delay one more batch.
				ticket := n.addBatch(3)[0]
				dropsHonestAnswers = true
				n.runRound(ticket)
				dropsHonestAnswers = false
				require.LessOrEqual(t, n.countRounds(ticket), retryRounds)
				n.rankAggregators()
			}
			require.Equal(t, 1, n.countRounds(n.addBatch(3)[0]))
			for _, asked := range n.askedAggregators {
				require.NotContains(t, faulty, asked, "%d %s", faultyCount, name)
			}
		}
	}
}

func TestRankingFindsTheFastestAggregatorsAndKeepsThemAfterALoss(t *testing.T) {
	aggregators := []protocol.ValidatorIndex{50, 40, 70, 10, 60, 30, 80, 20} // The index is the delay.
	ranked, askedCount := newRanking(len(aggregators), 0), 0
	runRequest := func(lost protocol.ValidatorIndex) []protocol.ValidatorIndex {
		asked := slices.Sorted(slices.Values(ranked.chooseAggregators(aggregators, func(protocol.ValidatorIndex) bool { return false })))
		ranked.recordAnswers(aggregators, asked, slices.DeleteFunc(slices.Clone(asked), func(aggregator protocol.ValidatorIndex) bool { return aggregator == lost }))
		askedCount += len(asked)
		return asked
	}
	const requestCount = 6 * probeInterval
	for range requestCount {
		runRequest(0)
	}
	require.Equal(t, provenFanout*requestCount+1+6, askedCount)
	require.Equal(t, []protocol.ValidatorIndex{10, 20}, runRequest(10))
	require.Len(t, runRequest(0), provenFanout+1)
	require.Equal(t, []protocol.ValidatorIndex{10, 20}, runRequest(10))
	runRequest(10)
	require.NotContains(t, runRequest(0), protocol.ValidatorIndex(10))
}

func TestRetryFetchesOnlyLostSignaturesAndThenEnds(t *testing.T) {
	n := newNetwork(t)
	isLossy := true
	n.editMessage = func(_, _ protocol.ValidatorIndex, payload []byte) []byte {
		if isLossy && wire.Kind(payload[0]) == wire.KindBatchSignatures && len(payload) < testMessageBytes/2 { // the last message of an answer
			return nil
		}
		return payload
	}
	ticket := n.addBatch(3)[0]
	for range retryRounds - 1 { // An incomplete answer saves a round.
		require.True(t, n.runRound(ticket))
	}
	isLossy = false
	clear(n.sentCounts)
	require.Equal(t, 1, n.countRounds(ticket))
	require.Equal(t, n.sentCounts[wire.KindBatchCertificateRequest], n.sentCounts[wire.KindBatchSignatures])

	isLossy, ticket = true, n.addBatch(3)[0]
	for range timeoutRounds {
		require.True(t, n.runRound(ticket))
	}
	require.False(t, n.runRound(ticket))
}

func TestAggregatorLimitsEachGatewayAndMember(t *testing.T) {
	n := newNetwork(t)
	ticket := n.addBatch(3)[0]
	n.runRound()
	ticket.batch.prepareBatch()
	state := n.getLane()
	aggregator, limits := state.aggregators[0], getAnswerLimits(testValidatorCount)
	countAnswers := func(gateway protocol.ValidatorIndex, requestCount int) int {
		n.actions[aggregator].Messages = nil
		message := (&request{indexes: []uint16{0}}).appendEncoding(encodePrefix(wire.KindBatchCertificateRequest, 0, &ticket.batch.subject))
		for range requestCount {
			n.certifiers[aggregator].HandleMessage(n.now, gateway, message)
		}
		return len(n.actions[aggregator].Messages) / answerMessageCount
	}
	require.Equal(t, limits.Shared, countAnswers(1, 2*limits.Shared))
	require.Equal(t, limits.Reserved, countAnswers(2, 2*limits.Reserved))

	for root := range byte(2 * n.members.MaxEpochBatches) {
		subject := batchcert.Subject{Epoch: testEpoch, LeafCount: 1, Root: protocol.Hash{root}}
		n.certifiers[aggregator].HandleMessage(n.now, state.committee[191], EncodeStatement(0, &subject, batchcert.Group{Signatures: []batchcert.Signature{{Position: 191}}}))
	}
	require.LessOrEqual(t, len(n.certifiers[aggregator].findLane(state.laneKey).aggregations), n.members.MaxEpochBatches+1)
	n.addBatch(1) // A validator that only follows never signs it.
	for range 2 + maxLagEpochs {
		n.applyCheckpoint()
	}
	require.Empty(t, n.certifiers[state.committee[0]].unsigned)
	require.Empty(t, n.certifiers[aggregator].lanes)
}

func TestDamagedMessagesGiveNoInvalidCertificate(t *testing.T) {
	n, random := newNetwork(t), rand.New(rand.NewPCG(2, 2))
	n.editMessage = func(from, to protocol.ValidatorIndex, payload []byte) []byte {
		if from%8 == 0 && from != testGateway {
			n.certifiers[to].HandleMessage(n.now, from, payload[:1+random.IntN(len(payload))])
			payload[1+random.IntN(len(payload)-1)] = byte(random.Uint32())
		}
		return payload
	}
	for range 10 {
		n.countRounds(n.addBatch(4)...)
	}
}

func TestOneAggregatorChangesAtATime(t *testing.T) {
	members := newNetwork(t).members
	for epoch := uint64(rotationEpochs); epoch < 20*rotationEpochs; epoch += rotationEpochs {
		previous, next := ListAggregators(members, epoch-1, 0), ListAggregators(members, epoch, 0)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous, next)))), len(next)+1, "epoch %d", epoch)
	}
}

func TestAggregatorsServeAgainAfterOneInvalidAnswer(t *testing.T) {
	n := newNetwork(t)
	n.editMessage = func(_, _ protocol.ValidatorIndex, payload []byte) []byte {
		if wire.Kind(payload[0]) == wire.KindBatchSignatures {
			payload[len(payload)-1] ^= 1
		}
		return payload
	}
	for range n.getLane().aggregators {
		ticket := n.addBatch(3)[0]
		for range timeoutRounds {
			n.runRound(ticket)
		}
		require.False(t, ticket.IsComplete())
	}
	n.editMessage, n.now = func(_, _ protocol.ValidatorIndex, payload []byte) []byte { return payload }, n.now.Add(30*time.Second)
	require.Equal(t, 1, n.countRounds(n.addBatch(3)[0]))
}
