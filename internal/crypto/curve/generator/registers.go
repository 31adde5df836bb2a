package main

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

var (
	avx2Registers = []operand.Op{
		reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4, reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9, reg.Y10, reg.Y11, reg.Y12, reg.Y13, reg.Y14, reg.Y15,
	}
	// avx2Opcodes lists the instructions that have another name in AVX-512.
	avx2Opcodes = map[string]string{"VPANDQ": "VPAND", "VPORQ": "VPOR", "VPXORQ": "VPXOR"}
	// The first two sources of these instructions may be exchanged.
	commutativeOpcodes = strings.Fields("VPADDQ VPANDQ VPORQ VPXORQ VPMULUDQ VFMADD231PD VFNMADD231PD")
	// Only the AVX-512 encodings of these instructions read memory.
	registerOnlyOpcodes = strings.Fields("VPSLLD VPSLLQ VPSRAD VPSRLQ")
)

// allocator assigns registers to the values of a basicBlock. When none is free, it evicts the value
// whose next use is furthest away (Belady's rule).
type allocator struct {
	owners    map[operand.Op]*value
	freeSlots []operand.Op
}

// allocateRegisters emits instructions, with the loads and spills that they need.
func allocateRegisters(instructions []instruction) {
	for index := range instructions {
		for _, v := range instructions[index].listValues() {
			v.uses = append(v.uses, index)
		}
	}
	a := allocator{owners: map[operand.Op]*value{}}
	for index := range instructions {
		if instructions[index].emitCode == nil {
			a.emit(&instructions[index])
			continue
		}
		for _, register := range avx2Registers {
			a.evict(register)
		}
		instructions[index].emitCode()
	}
}

// findUse returns the index of the use that follows skipCount others.
func (v *value) findUse(skipCount int) int {
	if v == nil || skipCount >= len(v.uses) {
		return math.MaxInt
	}
	return v.uses[skipCount]
}

// findVictim returns a free register, or else the one to evict. It holds none of pinned.
func (a *allocator) findVictim(pinned []*value) operand.Op {
	candidates := slices.DeleteFunc(slices.Clone(avx2Registers), func(r operand.Op) bool { return slices.Contains(pinned, a.owners[r]) })
	return slices.MaxFunc(candidates, func(r, s operand.Op) int { return cmp.Compare(a.owners[r].findUse(0), a.owners[s].findUse(0)) })
}

func (a *allocator) takeRegister(pinned []*value) operand.Op {
	register := a.findVictim(pinned)
	a.evict(register)
	return register
}

func (a *allocator) evict(register operand.Op) {
	v := a.owners[register]
	if v == nil {
		return
	}
	if v.address == nil {
		if len(a.freeSlots) == 0 {
			a.freeSlots = append(a.freeSlots, frame.allocate(avx2RegisterSize))
		}
		v.address, v.hasSlot, a.freeSlots = a.freeSlots[0], true, a.freeSlots[1:]
		emitMove(register, v.address)
	}
	v.register, a.owners[register] = nil, nil
}

func emitMove(source, destination operand.Op) {
	emitInstruction("AVX", "VMOVDQU", []operand.Op{source}, destination)
}

func (v *value) getLocation() operand.Op { return cmp.Or(v.register, v.address) }

// isAccumulating reports whether in overwrites its last source.
func (in *instruction) isAccumulating() bool { return strings.HasSuffix(in.opcode, "231PD") }

// canReadMemory reports whether the value at index of listValues may stay in memory.
func (in *instruction) canReadMemory(index int) bool {
	switch {
	case in.result == nil || slices.Contains(registerOnlyOpcodes, in.opcode):
		return false
	case strings.HasPrefix(in.opcode, "VBLENDV"):
		return index == 1
	default:
		return index == 0 || index == 2 && in.isAccumulating()
	}
}

// loadSources loads the values that must be in registers, and those that are needed again before the
// value that they would evict.
func (a *allocator) loadSources(in *instruction) (values []*value) {
	values = in.listValues()
	if slices.Contains(commutativeOpcodes, in.opcode) && values[1].register == nil &&
		(values[0].register != nil || values[0].findUse(1) < values[1].findUse(1)) {
		in.sources[0], in.sources[1] = in.sources[1], in.sources[0]
		values = in.listValues()
	}
	for index, v := range slices.Backward(values) {
		if v.register == nil && (!in.canReadMemory(index) || v.findUse(1) < a.owners[a.findVictim(values)].findUse(0)) {
			v.register = a.takeRegister(values)
			a.owners[v.register] = v
			emitMove(v.address, v.register)
		}
	}
	return values
}

func (a *allocator) emit(in *instruction) {
	values, operands := a.loadSources(in), slices.Clone(in.sources)
	for index, source := range operands {
		if v, isValue := source.(*value); isValue {
			operands[index] = v.getLocation()
		}
	}
	feature, destination := "AVX2", in.destination
	if in.isAccumulating() {
		accumulator := values[2]
		if feature, destination, operands = "FMA3", accumulator.register, operands[:2]; destination == nil || len(accumulator.uses) > 1 {
			destination = a.takeRegister(values)
			emitMove(accumulator.getLocation(), destination)
		}
	}
	// The result may take the register of a source, but an eviction must not take its slot.
	var releasedSlots []operand.Op
	for _, v := range values {
		if v.uses = v.uses[1:]; len(v.uses) == 0 {
			if delete(a.owners, v.register); v.hasSlot {
				releasedSlots = append(releasedSlots, v.address)
			}
		}
	}
	if in.result != nil {
		if destination == nil {
			destination = a.takeRegister(nil)
		}
		if len(in.result.uses) > 0 {
			in.result.register, a.owners[destination] = destination, in.result
		}
	} else if in.opcode == "VMOVD" {
		operands[0] = operands[0].(reg.Vec).AsX()
	}
	emitInstruction(feature, cmp.Or(avx2Opcodes[in.opcode], in.opcode), operands, destination)
	a.freeSlots = append(releasedSlots, a.freeSlots...)
}
