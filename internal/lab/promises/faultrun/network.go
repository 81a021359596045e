package faultrun

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	maxUDPPayloadBytes = 65507
	// Each flood works in bursts, one per floodInterval: 10,000 datagrams or up to 4,000 queries per second.
	floodInterval     = 10 * time.Millisecond
	datagramsPerBurst = 100
	queriesPerBurst   = 40
)

func convertIndexes(validators []int) (converted []protocol.ValidatorIndex) {
	for _, validator := range validators {
		converted = append(converted, protocol.ValidatorIndex(validator))
	}
	return converted
}

func (r *run) saveConditions() { r.requireSuccess(r.conditions.Save(r.getConditionsPath())) }

// cutLinks loses the packets of the given directions, and returns the function that restores those links.
func (r *run) cutLinks(side []int, cutsOutbound, cutsInbound bool) (undo func()) {
	r.logStep("partition %v: outbound %t, inbound %t", side, cutsOutbound, cutsInbound)
	inside, outside := convertIndexes(side), convertIndexes(r.listAllExcept(side...))
	if cutsOutbound {
		r.conditions.Cuts = append(r.conditions.Cuts, labnode.Cut{From: inside, To: outside})
	}
	if cutsInbound {
		r.conditions.Cuts = append(r.conditions.Cuts, labnode.Cut{From: outside, To: inside})
	}
	r.saveConditions()
	return func() {
		r.logStep("end the partition of %v", side)
		r.conditions.Cuts = slices.DeleteFunc(r.conditions.Cuts, func(cut labnode.Cut) bool { return slices.Equal(cut.From, inside) || slices.Equal(cut.To, inside) })
		r.saveConditions()
	}
}

func interruptByPartition(r *run, validators ...int) func() {
	return r.cutLinks(validators, true, true)
}

func interruptOutbound(r *run, validators ...int) func() { return r.cutLinks(validators, true, false) }

func interruptInbound(r *run, validators ...int) func() { return r.cutLinks(validators, false, true) }

// flapPartition cuts and restores the links of changing sides, each for 0.2 to 2 s.
func (r *run) flapPartition(duration time.Duration) {
	drawDuration := func() time.Duration { return time.Duration(200+r.random.IntN(1800)) * time.Millisecond }
	for end := time.Now().Add(duration); time.Now().Before(end) && r.ctx.Err() == nil; {
		count := r.options.ValidatorCount
		undo := interruptByPartition(r, r.random.Perm(count)[:1+r.random.IntN(count/2)]...)
		r.sleepFor(drawDuration())
		undo()
		r.sleepFor(drawDuration() / 2)
	}
}

func (r *run) impairLinks(impairment geography.Impairment) (undo func()) {
	r.logStep("links: %+v", impairment)
	r.conditions.Impairment = impairment
	r.saveConditions()
	return func() { r.impairLinks(geography.Impairment{}) }
}

func (r *run) setFaultyMode(mode scenario.FaultyMode) {
	r.logStep("mode %s for %v", mode, r.faulty)
	r.conditions.Faulty = mode
	r.splitsRivals.Store(adversary.SplitsRivals(mode))
	r.saveConditions()
}

func (r *run) updateRivalReceiver() {
	if index := slices.IndexFunc(r.faulty, func(liar int) bool { return slices.Contains(r.members, liar) }); index >= 0 {
		r.rivalReceiver.Store(int64(r.faulty[index]))
	}
}

// handOverRivals gives a double spend to the liars, and leaves them time to split it between the honest validators.
func (r *run) handOverRivals(ctx context.Context, pair [2]payment.Signed) {
	const splitTime = 150 * time.Millisecond
	if r.splitsRivals.Load() {
		r.sendRequest(ctx, int(r.rivalReceiver.Load()), adversary.HandOverPath, adversary.AppendRivals(nil, pair), nil)
		promises.SleepFor(ctx, splitTime)
	}
}

// sendRequest sends a POST if body is not nil, and passes any response to the optional handle.
func (r *run) sendRequest(ctx context.Context, validator int, path string, body []byte, handle func(*http.Response)) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, r.manifest.Validators[validator].APIURL+path, bytes.NewReader(body))
	if err != nil {
		r.requireSuccess(err)
		return
	}
	if response, err := r.client.Do(request); err == nil {
		if handle != nil {
			handle(response)
		}
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
}

// startFlood calls sendBurst once per floodInterval until the returned function is called.
func (r *run) startFlood(name string, sendBurst func(context.Context, *rand.Rand)) (stop func()) {
	r.logStep("flood of %s", name)
	ctx, cancel := context.WithCancel(r.ctx)
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	var flood sync.WaitGroup
	flood.Go(func() {
		for promises.SleepFor(ctx, floodInterval) {
			sendBurst(ctx, random)
		}
	})
	return func() {
		cancel()
		flood.Wait()
	}
}

// floodQueries sends lookups that wait, and status, account and checkpoint queries, to a fifth of the validators.
func (r *run) floodQueries() (stop func()) {
	targets := r.listFifth()
	return r.startFlood("queries", func(ctx context.Context, random *rand.Rand) {
		for range queriesPerBurst {
			paths := []string{
				"/v1/status", "/v1/checkpoints/latest", fmt.Sprintf("/v1/payments/%064x?wait_ms=900", random.Uint64()),
				"/v1/accounts/" + payment.Address{byte(random.Uint32())}.String(),
			}
			if id := r.recorder.GetLastFinalID(); id != nil {
				paths = append(paths, "/v1/payments/"+id.String(), "/v1/payments/"+id.String()+"/receipt")
			}
			target, path := targets[random.IntN(len(targets))], paths[random.IntN(len(paths))]
			r.background.Go(func() { r.sendRequest(ctx, target, path, nil, nil) })
		}
	})
}

func (r *run) floodSyncRequests() (stop func()) {
	r.logStep("flood of sync requests from %v", r.faulty)
	r.conditions.SyncFlooders = convertIndexes(r.faulty)
	r.saveConditions()
	return func() {
		r.conditions.SyncFlooders = nil
		r.saveConditions()
	}
}

// captureDatagrams returns what the peers send to the port of a stopped validator.
func (r *run) captureDatagrams(validator int, duration time.Duration) (captured [][]byte) {
	socket, err := net.ListenPacket("udp", r.network.Genesis.Validators[validator].Address)
	if err != nil {
		r.requireSuccess(err)
		return nil
	}
	defer func() { _ = socket.Close() }()
	r.requireSuccess(socket.SetReadDeadline(time.Now().Add(duration)))
	for buffer := make([]byte, maxUDPPayloadBytes); ; {
		size, _, err := socket.ReadFrom(buffer)
		if err != nil {
			r.logStep("captured %d datagrams for %d", len(captured), validator)
			return captured
		}
		captured = append(captured, slices.Clone(buffer[:size]))
	}
}

// floodDatagrams sends malformed datagrams to the ports of this network's validators, and replays captured to its original receiver.
func (r *run) floodDatagrams(captured [][]byte, receiver int) (stop func()) {
	var sockets []net.Conn
	for _, validator := range r.network.Genesis.Validators {
		socket, err := net.Dial("udp", validator.Address)
		if err != nil {
			r.requireSuccess(err)
			return func() {}
		}
		context.AfterFunc(r.ctx, func() { _ = socket.Close() })
		sockets = append(sockets, socket)
	}
	noise := make([]byte, 2*maxUDPPayloadBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	return r.startFlood("datagrams", func(_ context.Context, random *rand.Rand) {
		for range datagramsPerBurst {
			target, packet := random.IntN(len(sockets)), drawMalformedDatagram(random, noise, len(sockets))
			if len(captured) > 0 && random.IntN(4) == 0 {
				target, packet = receiver, slices.Clone(captured[random.IntN(len(captured))])
				if random.IntN(2) == 0 {
					packet[random.IntN(len(packet))] ^= 1
				}
			}
			_, _ = sockets[target].Write(packet) // It fails while the validator is down.
		}
	})
}

// drawMalformedDatagram returns an empty, short, handshake-sized, full or oversized datagram, mostly with a plausible header.
func drawMalformedDatagram(random *rand.Rand, noise []byte, validatorCount int) []byte {
	const handshakeBytes, packetTypeCount = 81, 5
	sizes := []int{0, random.IntN(32), handshakeBytes, handshakeBytes, random.IntN(1473), random.IntN(1473), 1473 + random.IntN(8000)}
	size := sizes[random.IntN(len(sizes))]
	if random.IntN(100) == 0 {
		size = maxUDPPayloadBytes
	}
	packet := slices.Clone(noise[random.IntN(maxUDPPayloadBytes):][:size])
	if size >= 3 && random.IntN(4) > 0 {
		packet[0] = byte(1 + random.IntN(packetTypeCount))
		binary.BigEndian.PutUint16(packet[1:], uint16(random.IntN(validatorCount+1)))
	}
	return packet
}
