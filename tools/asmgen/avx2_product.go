package main

import (
	"math/bits"

	"github.com/mmcloughlin/avo/build"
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

// highPart is the part of a column that is a multiple of the radix. Its offset and its bound are in units of the radix.
type highPart struct {
	register reg.Register
	// offset keeps the sum above minRoundingMultiple if all terms of the column are negative.
	offset, bound uint64
	missingCount  int
}

// floatProduct is a product before its reduction.
type floatProduct struct {
	*halfKernel
	high [2 * limbCount]highPart
	low  columns
}

// productTerm is limb i of the left factor times limb j of the right factor, times weight.
type productTerm struct {
	i, j   int
	weight uint64
	// bound is in units of the radix, and includes the rounding error of the sum.
	bound uint64
}

// listTerms returns the terms for each limb of a. If a and b are the same operand, each cross product occurs once.
func listTerms(a, b element) (rows [limbCount][]productTerm) {
	for i := range a {
		for j := range b {
			term := productTerm{i: i, j: j, weight: 1}
			if a == b && j < i {
				continue
			} else if a == b && j > i {
				term.weight = 2
			}
			requireBound(a[i], maxFloatLimb)
			requireBound(b[j], maxFloatLimb)
			high, low := bits.Mul64(term.weight*a[i].bound, b[j].bound)
			term.bound = (high<<(64-limbBits) | low>>limbBits) + 2
			rows[i] = append(rows[i], term)
		}
	}
	return rows
}

// multiplyFloats returns a*b, reduced and in registers. It needs all registers, so a and b must be in memory.
func (k *halfKernel) multiplyFloats(a, b element) element {
	p, rows := &floatProduct{halfKernel: k}, listTerms(a, b)
	for _, row := range rows {
		for _, term := range row {
			high := &p.high[term.i+term.j]
			high.offset, high.missingCount = max(high.offset, minRoundingMultiple)+term.bound, high.missingCount+1
		}
	}
	completeCount := 0
	for i, row := range rows {
		for p.addRow(row, a[i], b); completeCount < len(p.high) && p.high[completeCount].missingCount == 0; completeCount++ {
			p.completeColumn(completeCount)
		}
	}
	return p.foldColumns()
}

// addRow emits each step for all terms before the next step, so that adjacent instructions are independent.
func (p *floatProduct) addRow(row []productTerm, left limb, right element) {
	factors := []reg.Register{p.loadFloat(left.Op)} // by weight, from 1
	if row[len(row)-1].weight == 2 {
		factors = append(factors, p.allocateRegister())
		build.VADDPD(factors[0], factors[0], factors[1])
	}
	remainders := make([]limb, len(row))
	for index, term := range row {
		high := &p.high[term.i+term.j]
		if high.register == nil {
			requireBound(limb{bound: high.offset}, maxExactInteger)
			high.register = p.loadFloat(getFloatConstant(float64(high.offset) * radix))
		}
		remainders[index] = limb{high.register, radix / 2}
		if high.bound += term.bound; high.offset+high.bound > maxExactInteger { // It is below twice the offset.
			remainders[index].bound = radix
		}
		high.register = p.loadFloat(right[term.j].Op)
		build.VFMADD213PD(remainders[index].Op, factors[term.weight-1], high.register)
	}
	for index, term := range row {
		build.VSUBPD(p.high[term.i+term.j].register, remainders[index].Op, remainders[index].Op)
	}
	for index, term := range row {
		build.VFMADD231PD(right[term.j].Op, factors[term.weight-1], remainders[index].Op)
	}
	for _, factor := range factors {
		p.releaseRegister(factor)
	}
	for index, term := range row {
		p.addRemainder(term.i+term.j, remainders[index])
	}
}

func (p *floatProduct) addRemainder(column int, remainder limb) {
	if p.high[column].missingCount--; p.low[column].Op == nil {
		p.low[column] = remainder
		return
	}
	low := p.reserveRange(column, remainder.bound)
	build.VADDPD(remainder.Op, low.Op, low.Op)
	*low = newExactLimb(low.Op, low.bound+remainder.bound)
	p.releaseRegister(remainder.Op)
}

// reserveRange returns the low part of a column, after a carry if a further term of this bound could make it or its fold inexact.
func (p *floatProduct) reserveRange(column int, bound uint64) *limb {
	if column < limbCount {
		bound += radix/2 + maxFoldError
	}
	if p.low[column].bound+bound > maxExactInteger {
		p.addCarry(&p.low[column+1], p.splitLimbs(p.low[column:][:1])[0], 1)
	}
	return &p.low[column]
}

// completeColumn carries the high part, which the last column lacks, and moves the low part to the frame.
func (p *floatProduct) completeColumn(column int) {
	low, high := p.low[column], p.high[column]
	p.low[column] = p.storeLimb(low.Op, low.bound)
	p.releaseRegister(low.Op)
	if high.register != nil {
		build.VSUBPD(getFloatConstant(float64(high.offset)*radix), high.register, high.register)
		p.addCarry(p.reserveRange(column+1, high.bound), limb{high.register, high.bound}, 1)
	}
}

// foldColumns uses 2^255 = 19. The sum low + 19*high rounds, so it only determines the carry,
// and the limb is then computed as 19*high - carry + low.
func (p *floatProduct) foldColumns() (result element) {
	nineteen, multiples := p.loadFloat(getFloatConstant(19)), make([]limb, limbCount)
	for index := range result {
		low, high := p.low[index], p.low[index+limbCount]
		result[index] = limb{p.loadFloat(high.Op), radix/2 + maxFoldError}
		requireBound(low, maxExactInteger-result[index].bound)
		multiples[index] = limb{p.loadFloat(low.Op), (low.bound+19*high.bound+maxFoldError)/radix + 1}
		build.VFMADD231PD(nineteen, result[index].Op, multiples[index].Op)
	}
	roundToRadix(multiples, multiples)
	for index := range result {
		build.VFMSUB213PD(multiples[index].Op, nineteen, result[index].Op)
	}
	for index := range result {
		build.VADDPD(p.low[index].Op, result[index].Op, result[index].Op)
	}
	p.releaseRegister(nineteen)
	return p.addCarries(&result, multiples)
}
