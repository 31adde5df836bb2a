//go:build !purego

package secp

import "github.com/cuvane/cuvane/internal/crypto/curve/simd"

// The kernels are in kernels_amd64.s, with one body for simd.IFMA and one for simd.AVX2.
// Each accepts and produces limbs below 2^52, and the generator
// checks that no intermediate value can overflow. The result of a field kernel may alias an input. No
// kernel has a branch or address that depends on the values in its vectors or digits. A count is at least 1.

//go:generate go run -C ../curve/generator . -secp256k1 -out ../../secp/kernels_amd64.s -pkg secp

const (
	laneCount = 8
	limbCount = 5
)

type (
	// fieldVector is eight field elements in radix 2^52, indexed by limb and then by lane.
	fieldVector = [limbCount][laneCount]uint64
	// pointVector is eight projective points (X : Y : Z). The identity has Z = 0.
	pointVector = [3]fieldVector
	// integerVector is eight 256-bit integers, indexed by word, least significant first, and lane.
	integerVector = [4][laneCount]uint64
	// digitVector is one signed scalar digit for each lane.
	digitVector = [laneCount]int8
	// baseWindow is 32 affine points, indexed by coordinate, limb and entry.
	baseWindow = [2][limbCount]simd.TableRow
	// multipleTable holds the multiples of eight points by 1, 2, 3 and so on.
	multipleTable = [1 << (windowBits - 1)]pointVector
)

//go:noescape
func addField(result, a, b *fieldVector)

//go:noescape
func subtractField(result, a, b *fieldVector)

//go:noescape
func multiplyField(result, a, b *fieldVector)

// squareField1 squares a count times.
//
//go:noescape
func squareField1(result, a *fieldVector, count int)

// squareField2 is squareField1 for two consecutive vectors.
//
//go:noescape
func squareField2(result, a *fieldVector, count int)

// reduceField sets result to the canonical representative of a.
//
//go:noescape
func reduceField(result, a *fieldVector)

// doublePoints doubles eight points count times.
//
//go:noescape
func doublePoints(point *pointVector, count int)

//go:noescape
func addPoints(point, addend *pointVector)

// addAffinePoints is addPoints for an addend with Z = 1. It does not read the addend's Z.
//
//go:noescape
func addAffinePoints(point, addend *pointVector)

// lookUpBase sets X and Y of each lane of addend to entry digit, or for a negative digit to the
// negation of entry −digit − 1.
//
//go:noescape
func lookUpBase(addend *pointVector, table *baseWindow, digits *digitVector)

// lookUpMultiple sets each lane of addend to the multiple of that lane's point by digit. The magnitude
// of a digit is at most the length of table.
//
//go:noescape
func lookUpMultiple(addend *pointVector, table *multipleTable, digits *digitVector)

// extractDigits writes count consecutive digit vectors: the windows of width bits of each lane's
// integer, least significant first, each minus 2^(width − 1).
//
//go:noescape
func extractDigits(digits *digitVector, words *integerVector, width, count int)
