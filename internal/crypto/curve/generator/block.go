package main

import (
	"maps"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// value is the result of an instruction of a basicBlock, or what an address holds between two stores.
type value struct {
	uses     []int      // the indexes of the remaining instructions that read it, in ascending order
	register operand.Op // nil unless it is in a register
	address  operand.Op // nil unless it is in memory
	hasSlot  bool       // whether address is a spill slot
}

// Asm implements operand.Op. allocateRegisters replaces every value, so it is never printed.
func (*value) Asm() string { panic("a value has no assembly form") }

// instruction computes result. If that is nil, it stores its source at destination.
type instruction struct {
	opcode      string
	sources     []operand.Op
	result      *value
	destination operand.Op
	// emitCode, if set, replaces the other fields. Its code may overwrite all vector registers.
	emitCode func()
}

// expression identifies the result of an instruction.
type expression struct {
	opcode  string
	sources [3]operand.Op
}

// basicBlock records AVX2 instructions, and each distinct expression only once.
type basicBlock struct {
	instructions []instruction
	results      map[expression]*value
	contents     map[operand.Mem]*value
}

func newBasicBlock() *basicBlock {
	return &basicBlock{results: map[expression]*value{}, contents: map[operand.Mem]*value{}}
}

// partialLoads lists the instructions whose operand is memory that holds less than a register.
var partialLoads = map[string]bool{"VPBROADCASTB": true, "VPBROADCASTQ": true, "VPMOVSXBD": true, "VPMOVSXBQ": true}

// resolveSource returns the value that source holds if it is memory, and otherwise source.
func (b *basicBlock) resolveSource(source operand.Op) operand.Op {
	address, isMemory := source.(operand.Mem)
	if !isMemory {
		return source
	}
	if b.contents[address] == nil {
		b.contents[address] = &value{address: address}
	}
	return b.contents[address]
}

func (b *basicBlock) emit(opcode string, sources ...operand.Op) vector {
	key := expression{opcode: opcode}
	for i, source := range sources {
		if key.sources[i] = source; !partialLoads[opcode] {
			key.sources[i] = b.resolveSource(source)
		}
	}
	if b.results[key] == nil {
		b.results[key] = new(value)
		b.instructions = append(b.instructions, instruction{opcode: opcode, sources: key.sources[:len(sources)], result: b.results[key]})
	}
	return b.results[key]
}

func (b *basicBlock) store(source, destination vector) { b.storeWith("VMOVDQU", source, destination) }

// storeWith forgets the contents of all memory but the constants, because destination may alias it.
func (b *basicBlock) storeWith(opcode string, source, destination vector) {
	b.instructions = append(b.instructions, instruction{opcode: opcode, sources: []operand.Op{b.resolveSource(source)}, destination: destination})
	maps.DeleteFunc(b.contents, func(address operand.Mem, _ *value) bool { return address.Base != reg.StaticBase })
}

// listValues returns the sources that are values.
func (in *instruction) listValues() (values []*value) {
	for _, source := range in.sources {
		if v, isValue := source.(*value); isValue {
			values = append(values, v)
		}
	}
	return values
}
