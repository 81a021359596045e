package edverify

import (
	"slices"
	"sync"
)

const (
	// minVectorSeedCount seeds repay the construction of the base table.
	minVectorSeedCount = 64
	scalarByteCount    = 32
	pointsPerBlock     = blockLength * laneCount
)

// baseTable[i][j] is j * 256^i times the base point.
type baseTable [scalarByteCount][256]packedPoint

var getBaseTable = sync.OnceValue(func() *baseTable {
	b, table := new(bucketSet), new(baseTable)
	b.sum.setAffine(getBasePoint())
	for position := range table {
		table[position][0] = packedIdentity
		b.sum.packLane(0, &table[position][1])
		doublePointVector(&b.sum, 8)
	}
	var offsets [laneCount]uint64
	for lane := range offsets {
		offsets[lane] = uint64(lane * len(table[0]) * packedPointSize)
	}
	for first := 0; first < len(table); first += laneCount {
		gatherPoints(&b.row, &table[first][1], &offsets)
		b.sum = b.row
		for multiple := 2; multiple < len(table[0]); multiple++ {
			b.sum.addPoints(&b.row)
			for lane := range laneCount {
				b.sum.packLane(lane, &table[first+lane][multiple])
			}
		}
	}
	return table
})

// keyDeriver is the working memory of convertSeeds.
type keyDeriver struct {
	exponentiator
	hasher
	sum, term        pointVector
	x, y, z, inverse fieldBlock
	productInverse   fieldVector
	scalars          [pointsPerBlock]scalar
}

func convertSeeds(seeds [][32]byte) {
	if !hasVectorSupport || len(seeds) < minVectorSeedCount {
		convertSeedsPortably(seeds)
		return
	}
	d := new(keyDeriver)
	for block := range slices.Chunk(seeds, pointsPerBlock) {
		for first := 0; first < len(block); first += laneCount {
			d.hashSeeds(block[first:min(first+laneCount, len(block))])
			for lane := range laneCount {
				d.scalars[first+lane] = d.getSecretScalar(lane)
			}
		}
		d.computePoints(block)
	}
}

// hashSeeds hashes up to 8 seeds (RFC 8032, section 5.1.5).
func (d *keyDeriver) hashSeeds(seeds [][32]byte) {
	for lane := range seeds {
		d.setMessagePart(lane, 0, &seeds[lane])
	}
	d.hashMessages(1)
}

func (d *keyDeriver) getSecretScalar(lane int) scalar {
	secret := d.getDigestHalf(lane, 0)
	secret[0], secret[3] = secret[0]&^7, secret[3]&^(1<<63)|1<<62
	return secret
}

// computePoints sets encoded[i] to d.scalars[i] times the base point.
func (d *keyDeriver) computePoints(encoded [][32]byte) {
	count := (len(encoded) + laneCount - 1) / laneCount
	for vector := range count {
		d.multiplyBasePoint((*[laneCount]scalar)(d.scalars[vector*laneCount:]))
		subtractVectors(&d.x[vector], &d.sum.sum, &d.sum.difference, 1)
		addVectors(&d.y[vector], &d.sum.sum, &d.sum.difference, 1)
		addVectors(&d.z[vector], &d.sum.z, &d.sum.z, 1)
	}
	d.divideByZ(count)
	for index := range encoded {
		d.y[index/laneCount].encodeLane(index%laneCount, &encoded[index])
		encoded[index][31] |= byte(d.x[index/laneCount][0][index%laneCount] << 7)
	}
}

// multiplyBasePoint sets d.sum to the given multiples of the base point.
func (d *keyDeriver) multiplyBasePoint(scalars *[laneCount]scalar) {
	table := getBaseTable()
	for position := range table {
		var offsets [laneCount]uint64
		for lane := range offsets {
			offsets[lane] = scalars[lane][position/8] >> (position % 8 * 8) & 0xff * packedPointSize
		}
		if gatherPoints(&d.term, &table[position][0], &offsets); position == 0 {
			d.sum = d.term
		} else {
			d.sum.addPoints(&d.term)
		}
	}
}

// divideByZ makes count vectors of x and y affine and canonical. It inverts only the product of all z in
// each lane (Montgomery's trick), with 1/z = z^(p-2) = (z^((p-5)/8))^8 * z^3.
func (d *keyDeriver) divideByZ(count int) {
	d.inverse[0] = d.z[0] // Until the second loop, d.inverse holds the products of the prefixes of d.z.
	for vector := 1; vector < count; vector++ {
		multiplyVectors(&d.inverse[vector], &d.inverse[vector-1], &d.z[vector], 1)
	}
	product, inverse := &d.inverse[count-1], &d.productInverse
	d.raiseToP58(inverse, product, 1)
	for range 3 {
		squareVectors(inverse, inverse, 1)
	}
	for range 3 {
		multiplyVectors(inverse, inverse, product, 1)
	}
	for vector := count - 1; vector > 0; vector-- {
		multiplyVectors(&d.inverse[vector], inverse, &d.inverse[vector-1], 1)
		multiplyVectors(inverse, inverse, &d.z[vector], 1)
	}
	d.inverse[0] = *inverse
	for _, coordinate := range [...]*fieldVector{&d.x[0], &d.y[0]} {
		multiplyVectors(coordinate, coordinate, &d.inverse[0], count)
		canonicalizeVectors(coordinate, coordinate, count)
	}
}
