package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
)

func generateFieldKernels() {
	generateBinaryKernel("addField", add)
	generateBinaryKernel("subtractField", subtract)
	generateBinaryKernel("multiplyField", forThroughput.multiply)
	generateSquareKernel(1, forLatency)
	generateSquareKernel(2, forThroughput)
	generateLoopFreeKernel("reduceField", "result, a "+elementType, func() {
		addressElement(loadPointer("result"), 0).assign(activeField.reduce(addressElement(loadPointer("a"), 0)))
	})
}

// generateLoopFreeKernel emits a kernel that runs body once for all lanes.
func generateLoopFreeKernel(name, parameters string, body func()) {
	generateKernel(name, parameters, func() { target.forAllLanes(body) })
}

func generateBinaryKernel(name string, operation func(a, b element) element) {
	generateLoopFreeKernel(name, "result, a, b "+elementType, func() {
		result := operation(addressElement(loadPointer("a"), 0), addressElement(loadPointer("b"), 0))
		addressElement(loadPointer("result"), 0).assign(carry(result))
	})
}

// loadStreams copies the first count elements at source to variables whose limbs may reach bound.
func loadStreams(source operand.Mem, count int, bound uint64) []element {
	streams := make([]element, count)
	target.forAllLanes(func() {
		for i := range streams {
			initial := addressElement(source, i)
			if initial.getBound() > bound {
				initial = carry(initial)
			}
			streams[i] = newElementVariable(bound)
			streams[i].assign(initial)
		}
	})
	return streams
}

// generateSquareKernel interleaves streamCount independent chains of squarings, because one chain
// alone is bound by latency.
func generateSquareKernel(streamCount int, s schedule) {
	generateKernel(fmt.Sprint("squareField", streamCount), "result, a "+elementType+", count int", func() {
		streams, destination := loadStreams(loadPointer("a"), streamCount, activeField.getCarriedBound()), loadPointer("result")
		repeatForAllLanes(func() {
			assignAll(streams, func(i int) element { return carry(s.square(streams[i])) })
		})
		target.forAllLanes(func() {
			for i, stream := range streams {
				addressElement(destination, i).assign(stream)
			}
		})
	})
}

func repeatForAllLanes(body func()) { repeat(func() { target.forAllLanes(body) }) }
