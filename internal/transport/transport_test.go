package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func TestMessagesOfEverySizeArriveIntact(t *testing.T) {
	for _, datagramBytes := range []int{minDatagramBytes, DefaultDatagramBytes, maxDatagramBytes} {
		configs := createConfigs(t, 2)
		configs[0].MaxDatagramBytes = datagramBytes
		first, second := startPair(t, configs)
		limit := GetMaxMessageBytes(datagramBytes)
		for _, kind := range []wire.Kind{wire.KindStatus, wire.KindBatch, wire.KindBundle} {
			for _, size := range []int{1, 63, 64, limit, limit + 1, 32 * limit, maxRecordBytes, maxFragmentedBytes, maxFragmentedBytes + 1, 3 << 20} {
				payload := createPayload(kind, min(size, kind.GetSpec().MaxBytes))
				sendPayloads(first, 1, payload)
				if message := receiveMessages(t, second, 1)[0]; message.From != 0 || !bytes.Equal(message.Payload, payload) {
					t.Fatalf("datagramBytes %d, kind %d: a message of %d bytes was altered", datagramBytes, kind, size)
				}
			}
		}
	}
}

func TestInvalidMessagesAreDropped(t *testing.T) {
	first, second := startPair(t, createConfigs(t, 2))
	sendPayloads(first, 1, nil, make([]byte, MaxPayloadBytes+1))
	first.Send([]protocol.Message{{To: []protocol.ValidatorIndex{0, 7, 1}, Payload: []byte{byte(wire.KindLease)}}})
	if messages := receiveMessages(t, second, 1); len(messages) != 1 || first.GetStats().SendDropCount != 2 {
		t.Fatalf("received %d messages with SendDropCount %d, expected 1 and 2", len(messages), first.GetStats().SendDropCount)
	}
}

func TestListenRejectsInvalidConfig(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		"Self":             func(config *Config) { config.Self = 2 },
		"MaxDatagramBytes": func(config *Config) { config.MaxDatagramBytes = 60001 },
		"PrivateKey":       func(config *Config) { config.PrivateKey[9]++ },
		"validator 1":      func(config *Config) { config.Peers[1].Address = "127.0.0.1" },
	} {
		config := createConfigs(t, 2)[0]
		edit(&config)
		if _, err := Listen(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to name %s", err, expected)
		}
	}
}

func TestMessagesAreCoalescedWithStatusesFirst(t *testing.T) {
	first, second := startPair(t, createConfigs(t, 2))
	payloads := slices.Repeat([][]byte{createPayload(wire.KindShard, 100)}, 99)
	countBefore := first.GetStats().SentDatagrams.Count
	sendPayloads(first, 1, append(payloads, createPayload(wire.KindStatus, 100))...)
	if kind := wire.Kind(receiveMessages(t, second, 100)[0].Payload[0]); kind != wire.KindStatus {
		t.Errorf("first message has kind %d, expected a status", kind)
	}
	stats := first.GetStats()
	if count := stats.SentDatagrams.Count - countBefore; count > 12 {
		t.Errorf("10,000 bytes took %d datagrams, expected 8 and at most 4 from the handshake", count)
	}
	if traffic := stats.SentByKind[wire.KindShard]; traffic != (Traffic{Count: 99, Bytes: 9900}) {
		t.Errorf("shard traffic is %+v, expected 99 messages of 100 bytes", traffic)
	}
}

func TestSimultaneousOpenOverLossyLinks(t *testing.T) {
	configs := createConfigs(t, 8)
	transports := make([]*Transport, len(configs))
	for index, config := range configs {
		random := rand.New(rand.NewPCG(1, uint64(index)))
		config.Link = linkFunction(func(protocol.ValidatorIndex) (time.Duration, bool) {
			return time.Duration(random.IntN(10)) * time.Millisecond, random.IntN(5) == 0
		})
		transports[index] = startTransport(t, config)
	}
	for index, first := range transports {
		for _, second := range transports[:index] {
			exchangeMessages(t, first, second)
		}
	}
}

func TestMessageWaitsForHandshake(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[0].Peers[1].Address = strings.Replace(configs[0].Peers[1].Address, "127.0.0.1", "localhost", 1)
	second, first := startTransport(t, configs[1]), startTransport(t, configs[0])
	sendPayloads(first, 1, createPayload(wire.KindLease, 50))
	receiveMessages(t, second, 1)
}

func TestRestartedPeerReconnects(t *testing.T) {
	configs := createConfigs(t, 2)
	first, second := startPair(t, configs)
	for range 3 {
		waitUntil(t, "a stream message is delivered", func() bool {
			sendPayloads(first, 1, createPayload(wire.KindBundle, 50))
			return second.GetStats().ReceivedByKind[wire.KindBundle].Count > 0
		})
		closeTransport(t, second)
		second = startTransport(t, configs[1])
		exchangeMessages(t, first, second)
	}
}

func TestSecondProcessWithSameKeyCannotTakeOver(t *testing.T) {
	configs := createConfigs(t, 2)
	first, second := startPair(t, configs)
	configs[1].ListenAddress = reserveAddress(t)
	duplicate := startTransport(t, configs[1])
	waitUntil(t, "the duplicate's initiation is answered", func() bool {
		unconfirmed := first.peers[1].unconfirmed[0].Load()
		return unconfirmed != nil && unconfirmed.id == duplicate.peers[0].initiationID.Load()
	})
	exchangeMessages(t, first, second)
	if count := duplicate.GetStats().SessionCount; count != 0 {
		t.Fatalf("the duplicate has %d sessions, expected 0", count)
	}
}

func TestOtherNetworkIsRejected(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[1].NetworkID[0] = 1
	first, second := startTransport(t, configs[0]), startTransport(t, configs[1])
	sendPayloads(second, 0, createPayload(wire.KindBundle, 10), createPayload(wire.KindLease, 10))
	waitUntil(t, "both handshakes are rejected", func() bool { return first.GetStats().InvalidPacketCount >= 2 })
	if stats := first.GetStats(); stats.SessionCount != 0 || len(stats.ReceivedByKind) != 0 {
		t.Fatalf("expected no session and no message, got %+v", stats)
	}
}

// startRecorder forwards datagrams to target, and returns its address and a function that sends them all again.
func startRecorder(t *testing.T, target string) (address string, replayPackets func() (count int)) {
	listener, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	destination, _ := net.ResolveUDPAddr("udp", target)
	var mutex sync.Mutex
	var packets [][]byte
	go func() {
		for buffer := make([]byte, readBufferBytes); ; {
			size, _, err := listener.ReadFrom(buffer)
			if err != nil {
				return
			}
			mutex.Lock()
			packets = append(packets, bytes.Clone(buffer[:size]))
			mutex.Unlock()
			_, _ = listener.WriteTo(buffer[:size], destination)
		}
	}()
	return listener.LocalAddr().String(), func() int {
		mutex.Lock()
		defer mutex.Unlock()
		for _, packet := range packets {
			_, _ = listener.WriteTo(packet, destination)
			_, _ = listener.WriteTo(append(bytes.Clone(packet[:len(packet)-1]), ^packet[len(packet)-1]), destination)
		}
		return len(packets)
	}
}

func TestReplayedAndCorruptedPacketsChangeNothing(t *testing.T) {
	configs := createConfigs(t, 2)
	address, replayPackets := startRecorder(t, configs[0].Peers[0].Address)
	configs[1].Peers = slices.Clone(configs[1].Peers)
	configs[1].Peers[0].Address = address
	first := startTransport(t, configs[0])
	var second *Transport
	for range 4 {
		if second != nil {
			closeTransport(t, second)
		}
		second = startTransport(t, configs[1])
		exchangeMessages(t, first, second)
		sendPayloads(second, 0, createPayload(wire.KindLease, 20))
		receiveMessages(t, first, 1)
	}
	invalidCount := first.GetStats().InvalidPacketCount + uint64(replayPackets()+replayPackets())
	waitUntil(t, "the corrupted packets are counted", func() bool { return first.GetStats().InvalidPacketCount >= invalidCount })
	// One transmission each way must suffice: the live session was not displaced.
	sendPayloads(first, 1, createPayload(wire.KindShard, 20))
	sendPayloads(second, 0, createPayload(wire.KindShard, 20))
	receiveMessages(t, second, 1)
	receiveMessages(t, first, 1)
	if count := first.GetStats().ReceivedByKind[wire.KindLease].Count; count != 4 {
		t.Fatalf("received %d leases, expected 4", count)
	}
}

func TestLinkDelaysDatagramsAndStreams(t *testing.T) {
	const delay = 40 * time.Millisecond
	configs := createConfigs(t, 2)
	configs[0].Link = linkFunction(func(protocol.ValidatorIndex) (time.Duration, bool) { return delay, false })
	first, second := startPair(t, configs)
	for _, kind := range []wire.Kind{wire.KindStatus, wire.KindBundle} {
		startTime := time.Now()
		sendPayloads(first, 1, createPayload(kind, 5000))
		receiveMessages(t, second, 1)
		if elapsed := time.Since(startTime); elapsed < delay-defaultReadInterval/2 {
			t.Errorf("kind %d arrived after %v, expected at least %v", kind, elapsed, delay)
		}
	}
}
