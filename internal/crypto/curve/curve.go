// Package curve provides edwards25519 arithmetic and SHA-512 on batches of independent inputs.
//
// Points and scalars are those of filippo.io/edwards25519, and every function returns what a loop
// over that library would. On processors with AVX-512 IFMA or AVX2, a vector backend computes the
// same results on eight lanes. Package simd selects it.
//
// Functions run in time that is independent of their inputs' values, unless their name starts
// with VarTime. They are safe for concurrent use. Slice lengths that do not match are a caller
// bug and cause a panic. No input may be an uninitialized Point: the vector backend does not check
// for one, and Encode would corrupt other results of the batch.
package curve

import (
	"fmt"

	"filippo.io/edwards25519"
)

type (
	// Point is a point of edwards25519, not necessarily in the prime-order subgroup.
	Point = edwards25519.Point
	// Scalar is an integer modulo the order of the prime-order subgroup.
	Scalar = edwards25519.Scalar
)

// backend implements the exported functions of the same names, which validate the slice lengths.
type backend interface {
	varTimeDecode(points []Point, valid []bool, encodings [][32]byte)
	// varTimeDecodeHints is varTimeDecode without square roots. If hints[i] is wrong, it may clear valid[i] and set any point.
	varTimeDecodeHints(points []Point, valid []bool, encodings, hints [][32]byte)
	// encode ignores nil hints.
	encode(encodings, hints [][32]byte, points []Point)
	add(sums, addends []Point)
	multiplyByCofactor(points []Point)
	multiplyBase(products []Point, scalars []Scalar)
	varTimeCombine(results []Point, baseScalars, scalars []Scalar, points []Point)
	varTimeSum(result *Point, scalars []Scalar, points []Point)
	hash(digests [][64]byte, buffer []byte, messages []paddedMessage)
}

// VarTimeDecode decodes each encoding as Point.SetBytes does, so it accepts non-canonical
// encodings. If encodings[i] is not on the curve, valid[i] is false and points[i] is the identity.
func VarTimeDecode(points []Point, valid []bool, encodings [][32]byte) {
	requireLength("points", len(points), len(encodings))
	requireLength("valid", len(valid), len(encodings))
	selectBackend().varTimeDecode(points, valid, encodings)
}

// Encode sets encodings[i] to the canonical encoding of points[i].
func Encode(encodings [][32]byte, points []Point) {
	requireLength("encodings", len(encodings), len(points))
	selectBackend().encode(encodings, nil, points)
}

// Add adds addends[i] to sums[i].
func Add(sums, addends []Point) {
	requireLength("sums", len(sums), len(addends))
	selectBackend().add(sums, addends)
}

// MultiplyByCofactor multiplies each point by 8, which maps it into the prime-order subgroup.
func MultiplyByCofactor(points []Point) {
	selectBackend().multiplyByCofactor(points)
}

// MultiplyBase sets products[i] to scalars[i]·B, where B is the base point.
func MultiplyBase(products []Point, scalars []Scalar) {
	requireLength("products", len(products), len(scalars))
	selectBackend().multiplyBase(products, scalars)
}

// VarTimeCombine computes one linear combination for each result. Each has the same number of
// terms, n = len(points)/len(results), and n is at least 1:
//
//	results[i] = baseScalars[i]·B + Σ scalars[j]·points[j], for i·n ≤ j < (i+1)·n
//
// If baseScalars is nil, the first term is omitted. results must not overlap points.
func VarTimeCombine(results []Point, baseScalars, scalars []Scalar, points []Point) {
	if len(results) == 0 {
		return
	}
	termCount := max(1, len(points)/len(results))
	requireLength("points", len(points), termCount*len(results))
	requireLength("scalars", len(scalars), len(points))
	if baseScalars != nil {
		requireLength("baseScalars", len(baseScalars), len(results))
	}
	selectBackend().varTimeCombine(results, baseScalars, scalars, points)
}

// ShortScalarBits is the length up to which a scalar costs VarTimeSum half as much.
const ShortScalarBits = 126

// VarTimeSum sets result to Σ scalars[i]·points[i]. All terms share one chain of doublings.
func VarTimeSum(result *Point, scalars []Scalar, points []Point) {
	requireLength("scalars", len(scalars), len(points))
	selectBackend().varTimeSum(result, scalars, points)
}

func requireLength(name string, actual, expected int) {
	if actual != expected {
		panic(fmt.Sprintf("curve: len(%s) is %d, expected %d", name, actual, expected))
	}
}
