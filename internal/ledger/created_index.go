package ledger

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const (
	shardBits         = 12
	shardCount        = 1 << shardBits
	minShardSlotCount = 8
	shardGrowthFactor = 1.25
	// insertBlockSize is the number of insertions whose cache misses overlap.
	insertBlockSize = 128
)

// keyIndex maps the hash of a created key to its offset. Readers take no lock.
//
// Each shard is a hash table that grows by itself. The sizes at which the shards grow are spread evenly over one growth
// step, so an insertion moves about 4.5 slots at any key count. See journal/state-growth.md.
type keyIndex struct {
	shards atomic.Pointer[[shardCount]keyShard] // nil while the index is empty
	// mutex serializes stageSlots.
	mutex sync.Mutex
	// expectedCount is the key count for which stageSlots sizes the shards.
	expectedCount int
}

type keyShard struct {
	table atomic.Pointer[slotTable]
	count int
}

// slotTable uses linear probing, and is at most 4/5 full. A slot is 0, or the high half of lane.HashAddress
// followed by offset+1. That hash has a secret seed, so payers cannot choose collisions.
type slotTable []uint64

// computeKeySlots returns the slots of keys, whose offsets start at first.
func computeKeySlots(first int, keys [][32]byte) []uint64 {
	slots := make([]uint64, len(keys))
	for position := range keys {
		slots[position] = lane.HashAddress((*payment.Address)(&keys[position]))>>32<<32 | uint64(first+position+1)
	}
	return slots
}

func getShardIndex(hash uint64) int { return int(hash >> (64 - shardBits)) }

func (t slotTable) getFirstPosition(hash uint64) int {
	return int(uint64(uint32(hash>>32)<<shardBits) * uint64(len(t)) >> 32)
}

func (t slotTable) getNextPosition(position int) int {
	if position+1 == len(t) {
		return 0
	}
	return position + 1
}

// findFreeSlot is for the writer.
func (t slotTable) findFreeSlot(hash uint64) *uint64 {
	position := t.getFirstPosition(hash)
	for t[position] != 0 {
		position = t.getNextPosition(position)
	}
	return &t[position]
}

// newSlotTable returns the smallest table in the size sequence of a shard that holds keyCount keys.
func newSlotTable(shard, keyCount int) slotTable {
	size := minShardSlotCount * math.Pow(shardGrowthFactor, float64(shard)/shardCount)
	for 4*int(size) < 5*keyCount {
		size *= shardGrowthFactor
	}
	return make(slotTable, int(size))
}

func (x *keyIndex) findOffset(hash uint64, isMatch func(offset uint32) bool) (uint32, bool) {
	shards := x.shards.Load()
	if shards == nil {
		return 0, false
	}
	table := *shards[getShardIndex(hash)].table.Load()
	for position := table.getFirstPosition(hash); ; position = table.getNextPosition(position) {
		slot := atomic.LoadUint64(&table[position])
		if slot == 0 {
			return 0, false
		}
		if offset := uint32(slot) - 1; slot>>32 == hash>>32 && isMatch(offset) {
			return offset, true
		}
	}
}

// allocateShards sizes an empty index for keyCount keys.
func (x *keyIndex) allocateShards(keyCount int) {
	if x.shards.Load() != nil {
		return
	}
	shards := new([shardCount]keyShard)
	for index := range shards {
		table := newSlotTable(index, keyCount/shardCount)
		shards[index].table.Store(&table)
	}
	x.shards.Store(shards)
}

func (x *keyIndex) insertSlots(slots []uint64) {
	x.allocateShards(len(slots))
	shards := x.shards.Load()
	for block := range slices.Chunk(slots, insertBlockSize) {
		var loaded uint64
		for _, slot := range block {
			table := *shards[getShardIndex(slot)].table.Load()
			loaded |= table[table.getFirstPosition(slot)]
		}
		runtime.KeepAlive(loaded)
		for _, slot := range block {
			shards[getShardIndex(slot)].insertSlot(slot)
		}
	}
}

func (s *keyShard) insertSlot(slot uint64) {
	table := *s.table.Load()
	if s.count++; 5*s.count > 4*len(table) {
		grown := newSlotTable(getShardIndex(slot), s.count)
		for _, moved := range table {
			if moved != 0 {
				*grown.findFreeSlot(moved) = moved
			}
		}
		s.table.Store(&grown)
		table = grown
	}
	atomic.StoreUint64(table.findFreeSlot(slot), slot)
}

// stageSlots appends slots to the tables of their shards, in an index that has no reader yet. It is safe for concurrent use.
// indexStagedSlots then works on one table at a time, which stays in the cache.
func (x *keyIndex) stageSlots(slots []uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.allocateShards(x.expectedCount)
	shards := x.shards.Load()
	for _, slot := range slots {
		shard := &shards[getShardIndex(slot)]
		table := shard.table.Load()
		if shard.count++; 5*shard.count > 4*len(*table) {
			grown := newSlotTable(getShardIndex(slot), shard.count)
			copy(grown, *table)
			*table = grown
		}
		(*table)[shard.count-1] = slot
	}
}

func (x *keyIndex) indexStagedSlots(runTasks TaskRunner) {
	const shardsPerTask = 64
	shards := x.shards.Load()
	if shards == nil {
		return
	}
	runTasks(shardCount/shardsPerTask, func(task int) {
		var staged []uint64
		for index := task * shardsPerTask; index < (task+1)*shardsPerTask; index++ {
			table := *shards[index].table.Load()
			staged = append(staged[:0], table[:shards[index].count]...)
			clear(table)
			for _, slot := range staged {
				*table.findFreeSlot(slot) = slot
			}
		}
	})
}

func (x *keyIndex) copyFrom(source *keyIndex) {
	if sourceShards := source.shards.Load(); sourceShards != nil {
		shards := new([shardCount]keyShard)
		for index := range shards {
			shards[index].count = sourceShards[index].count
			shards[index].table.Store(new(slices.Clone(*sourceShards[index].table.Load())))
		}
		x.shards.Store(shards)
	}
}
