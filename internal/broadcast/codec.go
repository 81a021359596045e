package broadcast

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// shardAlignment is a requirement of the Leopard codec.
const shardAlignment = 64

// codecs maps (dataCount, parityCount) to a reedsolomon.Encoder. layout.isValid limits the key count.
var codecs sync.Map

// workPool is the reedsolomon.WorkAllocator of all codecs. A set of buffers has megabytes, and a sync.Pool
// would keep one for each thread and lose most of them to the garbage collector.
type workPool chan [][]byte

// sharedWorkPool holds as many sets as were ever in use at once: at most three in a validator, and one per core in the simulator.
var sharedWorkPool = make(workPool, 64)

func (p workPool) Get(count, size int) [][]byte {
	var work [][]byte
	select {
	case work = <-p:
		work = work[:cap(work)]
	default:
	}
	if len(work) < count {
		work = append(work, make([][]byte, count-len(work))...)
	}
	for index := range count {
		if cap(work[index]) < size {
			work[index] = reedsolomon.AllocAligned(1, size)[0]
		}
		work[index] = work[index][:size]
	}
	return work[:count]
}

func (p workPool) Put(work [][]byte) {
	select {
	case p <- work:
	default:
	}
}

func getCodec(l layout) reedsolomon.Encoder {
	key := [2]uint8{l.dataCount, l.parityCount}
	if codec, isKnown := codecs.Load(key); isKnown {
		return codec.(reedsolomon.Encoder)
	}
	codec, err := reedsolomon.New(int(l.dataCount), int(l.parityCount),
		reedsolomon.WithLeopardGF(true), reedsolomon.WithInversionCache(false), reedsolomon.WithWorkAllocator(sharedWorkPool))
	if err != nil {
		panic(fmt.Sprintf("broadcast: no codec for the valid layout %+v: %v", l, err))
	}
	codecs.Store(key, codec)
	return codec
}

// transformStripes calls transform on the shards of each stripe, data shards first.
func transformStripes(l layout, shards [][]byte, transform func(stripe [][]byte) error) error {
	stripe := make([][]byte, int(l.dataCount)+int(l.parityCount))
	for stripeIndex := range int(l.stripeCount) {
		for position := range stripe {
			stripe[position] = shards[position*int(l.stripeCount)+stripeIndex]
		}
		if err := transform(stripe); err != nil {
			return err
		}
	}
	return nil
}

// allocateShards returns shards of zeros, with the padding that the codec requires. Each byte position is a
// codeword of its own, so the padding stays zero in every shard and is not sent.
func allocateShards(l layout) [][]byte {
	count, paddedSize := l.countShards(), divideUp(l.getShardSize(), shardAlignment)*shardAlignment
	return slices.AppendSeq(make([][]byte, 0, count), slices.Chunk(make([]byte, count*paddedSize), paddedSize))
}

// encodeShards returns the shards of payload, which can alias it.
func encodeShards(l layout, payload []byte) [][]byte {
	if l.isRepetition() {
		return slices.Repeat([][]byte{payload}, l.countShards())
	}
	shardSize, shards := l.getShardSize(), allocateShards(l)
	for index := 0; index*shardSize < len(payload); index++ {
		copy(shards[index][:shardSize], payload[index*shardSize:])
	}
	if err := transformStripes(l, shards, getCodec(l).Encode); err != nil {
		panic(fmt.Sprintf("broadcast: cannot encode the valid layout %+v: %v", l, err))
	}
	for index := range shards {
		shards[index] = shards[index][:shardSize]
	}
	return shards
}

// indexedShard is a shard whose path is verified.
type indexedShard struct {
	index int
	data  []byte
}

// decodePayload returns the payload, given dataCount shards of each stripe.
func decodePayload(l layout, received []indexedShard) []byte {
	shards := allocateShards(l)
	for index := range shards {
		shards[index] = shards[index][:0] // missing; the codec reconstructs into its capacity
	}
	for _, shard := range received {
		shards[shard.index] = shards[shard.index][:cap(shards[shard.index])]
		copy(shards[shard.index], shard.data)
	}
	if transformStripes(l, shards, getCodec(l).ReconstructData) != nil {
		return nil
	}
	payload := make([]byte, 0, l.countDataShards()*l.getShardSize())
	for _, data := range shards[:l.countDataShards()] {
		payload = append(payload, data[:l.getShardSize()]...)
	}
	return payload[:l.payloadSize:l.payloadSize]
}
