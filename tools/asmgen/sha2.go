package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Truth tables for VPTERNLOG.
const (
	tableXor      = 0x96
	tableChoose   = 0xd8 // the last operand chooses the second, or else the first
	tableMajority = 0xe8
)

// sha2Variant describes SHA-256 or SHA-512 (FIPS 180-4), with one message in each lane.
type sha2Variant struct {
	wordBits, roundCount                       int
	add, addBroadcast, subtract, rotate, shift func(...operand.Op)
	sumOfA, sumOfE, sigmaOfOld, sigmaOfNew     [3]uint8
}

var (
	sha256Variant = sha2Variant{32, 64, build.VPADDD, build.VPADDD_BCST, build.VPSUBD, build.VPRORD, build.VPSRLD,
		[3]uint8{2, 13, 22}, [3]uint8{6, 11, 25}, [3]uint8{7, 18, 3}, [3]uint8{17, 19, 10}}
	sha512Variant = sha2Variant{64, 80, build.VPADDQ, build.VPADDQ_BCST, build.VPSUBQ, build.VPRORQ, build.VPSRLQ,
		[3]uint8{28, 34, 39}, [3]uint8{14, 18, 41}, [3]uint8{1, 8, 7}, [3]uint8{19, 61, 6}}
)

// computeRootFractions returns the first word of the fraction of the given root of each of the first count
// primes. Square roots give the initial state, and cube roots the round constants.
func (v *sha2Variant) computeRootFractions(degree, count int) (fractions []uint64) {
	for prime := int64(2); len(fractions) < count; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		root, scaled := new(big.Int), new(big.Int).Lsh(big.NewInt(prime), uint(degree*v.wordBits))
		for bit := v.wordBits + 8; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(int64(degree)), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		fractions = append(fractions, root.Mod(root, new(big.Int).Lsh(big.NewInt(1), uint(v.wordBits))).Uint64())
	}
	return fractions
}

// writeInitialState fills 8 vectors.
func (v *sha2Variant) writeInitialState(state operand.Mem) {
	for index, word := range v.computeRootFractions(2, 8) {
		if v.wordBits == 32 {
			word |= word << 32
		}
		build.VMOVDQU64(broadcastWord(getConstant(word)), state.Offset(index*vectorSize))
	}
}

func (v *sha2Variant) mixWord(word operand.Op, amounts [3]uint8, last func(...operand.Op)) reg.VecVirtual {
	result := emit(v.rotate, operand.U8(amounts[0]), word)
	build.VPTERNLOGQ(operand.U8(tableXor), emit(v.rotate, operand.U8(amounts[1]), word), emit(last, operand.U8(amounts[2]), word), result)
	return result
}

func combineWords(table uint8, x, y, z operand.Op) reg.VecVirtual {
	result := loadVector(x)
	build.VPTERNLOGQ(operand.U8(table), z, y, result)
	return result
}

// compressBlock updates the 8 vectors at state with one block of each message.
func (v *sha2Variant) compressBlock(state operand.Mem, words [16]reg.VecVirtual) {
	var s [8]reg.VecVirtual
	for index := range s {
		s[index] = loadVector(state.Offset(index * vectorSize))
	}
	roundConstants := getConstant(v.computeRootFractions(3, v.roundCount)...)
	for round := range v.roundCount {
		word := words[round%16]
		if round >= 16 {
			v.add(words[(round-7)%16], word, word)
			v.add(v.mixWord(words[(round-15)%16], v.sigmaOfOld, v.shift), word, word)
			v.add(v.mixWord(words[(round-2)%16], v.sigmaOfNew, v.shift), word, word)
		}
		// The rounds are bound by latency. Computing a from e takes one more instruction than sharing
		// their common sum, and shortens the dependency chain of a round from 4 instructions to 3.
		e := s[7]
		v.addBroadcast(roundConstants.Offset(8*round), e, e)
		v.add(word, e, e)
		v.add(s[3], e, e)
		sumOfE := v.mixWord(s[4], v.sumOfE, v.rotate)
		v.add(combineWords(tableChoose, s[6], s[5], s[4]), e, e)
		v.add(sumOfE, e, e)
		a := emit(v.subtract, s[3], e)
		v.add(combineWords(tableMajority, s[2], s[1], s[0]), a, a)
		v.add(v.mixWord(s[0], v.sumOfA, v.rotate), a, a)
		s = [8]reg.VecVirtual{a, s[0], s[1], s[2], e, s[4], s[5], s[6]}
	}
	for index := range s {
		build.VMOVDQU64(emit(v.add, state.Offset(index*vectorSize), s[index]), state.Offset(index*vectorSize))
	}
}

func generateSHA512Kernel() {
	build.TEXT("hashBlocks", 0, "func(digests, blocks *byte)")
	digests, blocks := loadPointer("digests"), loadPointer("blocks")
	sha512Variant.writeInitialState(digests)
	var words [16]reg.VecVirtual
	for index := range words {
		words[index] = loadVector(blocks.Offset(index * vectorSize))
	}
	sha512Variant.compressBlock(digests, words)
	emitReturn()
}

// transposeWords transposes a 16 by 16 matrix of 32-bit words: first each block of 4 by 4 words, then the blocks.
func transposeWords(rows [16]reg.VecVirtual) (columns [16]reg.VecVirtual) {
	var blocks [16]reg.VecVirtual
	for first := 0; first < len(rows); first += 4 {
		for half, unpack := range []func(...operand.Op){build.VPUNPCKLDQ, build.VPUNPCKHDQ} {
			low, high := emit(unpack, rows[first+1], rows[first]), emit(unpack, rows[first+3], rows[first+2])
			blocks[first+2*half], blocks[first+2*half+1] = emit(build.VPUNPCKLQDQ, high, low), emit(build.VPUNPCKHQDQ, high, low)
		}
	}
	const evenBlocks, oddBlocks = operand.U8(0x88), operand.U8(0xdd)
	for column := range 4 {
		for parity, selection := range []operand.U8{evenBlocks, oddBlocks} {
			low := emit(build.VSHUFI32X4, selection, blocks[column+4], blocks[column])
			high := emit(build.VSHUFI32X4, selection, blocks[column+12], blocks[column+8])
			columns[column+4*parity], columns[column+4*parity+8] = emit(build.VSHUFI32X4, evenBlocks, high, low), emit(build.VSHUFI32X4, oddBlocks, high, low)
		}
	}
	return columns
}

func generateSHA256Kernel() {
	build.TEXT("hashMessages", 0, "func(digests, state, messages *byte, blockCount int)")
	state, messages, stride := loadPointer("state"), loadPointer("messages"), loadParameter("blockCount")
	build.SHLQ(operand.U8(6), stride)
	const low, high = 0x0405060700010203, 0x0c0d0e0f08090a0b
	byteSwap := getConstant(low, high, low, high, low, high, low, high)
	sha256Variant.writeInitialState(state)
	var rows [16]reg.VecVirtual
	emitLoop("next", loadParameter("blockCount"), func() {
		block := build.GP64()
		build.MOVQ(messages.Base, block)
		for lane := range rows {
			rows[lane] = emit(build.VPSHUFB, byteSwap, loadVector(operand.Mem{Base: block}))
			build.ADDQ(stride, block)
		}
		sha256Variant.compressBlock(state, transposeWords(rows))
		build.ADDQ(operand.U8(vectorSize), messages.Base)
	})
	// The state fills only 8 rows. Its second copy lands in the high halves, which are not stored.
	for index := range rows {
		rows[index] = emit(build.VPSHUFB, byteSwap, loadVector(state.Offset(index%8*vectorSize)))
	}
	digests := loadPointer("digests")
	for lane, digest := range transposeWords(rows) {
		build.VMOVDQU64(digest.AsY(), digests.Offset(32*lane))
	}
	emitReturn()
}

func generatePrefetchKernel() {
	build.TEXT("prefetchLines", attr.NOSPLIT, "func(address *byte, count int)")
	address := loadPointer("address")
	emitLoop("next", loadParameter("count"), func() {
		build.PREFETCHT0(address)
		build.ADDQ(operand.U8(vectorSize), address.Base)
	})
	build.RET()
}
