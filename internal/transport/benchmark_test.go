//go:build unix

package transport

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func measureProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkTicks has 24 transports each send 276 datagrams of 800 bytes per 50 ms tick (5,520/s), and reports
// the process CPU per datagram, send and receive together. In "spread", the ticks of the senders are not aligned.
func BenchmarkTicks(b *testing.B) {
	const count, repetitions, tick = 24, 12, 50 * time.Millisecond
	for _, mode := range []string{"aligned", "spread", "emulated"} {
		b.Run(mode, func(b *testing.B) {
			var transports []*Transport
			var everyone []protocol.ValidatorIndex
			var receivedCount atomic.Int64
			for _, config := range createConfigs(b, count) {
				if mode == "emulated" {
					config.Link = linkFunction(func(protocol.ValidatorIndex) (time.Duration, bool) { return rand.N(tick), false })
				}
				started := startTransport(b, config)
				transports, everyone = append(transports, started), append(everyone, config.Self)
				go func() {
					for {
						select {
						case batch := <-started.Receive():
							receivedCount.Add(int64(len(batch)))
						case <-started.lifetime.Done():
							return
						}
					}
				}()
			}
			for _, started := range transports {
				waitUntil(b, "all sessions are open", func() bool { return started.GetStats().SessionCount == count-1 })
			}
			messages := make([]protocol.Message, repetitions)
			for index := range messages {
				messages[index] = protocol.Message{To: everyone, Payload: createPayload(wire.KindStatus, 800)}
			}
			startCPU, startTime, tickCount := measureProcessCPU(b), time.Now(), 0
			for b.Loop() {
				for index, started := range transports {
					if mode == "spread" {
						time.Sleep(time.Until(startTime.Add(time.Duration(tickCount*count+index) * tick / count)))
					}
					started.Send(messages)
				}
				tickCount++
				time.Sleep(time.Until(startTime.Add(time.Duration(tickCount) * tick)))
			}
			time.Sleep(2 * tick)
			sentCount := float64(tickCount * count * (count - 1) * repetitions)
			b.ReportMetric(float64(measureProcessCPU(b)-startCPU)/sentCount, "cpu-ns/datagram")
			b.ReportMetric(float64(receivedCount.Load())/sentCount, "delivered-share")
		})
	}
}

// BenchmarkColdPeers times everything but the system calls for one tick of a validator among 2,000, with
// link emulation: 196 statuses to and from fixed peers, and 80 other messages with random ones. The caches start cold.
func BenchmarkColdPeers(b *testing.B) {
	const peerCount, statusCount, otherCount, packetsPerRead = 2000, 196, 80, 16
	local, remoteSessions := createOfflineTransport(0, peerCount), make([]*session, peerCount)
	local.lifetime = b.Context()
	local.config.Link = linkFunction(func(protocol.ValidatorIndex) (time.Duration, bool) { return rand.N(35*time.Millisecond) + 1, false })
	s, r := newSender(local), newReceiver(local)
	for index := range local.peers {
		var opened *session
		opened, remoteSessions[index] = openOfflineSessions(b, createOfflineTransport(0, 2), createOfflineTransport(1, 2))
		local.peers[index].current.Store(opened)
		local.peers[index].address.Store(&socketAddress{})
	}
	drawPeer := func() protocol.ValidatorIndex { return 1 + rand.N[protocol.ValidatorIndex](peerCount-1) }
	status := protocol.Message{Payload: createPayload(wire.KindStatus, 250)}
	for _, index := range rand.Perm(peerCount - 1)[:statusCount] {
		status.To = append(status.To, protocol.ValidatorIndex(1+index))
	}
	var sendTime, receiveTime, now time.Duration
	for evicted := make([]byte, 64<<20); b.Loop(); now += time.Second {
		messages, packets := []protocol.Message{status}, [][]byte{}
		for range otherCount {
			messages = append(messages, protocol.Message{To: []protocol.ValidatorIndex{drawPeer()}, Payload: createPayload(wire.KindShard, 250)})
		}
		for _, message := range messages {
			for _, peer := range message.To {
				packet := appendFrame(make([]byte, dataHeaderBytes, DefaultDatagramBytes), frame{data: message.Payload})
				packets = append(packets, remoteSessions[peer].sealPacket(packet, peer))
			}
		}
		for offset := 0; offset < len(evicted); offset += 64 {
			evicted[offset]++
		}
		start := time.Now()
		s.enqueueMessages(messages)
		s.takeSubmissions(now)
		for hasMore := true; hasMore; {
			hasMore = s.sendScheduled(now)
		}
		s.wheel.releaseDue(now+time.Second, func([]datagram) {})
		sendTime += time.Since(start)

		for offset := 0; offset < len(evicted); offset += 64 {
			evicted[offset]++
		}
		for index := range packets { // The kernel has just written them.
			packets[index] = slices.Clone(packets[index])
		}
		start, r.now = time.Now(), now
		for read := range slices.Chunk(packets, packetsPerRead) {
			r.handlePackets(read)
		}
		receiveTime += time.Since(start)
		if len(r.batch) != len(packets) {
			b.Fatalf("received %d messages, expected %d", len(r.batch), len(packets))
		}
		r.batch = r.batch[:0]
	}
	datagramCount := float64(b.N * (statusCount + otherCount))
	b.ReportMetric(float64(sendTime)/datagramCount, "send-ns/datagram")
	b.ReportMetric(float64(receiveTime)/datagramCount, "receive-ns/datagram")
}

func BenchmarkHandshake(b *testing.B) {
	first, second := createOfflineTransport(0, 2), createOfflineTransport(1, 2)
	for b.Loop() {
		openOfflineSessions(b, first, second)
	}
}

func BenchmarkStream(b *testing.B) {
	first, second := startPair(b, createConfigs(b, 2))
	payload := createPayload(wire.KindBundle, 1<<20)
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		sendPayloads(first, 1, payload)
		receiveMessages(b, second, 1)
	}
}
