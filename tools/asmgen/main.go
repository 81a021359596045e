// Command asmgen generates the AVX-512 and AVX2 assembly of the packages edverify and sha256batch.
// It is a module of its own so that the main module does not depend on avo. Run it with go generate.
package main

import (
	"flag"
	"fmt"
	"log"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

//go:generate go run . -target edverify -out ../../internal/edverify/kernels_amd64.s
//go:generate go run . -target sha256batch -out ../../internal/sha256batch/kernel_amd64.s

const vectorSize = 64

func main() {
	target := flag.String("target", "", "package to generate for: edverify or sha256batch")
	flag.Parse()
	switch *target {
	case "edverify":
		generateFieldKernels()
		generatePointKernels()
		generateSHA512Kernel()
		generateHalfFieldKernels()
		generateHalfPointKernels()
	case "sha256batch":
		generateSHA256Kernel()
		generateSHA256PairKernel()
		generatePrefetchKernel()
	default:
		log.Fatalf("-target is %q, expected edverify or sha256batch", *target)
	}
	build.Generate()
}

var constants = map[string]operand.Mem{}

// getConstant returns read-only data with the given words.
func getConstant(words ...uint64) operand.Mem {
	key := fmt.Sprint(words)
	if _, exists := constants[key]; !exists {
		constants[key] = build.GLOBL(fmt.Sprintf("constant%d", len(constants)), attr.RODATA|attr.NOPTR)
		for index, word := range words {
			build.DATA(8*index, operand.U64(word))
		}
	}
	return constants[key]
}

func loadParameter(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

func loadPointer(name string) operand.Mem { return operand.Mem{Base: loadParameter(name)} }

func loadVector(source operand.Op) reg.VecVirtual {
	vector := build.ZMM()
	build.VMOVDQU64(source, vector)
	return vector
}

func broadcastWord(source operand.Op) reg.VecVirtual {
	vector := build.ZMM()
	build.VPBROADCASTQ(source, vector)
	return vector
}

// emit calls instruction with a new register after operands, and returns that register.
func emit(instruction func(...operand.Op), operands ...operand.Op) reg.VecVirtual {
	result := build.ZMM()
	instruction(append(operands, result)...)
	return result
}

// emitZero returns a zeroed register. avo does not know that VPXORQ of a register with itself reads
// nothing, and would keep the register live from the start of the function.
func emitZero() reg.VecVirtual {
	vector := build.ZMM()
	instruction, err := x86.VPXORQ(vector, vector, vector)
	if err != nil {
		log.Panic(err)
	}
	instruction.Inputs = nil
	build.Instruction(instruction)
	return vector
}

// emitLoop repeats body as many times as counter says, which must be at least once.
func emitLoop(label string, counter reg.Register, body func()) {
	build.Label(label)
	body()
	build.DECQ(counter)
	build.JNZ(operand.LabelRef(label))
}

func emitReturn() {
	build.VZEROUPPER()
	build.RET()
}
