package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// emitter records, reorders and emits the vector instructions of one instruction set. It allocates
// their registers too, because avo cannot spill. Other instructions go to avo at once, so they precede
// all vector instructions of their block.
type emitter struct {
	*basicBlock
	registers  []operand.Op
	feature    string
	opcodes    map[string]string // those that differ from their AVX-512 names
	windowSize int               // for reorderInstructions
}

func listRegisters(size reg.Spec, count reg.Index) (registers []operand.Op) {
	for index := range count {
		registers = append(registers, reg.Vector.Lookup(index, size))
	}
	return registers
}

// recordBlock calls body, and returns a function that emits its instructions.
func (e *emitter) recordBlock(body func()) (emitInstructions func()) {
	outer, block := e.basicBlock, newBasicBlock()
	e.basicBlock = block
	body()
	e.basicBlock = outer
	return func() { e.allocateRegisters(reorderInstructions(block.instructions, e.windowSize)) }
}

func (e *emitter) emitBlock(body func()) { e.recordBlock(body)() }

func (e *emitter) emitInstruction(opcode string, sources []operand.Op, destination operand.Op) {
	build.Instruction(&ir.Instruction{
		Opcode: cmp.Or(e.opcodes[opcode], opcode), Operands: append(sources, destination),
		Inputs: sources, Outputs: []operand.Op{destination}, ISA: []string{e.feature},
	})
}

var (
	// These instructions overwrite their last source. So does any with a mask, except a blend.
	accumulatingOpcodes = strings.Fields("VFMADD231PD VFNMADD231PD VPERMI2Q VPERMT2D VPMADD52HUQ VPMADD52LUQ VPTERNLOGQ")
	// The first two sources of these instructions may be exchanged.
	commutativeOpcodes = strings.Fields("VFMADD231PD VFNMADD231PD VPADDQ VPANDQ VPMADD52HUQ VPMADD52LUQ VPMULLQ VPMULUDQ VPORQ VPXORQ")
	// Only the AVX-512 encodings of these instructions read memory.
	registerOnlyOpcodes = strings.Fields("VPSLLD VPSLLQ VPSRAD VPSRLQ")
)

func (in *instruction) hasMask() bool { return slices.ContainsFunc(in.sources, operand.IsK) }

func (in *instruction) isAccumulating() bool {
	return slices.Contains(accumulatingOpcodes, in.opcode) || in.hasMask() && !strings.HasPrefix(in.opcode, "VPBLENDM")
}

// canReadMemory reports whether the value at index of listValues may stay in memory. The time of a masked
// access may depend on the mask, so only an explicit masked move has one.
func (in *instruction) canReadMemory(index int) bool {
	switch {
	case in.isAccumulating() && index == len(in.listValues())-1:
		return true // It is copied to the result's register.
	case in.result == nil || slices.Contains(registerOnlyOpcodes, in.opcode) || in.hasMask() && in.opcode != "VMOVDQU64":
		return false
	case strings.HasPrefix(in.opcode, "VBLENDV"):
		return index == 1
	default:
		return index == 0
	}
}
