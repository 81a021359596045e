package transport

import (
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const testTimeout = 20 * time.Second

// createConfigs returns the configurations of count validators on free loopback ports.
func createConfigs(t testing.TB, count int) []Config {
	t.Helper()
	peers, configs := make([]Peer, count), make([]Config, count)
	for index := range configs {
		privateKey := [32]byte{1: byte(index), 2: byte(index >> 8), 3: 1}
		peers[index] = Peer{Address: reserveAddress(t), PublicKey: derivePublicKey(privateKey)}
		configs[index] = Config{Self: protocol.ValidatorIndex(index), PrivateKey: privateKey, Peers: peers}
	}
	return configs
}

var reservedPorts = map[int]bool{}

// reserveAddress picks a port below the ephemeral range, so that no outbound connection takes it meanwhile.
func reserveAddress(t testing.TB) string {
	t.Helper()
	for range 1000 {
		address := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 5000 + rand.IntN(5000)}
		listener, err := net.ListenTCP("tcp", address)
		if err != nil {
			continue
		}
		connection, err := net.ListenPacket("udp", address.String())
		_ = listener.Close()
		if err != nil || connection.Close() != nil || reservedPorts[address.Port] {
			continue
		}
		reservedPorts[address.Port] = true
		return address.String()
	}
	t.Fatal("no free loopback port in 1000 attempts")
	return ""
}

func startTransport(t testing.TB, config Config) *Transport {
	t.Helper()
	started, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closeTransport(t, started) })
	return started
}

func closeTransport(t testing.TB, closed *Transport) {
	t.Helper()
	if err := closed.Close(); err != nil {
		t.Error(err)
	}
}

// startPair returns two connected transports.
func startPair(t testing.TB, configs []Config) (first, second *Transport) {
	t.Helper()
	first, second = startTransport(t, configs[0]), startTransport(t, configs[1])
	exchangeMessages(t, first, second)
	waitForDatagramBytes(t, first, 1, first.config.MaxDatagramBytes)
	return first, second
}

func waitForDatagramBytes(t testing.TB, from *Transport, to protocol.ValidatorIndex, expectedBytes int) {
	t.Helper()
	waitUntil(t, "the path has the expected size", func() bool { return from.GetReport().Paths[to].DatagramBytes == expectedBytes })
}

func createPayload(kind wire.Kind, size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(kind)}).Read(payload)
	payload[0] = byte(kind)
	return payload
}

func sendPayloads(from *Transport, to protocol.ValidatorIndex, payloads ...[]byte) {
	var messages []protocol.Message
	for _, payload := range payloads {
		messages = append(messages, protocol.Message{To: []protocol.ValidatorIndex{to}, Payload: payload})
	}
	from.Send(messages)
}

// receiveMessages returns the next count or more messages, except those of exchangeMessages.
func receiveMessages(t testing.TB, at *Transport, count int) (messages []Received) {
	t.Helper()
	for timeout := time.After(testTimeout); len(messages) < count; {
		select {
		case batch := <-at.Receive():
			for _, message := range batch {
				if wire.Kind(message.Payload[0]) != wire.KindProgress {
					messages = append(messages, message)
				}
			}
		case <-timeout:
			t.Fatalf("received %d messages, expected %d; stats %+v", len(messages), count, at.GetStats())
		}
	}
	return messages
}

// exchangeMessages retransmits until a new message has passed in each direction.
func exchangeMessages(t testing.TB, first, second *Transport) {
	t.Helper()
	for _, pair := range [][2]*Transport{{first, second}, {second, first}} {
		payload := wire.NewMessage(wire.KindProgress, rand.Uint64())
		waitUntil(t, "a message is delivered", func() bool {
			sendPayloads(pair[0], pair[1].config.Self, payload)
			for len(pair[1].Receive()) > 0 {
				for _, message := range <-pair[1].Receive() {
					if string(message.Payload) == string(payload) && message.From == pair[0].config.Self {
						return true
					}
				}
			}
			return false
		})
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v while waiting until %s", testTimeout, description)
		}
	}
}

type linkFunction func(protocol.ValidatorIndex) (time.Duration, bool)

func (f linkFunction) Plan(peer protocol.ValidatorIndex) (time.Duration, bool) { return f(peer) }
