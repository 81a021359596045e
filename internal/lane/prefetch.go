package lane

import (
	"iter"
	"runtime"
	"slices"
)

// prefetchBlockLength keeps a block within the first-level cache.
const prefetchBlockLength = 64

// PrefetchBlocks yields payments in consecutive blocks. It first loads the coin, the ID and the derived
// values of each payment of a block in one loop without a dependent branch, so that the cache misses overlap.
func PrefetchBlocks(payments []*Payment) iter.Seq[[]*Payment] {
	return func(yield func([]*Payment) bool) {
		for block := range slices.Chunk(payments, prefetchBlockLength) {
			var loaded uint64
			for _, spend := range block {
				loaded |= spend.PayerHash | uint64(spend.Payer[0]) | spend.Sequence | uint64(spend.Kind) | uint64(spend.RequestID[15])
			}
			runtime.KeepAlive(loaded)
			if !yield(block) {
				return
			}
		}
	}
}
