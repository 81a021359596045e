package main

import (
	"math/bits"
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// A product of two float limbs has 100 bits. Four instructions add it to a column without loss:
//
//	next      = a*b + high   rounds to a multiple of the radix, because high includes a large offset
//	remainder = high - next
//	remainder = a*b + remainder
//	low       = low + remainder
//
// The high part of a complete column, less its offset, is a carry into the next column.

// maxFoldError bounds the rounding error of low + 19*high, which is below 2^58.
const maxFoldError = 1 << 4

// productTerm is left times right times weight.
type productTerm struct {
	left, right operand.Op
	weight      uint64
	// bound is in units of the radix, and includes the rounding error of the sum.
	bound uint64
}

// loadedFactor is a register that holds weight times the limb at source.
type loadedFactor struct {
	source   operand.Op
	weight   uint64
	register reg.Register
}

// floatProduct emits a product column by column. Vector loads would limit its speed, so limbs stay in registers where they fit.
type floatProduct struct {
	*halfKernel
	isSquare bool
	factors  []loadedFactor
	// low is that part of the current column, and carries holds the inputs of addCarry for the next.
	low     limb
	carries []limb
}

// listTerms returns the terms of each column. If a and b are the same operand, each cross product occurs once.
func listTerms(a, b element) (terms [2 * limbCount][]productTerm) {
	for i := range a {
		for j := range b {
			term := productTerm{left: a[i].Op, right: b[j].Op, weight: 1}
			if a == b && j < i {
				continue
			} else if a == b && j > i {
				term.weight = 2
			}
			requireBound(a[i], maxFloatLimb)
			requireBound(b[j], maxFloatLimb)
			high, low := bits.Mul64(term.weight*a[i].bound, b[j].bound)
			term.bound = (high<<(64-limbBits) | low>>limbBits) + 2
			terms[i+j] = append(terms[i+j], term)
		}
	}
	return terms
}

// multiplyFloats returns a*b, reduced and in registers. It needs all registers, so a and b must be in memory.
func (k *halfKernel) multiplyFloats(a, b element) (result element) {
	p, terms := &floatProduct{halfKernel: k, isSquare: a == b}, listTerms(a, b)
	for column := range result {
		low := p.sumColumn(terms[column:])
		result[column] = k.storeLimb(low.Op, low.bound)
		k.releaseRegister(low.Op)
	}
	nineteen := k.loadFloat(getFloatConstant(19))
	var multiples element
	for index := range result {
		result[index], multiples[index] = k.foldColumn(result[index], p.sumColumn(terms[limbCount+index:]), nineteen)
		if index > 0 {
			k.addCarry(&result[index], multiples[index-1], 1)
		}
	}
	k.addCarry(&result[0], multiples[limbCount-1], 19)
	k.releaseRegister(nineteen)
	return result
}

func (p *floatProduct) loadFactor(source operand.Op, weight uint64) reg.Register {
	for _, factor := range p.factors {
		if factor.source == source && factor.weight == weight {
			return factor.register
		}
	}
	register := p.loadFloat(source)
	if weight == 2 {
		build.VADDPD(register, register, register)
	}
	p.factors = append(p.factors, loadedFactor{source, weight, register})
	return register
}

// releaseFactors releases those that none of terms needs.
func (p *floatProduct) releaseFactors(terms []productTerm) {
	p.factors = slices.DeleteFunc(p.factors, func(factor loadedFactor) bool {
		isNeeded := slices.ContainsFunc(terms, func(term productTerm) bool {
			return term.left == factor.source && term.weight == factor.weight || p.isSquare && term.right == factor.source && factor.weight == 1
		})
		if !isNeeded {
			p.releaseRegister(factor.register)
		}
		return !isNeeded
	})
}

// sumColumn returns the low part of the first of the remaining columns, in a register.
func (p *floatProduct) sumColumn(remaining [][]productTerm) limb {
	// The offset keeps high above minRoundingMultiple if all terms are negative.
	terms, carries, offset, maxLow := slices.Concat(remaining...), p.carries, uint64(minRoundingMultiple), uint64(maxExactInteger)
	for _, term := range remaining[0] {
		offset += term.bound
	}
	offsetOperand := operand.Op(roundingRegister)
	if offset = max(offset, roundingMultiple); offset > roundingMultiple {
		offsetOperand = newExactLimb(getFloatConstant(float64(offset)*radix), offset).Op
	}
	if len(remaining) > limbCount {
		maxLow -= radix/2 + maxFoldError
	}
	p.low, p.carries = limb{}, nil
	var high limb
	for index, term := range remaining[0] {
		if index == 0 {
			high.Op = p.loadFloat(offsetOperand)
		}
		remainder := p.addTerm(&high, offset, term)
		p.releaseFactors(terms[index+1:])
		p.reserveRange(maxLow - remainder.bound)
		p.addRemainder(remainder)
	}
	for _, carry := range carries {
		p.reserveRange(maxLow - carry.bound)
		p.addCarry(&p.low, carry, 1)
	}
	if high.Op != nil {
		build.VSUBPD(offsetOperand, high.Op, high.Op)
		p.carries = append(p.carries, high)
	}
	return p.low
}

// addTerm returns the remainder. The bound of high excludes offset, and both are in units of the radix.
func (p *floatProduct) addTerm(high *limb, offset uint64, term productTerm) (remainder limb) {
	left, right := p.loadFactor(term.left, term.weight), p.loadFactor(term.right, 1)
	remainder, *high = limb{high.Op, radix / 2}, limb{p.loadFloat(high.Op), high.bound + term.bound}
	if offset+high.bound > maxExactInteger { // It is below twice the offset.
		remainder.bound = radix
	}
	build.VFMADD231PD(right, left, high.Op)
	build.VSUBPD(high.Op, remainder.Op, remainder.Op)
	build.VFMADD231PD(right, left, remainder.Op)
	return remainder
}

func (p *floatProduct) addRemainder(remainder limb) {
	if p.low.Op == nil {
		p.low = remainder
		return
	}
	build.VADDPD(remainder.Op, p.low.Op, p.low.Op)
	p.low = newExactLimb(p.low.Op, p.low.bound+remainder.bound)
	p.releaseRegister(remainder.Op)
}

// reserveRange carries from the low part if it can exceed limit.
func (p *floatProduct) reserveRange(limit uint64) {
	if values := []limb{p.low}; p.low.bound > limit {
		p.carries = append(p.carries, p.splitLimbs(values)...)
		p.low = values[0]
	}
}

// foldColumn splits low + 19*high, by 2^255 = 19. That sum rounds, so it only determines
// the multiple of the radix, and the limb is then computed as 19*high - multiple + low.
func (k *halfKernel) foldColumn(low, high limb, nineteen reg.Register) (result, multiple limb) {
	result, multiple = limb{high.Op, radix/2 + maxFoldError}, limb{k.loadFloat(low.Op), (low.bound+19*high.bound+maxFoldError)/radix + 1}
	requireBound(low, maxExactInteger-result.bound)
	build.VFMADD231PD(nineteen, high.Op, multiple.Op)
	roundToRadix([]limb{multiple}, []limb{multiple})
	build.VFMSUB213PD(multiple.Op, nineteen, result.Op)
	build.VADDPD(low.Op, result.Op, result.Op)
	return result, multiple
}
