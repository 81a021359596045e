package hashindex

import (
	"math/rand/v2"
	"testing"
)

func TestFindSeparatesCollidingHashesAcrossGrowthAndReset(t *testing.T) {
	const count = 1000
	getHash := func(position int) uint64 { return uint64(position%37) * 0x9e3779b97f4a7c15 }
	var index Index
	for range 2 {
		for position := range count {
			isMatch := func(candidate int) bool { return candidate == position }
			if _, isFound := index.Find(getHash(position), isMatch); isFound {
				t.Fatalf("position %d is found before its insertion", position)
			}
			index.Insert(getHash(position), position)
		}
		for position := range count {
			if found, isFound := index.Find(getHash(position), func(candidate int) bool { return candidate == position }); !isFound || found != position {
				t.Fatalf("Find of position %d = %d, %t", position, found, isFound)
			}
		}
		index.Reset()
	}
}

// One operation is a payment's lookups and insertions: it is absent from six tables of an epoch's size, and enters three.
func BenchmarkAbsentKeys(b *testing.B) {
	const tableCount, epochLength, batchLength, validatorCount = 6, 45_000, 250, 16
	tables := make([][tableCount]Index, validatorCount) // The validators take turns, so each finds the caches cold.
	random, hashes := rand.New(rand.NewPCG(1, 1)), make([]uint64, batchLength)
	for count := 0; count < b.N; count += validatorCount * batchLength {
		position := count / validatorCount
		for index := range hashes {
			hashes[index] = random.Uint64()
		}
		for validator := range tables {
			for table := range tableCount {
				index, isOpen := &tables[validator][table], table%2 == position/epochLength%2
				if isOpen && position%epochLength == 0 {
					index.Reset()
				}
				for _, hash := range hashes {
					if isOpen {
						index.PrefetchSlots(hash)
					} else {
						index.Prefetch(hash)
					}
				}
				for _, hash := range hashes {
					if _, isFound := index.Find(hash, func(int) bool { return false }); !isFound && isOpen {
						index.Insert(hash, position)
					}
				}
			}
		}
	}
}
