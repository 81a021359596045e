package edverify

import "math"

// The bucket method (Pippenger) with one window in each lane. A scalar has two halves of 128 bits, and
// lane j covers bits 16j to 16j+15 of a half. A partition cuts those 16 bits into windows, and one pass
// over the terms fills the buckets of one window in all lanes.
//
// Digits are signed. A scalar k is stored as k + bias, where the bias has the top bit of every
// window set, so that a digit is the content of its window minus half of its range.
const (
	laneBits       = 16
	maxWindowWidth = 8
)

// window is read by accumulateTerms.
type window struct {
	shift uint64 // position of the lowest bit within the 16 of a lane
	mask  uint64
	bias  uint64 // also the largest magnitude of a digit
}

type partition struct {
	maxTermCount int      // above which the next partition is faster; see journal/batch-verifier.md
	windows      []window // most significant first
	biasWord     uint64   // the bias of any 64 bits of a half
}

var partitions = []partition{
	newPartition(8, 2, 2, 3, 3, 3, 3),
	newPartition(17, 3, 3, 3, 3, 4),
	newPartition(70, 4, 4, 4, 4),
	newPartition(450, 5, 5, 6),
	newPartition(math.MaxInt, maxWindowWidth, maxWindowWidth),
}

func newPartition(maxTermCount int, widths ...uint64) partition {
	result, shift := partition{maxTermCount: maxTermCount}, uint64(laneBits)
	for _, width := range widths {
		shift -= width
		result.windows = append(result.windows, window{shift: shift, mask: 1<<width - 1, bias: 1 << (width - 1)})
		result.biasWord |= 0x0001000100010001 << (shift + width - 1)
	}
	return result
}

func choosePartition(termCount int) *partition {
	index := 0
	for termCount > partitions[index].maxTermCount {
		index++
	}
	return &partitions[index]
}

// bucketRow holds the bucket of one digit magnitude for each lane.
type bucketRow [laneCount]packedPoint

var rowOffsets = func() (offsets [laneCount]uint64) {
	for lane := range offsets {
		offsets[lane] = uint64(lane * packedPointSize)
	}
	return offsets
}()

// bucketSet is the working memory of one multiscalar multiplication.
type bucketSet struct {
	// The rows are in native form. Row 0 absorbs the digit 0 and is never read back.
	rows                                 [1<<(maxWindowWidth-1) + 1]bucketRow
	row, runningSum, sum, halfSum, total pointVector
}

// multiplyTerms sets lane 0 of b.total to the sum of all terms. accumulate passes every
// term that has the given half (0 is the low one) to accumulateTerms.
func (b *bucketSet) multiplyTerms(halves [2]*partition, accumulate func(half int, w *window)) {
	b.total = identityVector
	for half := 1; half >= 0; half-- {
		windows := halves[half].windows
		for index := range windows {
			w := &windows[index]
			b.clearRows(int(w.bias))
			accumulate(half, w)
			b.sumRows(int(w.bias))
			if index == 0 {
				b.halfSum = b.sum
			} else {
				doublePointVector(&b.halfSum, int(windows[index-1].shift-w.shift))
				b.halfSum.addPoints(&b.sum)
			}
		}
		// Lane j has the weight 2^(16j).
		for lane := laneCount - 1; lane >= 0; lane-- {
			b.row.copyLane(0, &b.halfSum, lane)
			b.total.addPoints(&b.row)
			if half+lane > 0 {
				doubleFirstPoint(&b.total, laneBits)
			}
		}
	}
}

func (b *bucketSet) clearRows(lastRow int) {
	for lane := range laneCount {
		b.rows[0][lane] = getNativeIdentity()
	}
	for row := 1; row <= lastRow; row++ {
		b.rows[row] = b.rows[0]
	}
}

// sumRows sets b.sum to the sum of each row times its number.
func (b *bucketSet) sumRows(lastRow int) {
	gatherPoints(&b.runningSum, &b.rows[lastRow][0], &rowOffsets)
	b.sum = b.runningSum
	for row := lastRow - 1; row > 0; row-- {
		gatherPoints(&b.row, &b.rows[row][0], &rowOffsets)
		b.runningSum.addNativePoints(&b.row)
		b.sum.addNativePoints(&b.runningSum)
	}
	convertFromNative(&b.sum.sum, coordinateCount)
}
