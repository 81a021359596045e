package main

import (
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The AVX2 kernels have the memory layout of the IFMA kernels, and process 4 of the 8 lanes at a time.
// Those with a product work on the float form of avx2_float.go, and the others on integer limbs.
// There are only 16 registers, so every operation reads its inputs from memory. The registers are
// physical, because avo could allocate one that only AVX-512 can encode.
const (
	halfVectorSize = vectorSize / 2
	halfLaneCount  = laneCount / 2
	halfFrameSize  = 6 << 10
)

var (
	halfRegisters = []reg.Register{
		reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4, reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9, reg.Y10, reg.Y11, reg.Y12, reg.Y13,
	}
	// Code that names a register, such as these two, runs only while no register is allocated.
	firstTemporary, secondTemporary = reg.Y12, reg.Y13
	// These always hold roundingMultiple times the radix, and the inverse of the radix.
	roundingRegister, scaleRegister = reg.Y14, reg.Y15
)

// halfKernel emits the AVX2 field arithmetic of one function.
type halfKernel struct {
	frame
	freeRegisters []reg.Register
}

func beginHalfKernel(name, signature string) *halfKernel {
	build.TEXT(name+"AVX2", 0, signature)
	build.VMOVUPD(getFloatConstant(roundingMultiple*radix), roundingRegister)
	build.VMOVUPD(getFloatConstant(1.0/radix), scaleRegister)
	return &halfKernel{frame: allocateFrame(halfFrameSize), freeRegisters: slices.Clone(halfRegisters)}
}

func getHalfConstant(word uint64) operand.Mem { return getConstant(word, word, word, word) }

// emitHalves emits body for the low lanes and repeats it for the high ones. It leaves pointers advanced by vectorSize.
func emitHalves(pointers []operand.Mem, body func()) {
	counter := build.GP64()
	build.MOVQ(operand.U32(2), counter)
	emitLoop("half", counter, func() {
		body()
		for _, pointer := range pointers {
			build.ADDQ(operand.U8(halfVectorSize), pointer.Base)
		}
	})
}

// storeLimb moves a register to the frame.
func (k *halfKernel) storeLimb(source operand.Op, bound uint64) limb {
	address := k.allocateScratch(halfVectorSize)
	build.VMOVDQU(source, address)
	return limb{address, bound}
}

func (k *halfKernel) add(a, b element) (sum element) {
	for index := range sum {
		build.VMOVDQU(a[index].Op, firstTemporary)
		build.VPADDQ(b[index].Op, firstTemporary, firstTemporary)
		sum[index] = k.storeLimb(firstTemporary, addBounds(a[index].bound, b[index].bound))
	}
	return sum
}

func (k *halfKernel) subtract(a, b element) (difference element) {
	for index, bias := range computeBias(b) {
		build.VMOVDQU(a[index].Op, firstTemporary)
		build.VPADDQ(getHalfConstant(bias), firstTemporary, firstTemporary)
		build.VPSUBQ(b[index].Op, firstTemporary, firstTemporary)
		difference[index] = k.storeLimb(firstTemporary, addBounds(a[index].bound, bias))
	}
	return difference
}

// writeReduced reduces limbs of up to 64 bits with one round of independent carries.
func writeReduced(address operand.Mem, value element) {
	for index := range value {
		build.VMOVDQU(value[index].Op, halfRegisters[index])
	}
	for index := range value {
		below := (index + limbCount - 1) % limbCount
		carryBound := value[below].bound >> limbBits
		build.VPSRLQ(operand.U8(limbBits), halfRegisters[below], firstTemporary)
		if index == 0 {
			build.VPMULUDQ(getHalfConstant(19), firstTemporary, firstTemporary)
			carryBound *= 19
		}
		build.VPAND(getHalfConstant(limbMask), halfRegisters[index], secondTemporary)
		build.VPADDQ(secondTemporary, firstTemporary, firstTemporary)
		requireBound(limb{bound: limbMask + carryBound}, maxReducedLimb)
		build.VMOVDQU(firstTemporary, address.Offset(index*vectorSize))
	}
}

func generateHalfFieldKernels() {
	generateHalfElementwise("addVectors", 2, func(k *halfKernel, out, a, b operand.Mem) {
		writeReduced(out, k.add(readElement(a), readElement(b)))
	})
	generateHalfElementwise("subtractVectors", 2, func(k *halfKernel, out, a, b operand.Mem) {
		writeReduced(out, k.subtract(readElement(a), readElement(b)))
	})
	generateHalfElementwise("convertToFloats", 1, func(k *halfKernel, out, a, _ operand.Mem) {
		k.writeFloats(out, k.convertToFloats(readElement(a)))
	})
	generateHalfElementwise("convertToIntegers", 1, func(k *halfKernel, out, a, _ operand.Mem) {
		writeReduced(out, k.convertToIntegers(readFloats(a)))
	})
	writeProduct := func(k *halfKernel, out, a, b operand.Mem) {
		k.writeFloats(out, k.multiplyFloats(readFloats(a), readFloats(b)))
	}
	generateHalfElementwise("multiplyFloats", 2, writeProduct)
	generateHalfElementwise("squareFloats", 1, writeProduct)
}

// generateHalfElementwise is generateElementwise for AVX2. With one input, writeResult gets it twice.
func generateHalfElementwise(name string, inputCount int, writeResult func(k *halfKernel, out, a, b operand.Mem)) {
	k := beginHalfKernel(name, formatElementwiseSignature(inputCount))
	var pointers []operand.Mem
	for _, parameter := range elementwiseParameters[:1+inputCount] {
		pointers = append(pointers, loadPointer(parameter))
	}
	emitLoop("next", loadParameter("count"), func() {
		emitHalves(pointers, func() { writeResult(k, pointers[0], pointers[1], pointers[inputCount]) })
		for _, pointer := range pointers {
			build.ADDQ(operand.U32(elementSize-vectorSize), pointer.Base)
		}
	})
	emitReturn()
}
