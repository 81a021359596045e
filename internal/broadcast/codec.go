package broadcast

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// codecs maps a layout without its sizes to a reedsolomon.Encoder. layout.isValid limits the key count.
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
	key := layout{dataCount: l.dataCount, parityCount: l.parityCount, isCauchy: l.isCauchy}
	if codec, isKnown := codecs.Load(key); isKnown {
		return codec.(reedsolomon.Encoder)
	}
	code := reedsolomon.WithLeopardGF(true)
	if l.isCauchy {
		code = reedsolomon.WithCauchyMatrix()
	}
	codec, err := reedsolomon.New(int(l.dataCount), int(l.parityCount),
		code, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false), reedsolomon.WithWorkAllocator(sharedWorkPool))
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

// splitShards appends the shards of buffer to shards.
func splitShards(shards [][]byte, buffer []byte, shardSize int) [][]byte {
	for offset := 0; offset < len(buffer); offset += shardSize {
		shards = append(shards, buffer[offset:offset+shardSize:offset+shardSize])
	}
	return shards
}

// encodeShards returns the shards of data, which has l.countDataBytes() bytes.
// The data shards alias data.
func encodeShards(l layout, data []byte) [][]byte {
	if l.isRepetition() {
		return slices.Repeat([][]byte{data}, l.countShards())
	}
	shardSize := l.getShardSize()
	shards := splitShards(make([][]byte, 0, l.countShards()), data, shardSize)
	shards = splitShards(shards, make([]byte, (l.countShards()-l.countDataShards())*shardSize), shardSize)
	if err := transformStripes(l, shards, getCodec(l).Encode); err != nil {
		panic(fmt.Sprintf("broadcast: cannot encode the valid layout %+v: %v", l, err))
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
	if l.isRepetition() {
		return received[0].data
	}
	shardSize := l.getShardSize()
	data := make([]byte, l.countDataBytes())
	shards := splitShards(make([][]byte, 0, l.countShards()), data, shardSize)
	for index := range shards {
		shards[index] = shards[index][:0] // missing; the codec reconstructs into its capacity
	}
	shards = shards[:l.countShards()]
	for _, shard := range received {
		if shard.index < l.countDataShards() {
			shards[shard.index] = append(shards[shard.index], shard.data...)
		} else {
			shards[shard.index] = shard.data
		}
	}
	if transformStripes(l, shards, getCodec(l).ReconstructData) != nil {
		return nil
	}
	return data[:l.payloadSize:l.payloadSize]
}
