package main

import (
	"cmp"
	"math"
	"slices"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// allocator assigns registers to the values of a basicBlock. When none is free, it evicts the value
// whose next use is furthest away (Belady's rule).
type allocator struct {
	emitter   *emitter
	owners    map[operand.Op]*value
	freeSlots []operand.Op
}

// allocateRegisters emits instructions, with the loads and spills that they need.
func (e *emitter) allocateRegisters(instructions []*instruction) {
	for index := range instructions {
		for _, v := range instructions[index].listValues() {
			v.uses = append(v.uses, index)
		}
	}
	a := allocator{emitter: e, owners: map[operand.Op]*value{}}
	for index := range instructions {
		if instructions[index].emitCode == nil {
			a.emit(instructions[index])
			continue
		}
		for _, register := range e.registers {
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
	candidates := slices.DeleteFunc(slices.Clone(a.emitter.registers), func(r operand.Op) bool { return slices.Contains(pinned, a.owners[r]) })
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
			a.freeSlots = append(a.freeSlots, frame.allocate(int(register.(reg.Register).Size())))
		}
		v.address, v.hasSlot, a.freeSlots = a.freeSlots[0], true, a.freeSlots[1:]
		a.emitMove(register, v.address)
	}
	v.register, a.owners[register] = nil, nil
}

func (a *allocator) emitMove(source, destination operand.Op) {
	a.emitter.emitInstruction("VMOVDQU64", []operand.Op{source}, destination)
}

func (v *value) getLocation() operand.Op { return cmp.Or(v.register, v.address) }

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
			a.emitMove(v.address, v.register)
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
	destination := in.destination
	if in.isAccumulating() {
		accumulator := values[len(values)-1]
		if destination, operands = accumulator.register, operands[:len(operands)-1]; destination == nil || len(accumulator.uses) > 1 {
			destination = a.takeRegister(values)
			a.emitMove(accumulator.getLocation(), destination)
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
	a.emitter.emitInstruction(in.opcode, operands, destination)
	a.freeSlots = append(releasedSlots, a.freeSlots...)
}
