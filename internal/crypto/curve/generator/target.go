package main

import "github.com/mmcloughlin/avo/operand"

type (
	// vector is a result of emit, a variable or memory that holds 64 bits for each of the current lanes.
	vector = operand.Op
	// laneMask holds one bit for each of the current lanes.
	laneMask = operand.Op
)

// instructionSet holds the operations that depend on the processor. Vectors in memory always have
// eight lanes. The current lanes are those that one register holds.
type instructionSet interface {
	dataMovement
	limbArithmetic
	laneSelection
	bitLogic
}

// target is the instruction set of the body that is being emitted.
var target instructionSet

type dataMovement interface {
	// forAllLanes emits code that runs body, which has no branch, until it has covered all lanes. Every
	// vector instruction belongs to such a body. Only variables and memory keep a value after it.
	forAllLanes(body func())
	// addressLanes returns the item of the first current lane, in an array with stride bytes for each lane.
	addressLanes(array operand.Mem, stride int) operand.Mem
	// emit emits an instruction, by its AVX-512 name and in Go's operand order, into a new register.
	emit(opcode string, sources ...operand.Op) vector
	// store copies source to memory or to a variable.
	store(source, destination vector)
	// storeBytes writes the lowest byte of each lane.
	storeBytes(source vector, destination operand.Mem)
	newVariable() vector
}

type limbArithmetic interface {
	// multiplyByConstant returns the vector of a·factor, without a's offset.
	multiplyByConstant(a limb, factor uint64) vector
	// scaleLanes multiplies lane i by factors[i mod 4], which is from −2 to 2.
	scaleLanes(a vector, factors [4]int64) vector
	// multiplyAdd returns sum + a·factor, for a product below 2^52.
	multiplyAdd(sum, a limb, factor uint64) limb
	// multiplyAddWide adds (a − 2^52·rest)·factor to low + 2^52·high.
	multiplyAddWide(low, high *limb, a limb, factor uint64) (rest limb)
	// expandProducts returns the columns of the sum of the products of pairs.
	expandProducts(pairs []factorPair, s schedule) *product
	// prepareProducts returns a function that gives s.sumProducts(sums[index]...), once for each index.
	// The factors must not change until then.
	prepareProducts(s schedule, sums [][]factorPair) func(index int) element
}

type laneSelection interface {
	// loadMask reads a uint8 parameter that has one bit for each lane.
	loadMask(parameter string) laneMask
	testSigns(a vector) laneMask
	compareEqual(a vector, value uint64) laneMask
	// merge takes the lanes of mask from ifSet, and the others from ifClear. It reads all lanes of both.
	merge(mask laneMask, ifSet, ifClear vector) vector
	// newGatherer returns a function that takes each group of groupSize lanes from the same lanes of
	// another vector in memory, at offset from the result of locate for the group's first lane.
	newGatherer(groupSize int, locate func(lane int) operand.Mem) func(offset int) vector
	// newLaneSelector returns a function that sets each lane i of mask to lane indexes[i] of row, and the
	// other lanes to fallback.
	newLaneSelector(indexes vector, mask laneMask) func(row operand.Mem, fallback uint64) vector
	// newTableSelector returns a function that sets each lane to an entry of table[row], a simd.TableRow.
	// The entry's index is the lane's digit, or its complement if that is negative. All entries are read.
	// Call newTableSelector before forAllLanes, and its result inside.
	newTableSelector(table, digits operand.Mem, rowCount int) func(row int) vector
	// loadTransposed returns eight vectors. Each lane of vector i is word i of the result of locate.
	loadTransposed(locate func(lane int) operand.Mem) []vector
}

type bitLogic interface {
	rotateRight(a vector, count uint8) vector
	computeParity(a, b, c vector) vector
	computeMajority(a, b, c vector) vector
	chooseBits(condition, ifSet, ifClear vector) vector
}

// addressVector returns the current lanes of the vector with the given index in the array at base.
func addressVector(base operand.Mem, index int) operand.Mem {
	return target.addressLanes(base, 8).Offset(index * vectorSize)
}

// sumVectors adds one or more vectors from left to right.
func sumVectors(sum vector, addends ...vector) vector {
	for _, addend := range addends {
		sum = target.emit("VPADDQ", addend, sum)
	}
	return sum
}

func shiftVectorLeft(a vector, count uint8) vector {
	switch count {
	case 0:
		return a
	case 1:
		return sumVectors(a, a) // More execution units add than shift.
	default:
		return target.emit("VPSLLQ", operand.U8(count), a)
	}
}

func shiftVectorRight(a vector, count uint8) vector {
	return target.emit("VPSRLQ", operand.U8(count), a)
}
