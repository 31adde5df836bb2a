package main

import (
	"maps"
	"slices"
	"strings"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// value is the result of an instruction of a basicBlock, or what memory or a variable holds between two writes.
type value struct {
	uses     []int      // the indexes of the remaining instructions that read it, in ascending order
	register operand.Op // nil unless it is in a register of the allocator
	address  operand.Op // nil unless it is in memory or in a variable
	hasSlot  bool       // whether address is a spill slot
}

// Asm implements operand.Op. The allocator replaces every value, so it is never printed.
func (*value) Asm() string { panic("a value has no assembly form") }

// instruction computes result. If that is nil, it writes to destination or calls emitCode.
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
	sources [4]operand.Op
}

// basicBlock records vector instructions, and each distinct expression only once. No instruction
// overwrites a value: one that accumulates has the accumulator as its last source.
type basicBlock struct {
	instructions []*instruction
	results      map[expression]*value
	contents     map[operand.Op]*value
}

func newBasicBlock() *basicBlock {
	return &basicBlock{results: map[expression]*value{}, contents: map[operand.Op]*value{}}
}

// partialLoads lists the instructions whose operand is memory that holds less than a register, and
// that no kernel writes.
var partialLoads = strings.Fields("VPBROADCASTB VPBROADCASTQ VPMOVSXBD VPMOVSXBQ")

// resolveSources replaces memory and variables with the values that they hold.
func (b *basicBlock) resolveSources(sources []operand.Op) []operand.Op {
	for i, source := range sources {
		if operand.IsMem(source) || operand.IsZMM(source) {
			if b.contents[source] == nil {
				b.contents[source] = &value{address: source}
			}
			sources[i] = b.contents[source]
		}
	}
	return sources
}

func (b *basicBlock) emit(opcode string, sources ...operand.Op) vector {
	if !slices.Contains(partialLoads, opcode) {
		sources = b.resolveSources(sources)
	}
	key := expression{opcode: opcode}
	if copy(key.sources[:], sources); b.results[key] == nil {
		b.results[key] = new(value)
		b.instructions = append(b.instructions, &instruction{opcode: opcode, sources: sources, result: b.results[key]})
	}
	return b.results[key]
}

func (b *basicBlock) store(source, destination vector) { b.emitWrite("VMOVDQU64", destination, source) }

func (b *basicBlock) emitWrite(opcode string, destination operand.Op, sources ...operand.Op) {
	b.appendWrite(&instruction{opcode: opcode, sources: b.resolveSources(sources), destination: destination})
}

// appendWrite forgets all contents but those of the constants, because pointers may alias.
func (b *basicBlock) appendWrite(in *instruction) {
	b.instructions = append(b.instructions, in)
	maps.DeleteFunc(b.contents, func(address operand.Op, _ *value) bool { return isMutable(address) })
}

// isMutable reports whether location is a register, or memory other than a constant.
func isMutable(location operand.Op) bool {
	address, isMemory := location.(operand.Mem)
	return isMemory && address.Base != reg.StaticBase || operand.IsRegister(location)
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
