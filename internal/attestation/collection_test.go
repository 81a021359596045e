package attestation

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

func TestArrivingAnswersDeferTheFirstRetry(t *testing.T) {
	start := time.Unix(1000, 0)
	order := make([]protocol.ValidatorIndex, 30)
	for position := range order {
		order[position] = protocol.ValidatorIndex(position)
	}
	for lastAnswerTime, expectedDelay := range map[time.Duration]time.Duration{
		300 * time.Millisecond: 300*time.Millisecond + MissingRetryInterval, 580 * time.Millisecond: SlowRetryInterval,
	} {
		attested := Collection{order: order, requestedAt: start}
		attested.setChoice(chooseAll(order))
		for index := range lastAnswerTime / (20 * time.Millisecond) {
			attested.storeAnswer(start.Add((index+1)*20*time.Millisecond), receivedOutcome{source: &signedOutcomes{}, attestor: order[index]})
		}
		for isCongested, expectedDelay := range map[bool]time.Duration{false: expectedDelay, true: congestedRetryInterval} {
			if due := start.Add(expectedDelay); attested.isRetryDue(due.Add(-1), isCongested) || !attested.isRetryDue(due, isCongested) {
				t.Errorf("with answers until %v, the retry is not first due after %v", lastAnswerTime, expectedDelay)
			}
		}
	}
}
