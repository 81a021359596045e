package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/wire"
)

// probeFixture runs the prober of validator 0 on a virtual clock. Acknowledgments arrive before the next tick.
type probeFixture struct {
	*Transport
	now        time.Duration
	probeCount int
	isPassed   func(probe controlPacket) bool
}

func newProbeFixture(peerCount int, isPassed func(probe controlPacket) bool) *probeFixture {
	f := &probeFixture{Transport: createOfflineTransport(0, peerCount), isPassed: isPassed}
	for index := 1; index < peerCount; index++ {
		f.peers[index].current.Store(&session{})
		f.peers[index].address.Store(&socketAddress{})
		f.prober.handleEvent(0, pathEvent{remote: &f.peers[index]})
	}
	f.answerProbes()
	return f
}

func (f *probeFixture) answerProbes() {
	for len(f.sender.submitted.control) > 0 {
		probe := f.sender.submitted.control[0]
		f.sender.submitted.control = f.sender.submitted.control[1:]
		if f.probeCount++; f.isPassed(probe) {
			probe.frame.frameType = frameAcknowledgment
			f.prober.handleEvent(f.now, pathEvent{remote: &f.peers[probe.to], frame: probe.frame})
		}
	}
}

func (f *probeFixture) runFor(duration time.Duration) {
	for endTime := f.now + duration; f.now < endTime; {
		f.now += probeTickInterval
		f.prober.handleTick(f.now)
		f.answerProbes()
	}
}

func (f *probeFixture) expectDatagramBytes(t *testing.T, lowest, highest int) {
	t.Helper()
	for index := 1; index < len(f.peers); index++ {
		if size := f.getDatagramBytes(&f.peers[index]); size < lowest || size > highest {
			t.Fatalf("at %v, the path to %d has %d bytes, expected %d to %d", f.now, index, size, lowest, highest)
		}
	}
}

func limitProbes(limitBytes int) func(controlPacket) bool {
	return func(probe controlPacket) bool { return probe.frame.sizeBytes <= limitBytes }
}

func TestSoundPathsNeedOneProbeAndThenFivePerSecond(t *testing.T) {
	f := newProbeFixture(2000, limitProbes(DefaultDatagramBytes))
	f.expectDatagramBytes(t, DefaultDatagramBytes, DefaultDatagramBytes)
	if f.runFor(1000 * time.Second); f.probeCount > 1999+5*1000 {
		t.Fatalf("sent %d probes in 1,000 s, expected one for each peer and 5 per second", f.probeCount)
	}
}

func TestSizeFollowsThePath(t *testing.T) {
	for _, limitBytes := range []int{548, 1199, 1200, 1232, 1372, 1392, 1471} {
		f := newProbeFixture(5, limitProbes(limitBytes))
		f.runFor(12 * time.Second)
		f.expectDatagramBytes(t, limitBytes-2, limitBytes)
		f.isPassed = limitProbes(DefaultDatagramBytes)
		f.runFor(2*minRaiseInterval + minCheckInterval)
		f.expectDatagramBytes(t, DefaultDatagramBytes, DefaultDatagramBytes)
		f.isPassed = limitProbes(limitBytes)
		f.runFor(8 * time.Second)
		f.expectDatagramBytes(t, limitBytes-2, limitBytes)
	}
}

func TestLocalBlackHoleIsFoundOnAllPaths(t *testing.T) {
	f := newProbeFixture(2000, limitProbes(DefaultDatagramBytes))
	f.isPassed = limitProbes(1392)
	f.runFor(minCheckInterval + 1600*time.Millisecond)
	if !f.peers[1].isLosingLargeDatagrams.Load() {
		t.Error("the first checked path is not reported as losing large datagrams")
	}
	f.runFor(26 * time.Second)
	f.expectDatagramBytes(t, 1392, 1392)
}

func TestCongestionAndOutageKeepTheSize(t *testing.T) {
	for _, lossPercent := range []int{5, 30, 100} {
		f, random := newProbeFixture(5, limitProbes(DefaultDatagramBytes)), rand.New(rand.NewPCG(1, 2))
		f.isPassed = func(controlPacket) bool { return random.IntN(100) >= lossPercent }
		for range 1000 {
			f.runFor(time.Second)
			f.expectDatagramBytes(t, DefaultDatagramBytes, DefaultDatagramBytes)
		}
		if isUnanswered := f.peers[1].isUnanswered.Load(); isUnanswered != (lossPercent == 100) {
			t.Errorf("isUnanswered is %t at %d%% loss", isUnanswered, lossPercent)
		}
	}
}

// startRelay forwards the datagrams of at most limitBytes to target, and returns its address.
func startRelay(t *testing.T, target string, limitBytes int) string {
	listener, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	destination, _ := net.ResolveUDPAddr("udp", target)
	go func() {
		for buffer := make([]byte, readBufferBytes); ; {
			size, _, err := listener.ReadFrom(buffer)
			if err != nil {
				return
			}
			if size <= limitBytes {
				_, _ = listener.WriteTo(buffer[:size], destination)
			}
		}
	}()
	return listener.LocalAddr().String()
}

func TestFullMessagesCrossASmallPath(t *testing.T) {
	const limitBytes = 1392
	configs := createConfigs(t, 2)
	configs[0].Peers = slices.Clone(configs[0].Peers)
	configs[0].Peers[1].Address = startRelay(t, configs[1].Peers[1].Address, limitBytes)
	first, second := startTransport(t, configs[0]), startTransport(t, configs[1])
	exchangeMessages(t, first, second)
	payload := createPayload(wire.KindStatus, GetMaxMessageBytes(DefaultDatagramBytes))
	for _, phase := range []string{"during", "after"} {
		sendPayloads(first, 1, payload)
		if !bytes.Equal(receiveMessages(t, second, 1)[0].Payload, payload) {
			t.Fatalf("the message was altered %s the search", phase)
		}
		waitForDatagramBytes(t, first, 1, limitBytes)
	}
}

func TestReachableAddressIsSelected(t *testing.T) {
	configs := createConfigs(t, 2)
	first, second := startPair(t, configs)
	// Both sides start on an address that drops everything.
	for _, side := range []*Transport{first, second} {
		remote := &side.peers[1-side.config.Self]
		unreachable := side.socket.encodeAddress(netip.MustParseAddrPort(startRelay(t, configs[0].Peers[0].Address, 0)))
		remote.records.Store(&[]*socketAddress{unreachable, remote.address.Load()})
		remote.address.Store(unreachable)
	}
	exchangeMessages(t, first, second)
}
