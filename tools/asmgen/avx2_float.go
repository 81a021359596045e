package main

import (
	"log"
	"math"
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The widest multiplier of AVX2 is that of the fused multiply-add, with 53 bits. So the factors of a product are in
// float form: five signed integers of radix 2^51, each stored as a float64. The bound of such a limb is its magnitude.
//
// Every result is exact, except where a comment says that it rounds. The generator proves that: a result is an
// integer, or a multiple of the radix, and generation fails if that integer or multiple can exceed maxExactInteger.
// Go's ABI fixes the rounding mode to nearest.
const (
	radix           = 1 << limbBits
	maxExactInteger = 1 << 53
	// maxFloatLimb bounds every float limb in memory.
	maxFloatLimb = radix/2 + 1<<11
	// A float64 from minRoundingMultiple times the radix on is a multiple of the radix.
	minRoundingMultiple = 1 << 52
	// Adding roundingMultiple times the radix rounds a value below 2^101 in magnitude to the nearest multiple of the radix.
	// It is also a sufficient offset for a column of four products.
	roundingMultiple = minRoundingMultiple*3/2 + 1<<20
)

func getFloatConstant(value float64) operand.Mem { return getHalfConstant(math.Float64bits(value)) }

func newExactLimb(value operand.Op, bound uint64) limb {
	requireBound(limb{bound: bound}, maxExactInteger)
	return limb{value, bound}
}

func (k *halfKernel) allocateRegister() reg.Register {
	if len(k.freeRegisters) == 0 {
		log.Panic("all 16 vector registers are in use")
	}
	allocated := k.freeRegisters[0]
	k.freeRegisters = k.freeRegisters[1:]
	return allocated
}

func (k *halfKernel) releaseRegister(released operand.Op) {
	if slices.Contains(k.freeRegisters, released.(reg.Register)) {
		log.Panicf("register %s is already free", released.Asm())
	}
	k.freeRegisters = append(k.freeRegisters, released.(reg.Register))
}

func (k *halfKernel) loadFloat(source operand.Op) reg.Register {
	loaded := k.allocateRegister()
	build.VMOVUPD(source, loaded)
	return loaded
}

// readFloats refers to an element in memory.
func readFloats(address operand.Mem) element {
	result := readElement(address)
	for index := range result {
		result[index].bound = maxFloatLimb
	}
	return result
}

// writeFloats releases the registers of value.
func (k *halfKernel) writeFloats(address operand.Mem, value element) {
	for index, valueLimb := range value {
		requireBound(valueLimb, maxFloatLimb)
		build.VMOVUPD(valueLimb.Op, address.Offset(index*vectorSize))
		k.releaseRegister(valueLimb.Op)
	}
}

// spillFloats moves value from registers to the frame.
func (k *halfKernel) spillFloats(value element) element {
	for index, valueLimb := range value {
		value[index] = k.storeLimb(valueLimb.Op, valueLimb.bound)
		k.releaseRegister(valueLimb.Op)
	}
	return value
}

// roundToRadix sets each of multiples to the multiple of the radix that is nearest to the same limb of values.
func roundToRadix(values, multiples []limb) {
	for index, value := range values {
		build.VADDPD(roundingRegister, value.Op, multiples[index].Op)
	}
	for _, multiple := range multiples {
		build.VSUBPD(roundingRegister, multiple.Op, multiple.Op)
	}
}

// splitLimbs leaves at most half of the radix in each of values, and returns the rest as an input of addCarry.
func (k *halfKernel) splitLimbs(values []limb) []limb {
	multiples := make([]limb, len(values))
	for index, value := range values {
		multiples[index] = limb{k.allocateRegister(), value.bound/radix + 1}
	}
	roundToRadix(values, multiples)
	for index, value := range values {
		build.VSUBPD(multiples[index].Op, value.Op, value.Op)
		values[index].bound = radix / 2
	}
	return multiples
}

// addCarry adds factor*multiple/radix to sum, and releases multiple, whose bound is in units of the radix.
// A sum without an operand is zero.
func (k *halfKernel) addCarry(sum *limb, multiple limb, factor uint64) {
	scale := operand.Op(scaleRegister)
	if factor != 1 {
		scale = getFloatConstant(float64(factor) / radix)
	}
	if sum.Op == nil {
		sum.Op = multiple.Op
		build.VMULPD(scale, multiple.Op, sum.Op)
	} else {
		build.VFMADD231PD(scale, multiple.Op, sum.Op)
		k.releaseRegister(multiple.Op)
	}
	*sum = newExactLimb(sum.Op, sum.bound+factor*multiple.bound)
}

// addCarries adds each of multiples to the next limb, and the last one to the first by 2^255 = 19.
func (k *halfKernel) addCarries(value *element, multiples []limb) element {
	for index, multiple := range multiples[:limbCount-1] {
		k.addCarry(&value[index+1], multiple, 1)
	}
	k.addCarry(&value[0], multiples[limbCount-1], 19)
	return *value
}

// carryFloats reduces an element in registers with one round of independent carries.
func (k *halfKernel) carryFloats(value element) element {
	return k.addCarries(&value, k.splitLimbs(value[:]))
}

// addFloats returns weight*a + b, reduced and in registers.
func (k *halfKernel) addFloats(weight uint64, a, b element) element {
	return k.combineFloats(build.VFMADD231PD, weight, a, b)
}

// subtractFloats returns weight*a - b, reduced and in registers.
func (k *halfKernel) subtractFloats(weight uint64, a, b element) element {
	return k.combineFloats(build.VFMSUB231PD, weight, a, b)
}

func (k *halfKernel) combineFloats(instruction func(...operand.Op), weight uint64, a, b element) (result element) {
	weights := k.loadFloat(getFloatConstant(float64(weight)))
	for index := range result {
		result[index] = newExactLimb(k.loadFloat(b[index].Op), weight*a[index].bound+b[index].bound)
		instruction(a[index].Op, weights, result[index].Op)
	}
	k.releaseRegister(weights)
	return k.carryFloats(result)
}

// convertToFloats uses that the significand of 2^52 + x is x.
func (k *halfKernel) convertToFloats(value element) (result element) {
	for index, source := range value {
		requireBound(source, 1<<52-1)
		result[index] = limb{k.loadFloat(source.Op), source.bound}
		build.VORPD(getFloatConstant(1<<52), result[index].Op, result[index].Op)
		build.VSUBPD(getFloatConstant(1<<52), result[index].Op, result[index].Op)
	}
	return k.carryFloats(result)
}

// convertToIntegers adds a multiple of p that makes every limb positive. The result is not carried.
func (k *halfKernel) convertToIntegers(value element) (result element) {
	const offset = 1.5 * (1 << 52)
	for index, bias := range computeBias(value) {
		requireBound(value[index], 1<<51-1)
		result[index] = limb{k.loadFloat(value[index].Op), value[index].bound + bias}
		build.VADDPD(getFloatConstant(offset), result[index].Op, result[index].Op)
		build.VPSUBQ(getHalfConstant(math.Float64bits(offset)-bias), result[index].Op, result[index].Op)
	}
	return k.spillFloats(result)
}
