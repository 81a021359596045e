package main

import (
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/reg"
)

// This kernel holds the coordinates of one point in the lanes of one element, so that a doubling is 2 multiplications
// instead of 7. The formulas are those of generateDoublePoints. Lanes that a list omits hold values that are not used.

// permuteLanes returns an element whose lane i is lane sources[i] of value.
func permuteLanes(value element, sources ...uint64) element {
	indexes := loadVector(getConstant(append(sources, make([]uint64, laneCount-len(sources))...)...))
	for index := range value {
		value[index].Op = emit(build.VPERMQ, value[index].Op, indexes)
	}
	return value
}

// shiftLanes multiplies lane i by 2^amounts[i].
func shiftLanes(value element, amounts ...uint64) element {
	largest, vector := slices.Max(amounts), loadVector(getConstant(append(amounts, make([]uint64, laneCount-len(amounts))...)...))
	for index := range value {
		requireBound(value[index], (1<<64-1)>>largest)
		value[index] = limb{emit(build.VPSLLVQ, vector, value[index].Op), value[index].bound << largest}
	}
	return value
}

func loadMask(lanes ...int) reg.Register {
	var bits uint64
	for _, lane := range lanes {
		bits |= 1 << lane
	}
	mask := build.K()
	build.KMOVW(getConstant(bits), mask)
	return mask
}

// addToLanes returns a with b added in the lanes of addMask, and subtracted in those of subtractMask. It overwrites a and b.
func addToLanes(a, b element, addMask, subtractMask reg.Register) element {
	changedMask := build.K()
	build.KORW(addMask, subtractMask, changedMask)
	for index, term := range negateLanes(b, subtractMask) {
		build.VPADDQ(term.Op, a[index].Op, changedMask, a[index].Op)
		a[index].bound = addBounds(a[index].bound, term.bound)
	}
	return a
}

func generateDoubleFirstPoint() {
	k := beginKernel("doubleFirstPoint", "func(p *byte, count int)", 0)
	address := loadPointer("p")
	// state holds S = Y+X, D = Y-X, Z, T and S again.
	state := broadcastAffine(address, address.Offset(elementSize), loadMask(1))
	isZ := loadMask(2)
	for index := range state {
		build.VPBROADCASTQ(address.Offset(2*elementSize+index*vectorSize), isZ, state[index].Op)
	}
	emitLoop("next", loadParameter("count"), func() {
		// products holds SS, DD, 4ZZ, an unused lane and 2SD. completed holds e, f, g and h.
		products := shiftLanes(k.multiply(state, permuteLanes(state, 0, 1, 2, 3, 1)), 0, 0, 2, 0, 1)
		completed := k.carry(addToLanes(permuteLanes(products, 0, 2, 4, 0), permuteLanes(products, 1, 4, 0, 1), loadMask(3), loadMask(0, 1)))
		// products holds X = ef, Z = fg, Y = gh and T = he.
		products = k.multiply(completed, permuteLanes(completed, 1, 2, 3, 0))
		for index, next := range k.carry(addToLanes(permuteLanes(products, 2, 2, 1, 3, 2), permuteLanes(products), loadMask(0, 4), loadMask(1))) {
			requireBound(next, state[index].bound)
			build.VMOVDQU64(next.Op, state[index].Op)
		}
	})
	write := newElementWriter(address)
	for coordinate := range uint64(pointLimbCount / limbCount) {
		write(permuteLanes(state, coordinate))
	}
	emitReturn()
}
