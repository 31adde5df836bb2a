// Command generator writes the assembly of packages curve and secp. Run it with go generate there.
//
// It is a separate module so that avo is not a dependency of the product. The functions are
// declared and documented in each package's kernels_amd64.go. Each is described once, and emitted
// for two instruction sets: AVX-512 IFMA, and AVX2 with FMA.
package main

import (
	"flag"
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	laneCount   = 8
	vectorSize  = 8 * laneCount
	limbCount   = 5
	elementSize = limbCount * vectorSize
	pointSize   = 4 * elementSize

	elementType = "*[5][8]uint64"
	pointType   = "*[4][5][8]uint64"

	// The assembler's name of simd.Active, and the value of simd.IFMA.
	activeBackendSymbol = "github·com∕cuvane∕cuvane∕internal∕crypto∕curve∕simd·Active"
	ifmaBackend         = 2
)

func main() {
	isKoblitz := flag.Bool("secp256k1", false, "write the kernels of package secp, not those of package curve")
	flag.Parse()
	build.ConstraintExpr("!purego")
	if *isKoblitz {
		activeField = koblitzField{}
		generateFieldKernels()
		generateProjectiveKernels()
		generateDigitKernel()
	} else {
		activeField = edwardsField{}
		generateFieldKernels()
		generateWideKernels()
		generateNarrowKernels()
		generateDigitKernel()
		generateSHA512Kernel()
	}
	build.Generate()
}

// generateKernel emits an assembly function with the given Go parameter list. It calls emitBody once
// for each instruction set, and the function branches to the body that simd.Active selects.
func generateKernel(name, parameters string, emitBody func()) {
	emitVariant := func(set instructionSet) {
		target, frame = set, stackFrame{}
		emitBody()
		build.VZEROUPPER()
		build.RET()
	}
	build.TEXT(name, 0, "func("+parameters+")")
	build.CMPB(operand.NewDataAddr(operand.Symbol{Name: activeBackendSymbol}, 0), operand.U8(ifmaBackend))
	build.JNE(operand.LabelRef("avx2"))
	loopCount = 0
	emitVariant(newIFMA())
	build.Label("avx2")
	emitVariant(newAVX2())
}

func loadPointer(parameter string) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(parameter), build.GP64())}
}

func addressParameter(name string) operand.Mem {
	location, err := build.Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	return location.Addr
}

// loadIndirect returns the memory that the pointer at address refers to.
func loadIndirect(address operand.Mem) operand.Mem {
	pointer := build.GP64()
	build.MOVQ(address, pointer)
	return operand.Mem{Base: pointer}
}

// loopCount is the number of loops in the current function.
var loopCount int

func beginLoop() operand.LabelRef {
	loopCount++
	name := fmt.Sprint("loop", loopCount)
	build.Label(name)
	return operand.LabelRef(name)
}

// repeat emits a loop that runs body as often as the parameter count says, which is at least once.
func repeat(body func()) { repeatCount(build.Load(build.Param("count"), build.GP64()), body) }

func repeatConstant(count int, body func()) {
	register := build.GP64()
	build.MOVQ(operand.U32(count), register)
	repeatCount(register, body)
}

func repeatCount(count reg.Register, body func()) {
	start := beginLoop()
	body()
	build.DECQ(count)
	build.JNE(start)
}

// stackFrame is the aligned stack memory of one body of a function.
type stackFrame struct {
	base reg.Register
	size int
}

var frame stackFrame

// allocate extends the frame by size bytes. avo places consecutive locals next to each other.
func (f *stackFrame) allocate(size int) operand.Mem {
	if f.base == nil {
		f.base = build.GP64()
		build.LEAQ(build.AllocLocal(vectorSize).Offset(vectorSize-1), f.base)
		build.ANDQ(operand.I8(-vectorSize), f.base)
	}
	build.AllocLocal(size)
	f.size += size
	return operand.Mem{Base: f.base, Disp: f.size - size}
}

var constants = map[[laneCount]uint64]operand.Mem{}

// defineVector returns a read-only vector whose lanes repeat pattern.
func defineVector(pattern ...uint64) operand.Mem {
	var lanes [laneCount]uint64
	for lane := range lanes {
		lanes[lane] = pattern[lane%len(pattern)]
	}
	if _, isDefined := constants[lanes]; !isDefined {
		constants[lanes] = defineData(fmt.Sprintf("vector%d", len(constants)), lanes[:])
	}
	return constants[lanes]
}

func defineData(name string, words []uint64) operand.Mem {
	data := build.GLOBL(name, build.RODATA|build.NOPTR)
	for i, word := range words {
		build.DATA(8*i, operand.U64(word))
	}
	return data
}
