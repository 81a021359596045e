package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// One message uses at most half of the throughput of the SHA extensions, because each round waits for the previous one.
// So this kernel alternates between two messages. Its registers are physical, because SHA256RNDS2 reads X0.

const shortVectorSize = 16

// hashStream holds the state of one message, as the words ABEF and CDGH, and its last 16 schedule words.
type hashStream struct {
	state [2]reg.Register
	words [4]reg.Register
	block operand.Mem
}

// packWords returns read-only data with the given words of 32 bits.
func packWords(words ...uint64) operand.Mem {
	var packed []uint64
	for index := 0; index < len(words); index += 2 {
		packed = append(packed, words[index]|words[index+1]<<32)
	}
	return getConstant(packed...)
}

// emitRounds emits rounds 4*group to 4*group+3.
func (s *hashStream) emitRounds(group int, roundConstants, byteSwap operand.Mem) {
	words, previous, temporary := s.words[group%4], s.words[(group+3)%4], reg.X13
	if group < len(s.words) {
		build.VMOVDQU(s.block.Offset(group*shortVectorSize), words)
		build.VPSHUFB(byteSwap, words, words)
	} else {
		build.SHA256MSG1(s.words[(group+1)%4], words)
		build.VPALIGNR(operand.U8(4), s.words[(group+2)%4], previous, temporary)
		build.VPADDD(temporary, words, words)
		build.SHA256MSG2(previous, words)
	}
	build.VPADDD(roundConstants.Offset(group*shortVectorSize), words, reg.X0)
	build.SHA256RNDS2(reg.X0, s.state[0], s.state[1])
	build.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
	build.SHA256RNDS2(reg.X0, s.state[1], s.state[0])
}

func generateSHA256PairKernel() {
	build.TEXT("hashPair", 0, "func(digests, messages *byte, blockCount int)")
	messages, stride := loadPointer("messages"), loadParameter("blockCount")
	build.SHLQ(operand.U8(6), stride)
	streams := []hashStream{
		{[2]reg.Register{reg.X1, reg.X2}, [4]reg.Register{reg.X3, reg.X4, reg.X5, reg.X6}, messages},
		{[2]reg.Register{reg.X7, reg.X8}, [4]reg.Register{reg.X9, reg.X10, reg.X11, reg.X12}, messages.Idx(stride, 1)},
	}
	states := append(streams[0].state[:], streams[1].state[:]...)
	h, saved := sha256Variant.computeRootFractions(2, 8), build.AllocLocal(len(states)*shortVectorSize)
	initialState, roundConstants := packWords(h[5], h[4], h[1], h[0], h[7], h[6], h[3], h[2]), packWords(sha256Variant.computeRootFractions(3, sha256Variant.roundCount)...)
	byteSwap := packWords(0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f)
	for index, state := range states {
		build.VMOVDQU(initialState.Offset(index%2*shortVectorSize), state)
	}
	emitLoop("next", loadParameter("blockCount"), func() {
		for index, state := range states {
			build.VMOVDQU(state, saved.Offset(index*shortVectorSize))
		}
		for step := range len(streams) * sha256Variant.roundCount / 4 {
			streams[step%len(streams)].emitRounds(step/len(streams), roundConstants, byteSwap)
		}
		for index, state := range states {
			build.VPADDD(saved.Offset(index*shortVectorSize), state, state)
		}
		build.ADDQ(operand.U8(vectorSize), messages.Base)
	})
	digests, reversal := loadPointer("digests"), packWords(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203)
	for index, stream := range streams {
		for half, unpack := range []func(...operand.Op){build.VPUNPCKHQDQ, build.VPUNPCKLQDQ} {
			unpack(stream.state[0], stream.state[1], reg.X0)
			build.VPSHUFB(reversal, reg.X0, reg.X0)
			build.VMOVDQU(reg.X0, digests.Offset((2*index+half)*shortVectorSize))
		}
	}
	build.RET()
}
