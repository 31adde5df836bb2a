package main

import (
	"slices"
	"strings"

	"github.com/mmcloughlin/avo/operand"
)

// The scheduler's model of a processor, in instructions for each cycle and in cycles.
const (
	issueWidth      = 4
	multiplierCount = 2
	multiplyLatency = 4
	otherLatency    = 2
)

// reorderInstructions interleaves independent dependency chains, which a processor does only within
// its scheduler's few entries. In each cycle of the model, it issues the earliest instructions that are
// ready. It considers only the next windowSize, which limits the number of live values.
func reorderInstructions(pending []*instruction, windowSize int) (issued []*instruction) {
	readyCycles := map[*value]int{}
	for cycle := 1; len(pending) > 0; cycle++ {
		isReady := func(in *instruction) bool {
			return !slices.ContainsFunc(in.listValues(), func(v *value) bool {
				readyCycle, isIssued := readyCycles[v]
				return v.address == nil && (!isIssued || readyCycle > cycle)
			})
		}
		var issueCount, multiplyCount int
		var followsWrite, followsRead bool
		for i := 0; i < min(windowSize, len(pending)) && issueCount < issueWidth; {
			in := pending[i]
			isWrite, isRead := in.result == nil, in.readsMutableState()
			isMultiply := strings.Contains(in.opcode, "MADD") || strings.Contains(in.opcode, "MUL")
			hasConflict := followsWrite && (isWrite || isRead) || followsRead && isWrite
			if hasConflict || !isReady(in) || isMultiply && multiplyCount == multiplierCount {
				followsWrite, followsRead, i = followsWrite || isWrite, followsRead || isRead, i+1
				continue
			}
			readyCycles[in.result] = cycle + otherLatency
			if isMultiply {
				readyCycles[in.result], multiplyCount = cycle+multiplyLatency, multiplyCount+1
			}
			issued, pending, issueCount = append(issued, in), slices.Delete(pending, i, i+1), issueCount+1
		}
	}
	return issued
}

// readsMutableState reports whether in reads a mask register, a variable, or memory other than a constant.
func (in *instruction) readsMutableState() bool {
	return slices.ContainsFunc(in.sources, func(source operand.Op) bool {
		if v, isValue := source.(*value); isValue {
			source = v.address
		}
		return isMutable(source)
	})
}
