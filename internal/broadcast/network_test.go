package broadcast

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

var (
	testTime  = time.Unix(1_000_000, 0)
	testTopic = Topic{Kind: TopicBatch, Epoch: 7, Index: 3<<16 | 9}
)

// testKeyring signs with the digest and the signer in clear, and counts verifications.
type testKeyring struct {
	protocol.Keyring
	self        protocol.ValidatorIndex
	verifyCount int
}

func (k *testKeyring) Sign(digest protocol.Hash) (signature payment.Signature) {
	copy(signature[:], digest[:])
	signature[32], signature[33] = byte(k.self), byte(k.self>>8)
	return signature
}

func (k *testKeyring) Verify(signatures ...protocol.SignedDigest) bool {
	k.verifyCount++
	return signatures[0].Signature == (&testKeyring{self: signatures[0].Signer}).Sign(signatures[0].Digest)
}

type cacheKey struct {
	namespace string
	key       protocol.Hash
}

type mapCache map[cacheKey]any

func (c mapCache) Load(namespace string, key protocol.Hash, compute func() any) any {
	value, isKnown := c[cacheKey{namespace, key}]
	if !isKnown {
		value = compute()
		c[cacheKey{namespace, key}] = value
	}
	return value
}

type testValidator struct {
	*Broadcaster
	keyring   testKeyring
	actions   protocol.Actions
	verdict   Verdict
	delivered [][]byte
}

type testNetwork struct {
	validators []*testValidator
	// transmit returns the bytes that arrive, or nil for a loss.
	transmit      func(from, to protocol.ValidatorIndex, message []byte) []byte
	datagramCount int
	maxShareSize  int
}

func newTestNetwork(validatorCount, maxMessageBytes int, cache protocol.Cache) *testNetwork {
	network := &testNetwork{transmit: func(_, _ protocol.ValidatorIndex, message []byte) []byte { return message }}
	for self := range protocol.ValidatorIndex(validatorCount) {
		v := &testValidator{keyring: testKeyring{self: self}, verdict: Accept}
		v.Broadcaster = New(Config{
			NetworkID: payment.NetworkID{1}, Self: self, ValidatorCount: validatorCount, MaxMessageBytes: maxMessageBytes,
			Keyring: &v.keyring, Cache: cache, Actions: &v.actions,
			Authorize: func(protocol.ValidatorIndex, Topic, int) Verdict { return v.verdict },
			Deliver: func(_ time.Time, _ protocol.ValidatorIndex, _ Topic, payload []byte) {
				v.delivered = append(v.delivered, payload)
			},
		})
		network.validators = append(network.validators, v)
	}
	return network
}

// sendMessages delivers messages and everything that they cause.
func (n *testNetwork) sendMessages(from protocol.ValidatorIndex, messages []protocol.Message) {
	for _, message := range messages {
		n.maxShareSize = max(n.maxShareSize, len(message.To))
		for _, to := range message.To {
			n.datagramCount++
			if arrived := n.transmit(from, to, message.Payload); arrived != nil {
				n.validators[to].HandleShard(testTime, from, arrived)
				n.flushActions(to)
			}
		}
	}
}

func (n *testNetwork) flushActions(validator protocol.ValidatorIndex) {
	actions := n.validators[validator].actions
	n.validators[validator].actions = protocol.Actions{}
	for _, job := range actions.Jobs {
		job.Run()(testTime)
	}
	n.sendMessages(validator, actions.Messages)
}

// checkDelivered checks that every validator but validator 0, the origin, delivered exactly expected.
func (n *testNetwork) checkDelivered(t *testing.T, expected ...[]byte) {
	t.Helper()
	for index, v := range n.validators {
		if index == 0 && len(v.delivered) > 0 {
			t.Fatal("the origin delivered its own payload")
		}
		if index > 0 && len(v.delivered) != len(expected) {
			t.Fatalf("validator %d delivered %d payloads, expected %d", index, len(v.delivered), len(expected))
		}
		for position, payload := range v.delivered {
			if !bytes.Equal(payload, expected[position]) {
				t.Fatalf("validator %d delivered wrong bytes at position %d", index, position)
			}
		}
	}
}

func generatePayload(seed byte, size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(payload)
	return payload
}
