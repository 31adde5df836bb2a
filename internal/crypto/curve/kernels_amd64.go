//go:build !purego

package curve

import "github.com/cuvane/cuvane/internal/crypto/curve/simd"

// The kernels are in kernels_amd64.s, with one body for simd.IFMA and one for simd.AVX2.
// Each accepts and produces limbs below 2^52, and the generator
// checks that no intermediate value can overflow. A result may alias an input. Unless its name
// starts with varTime, a kernel has no branch or address that depends on the values in its vectors
// or digits. A count is at least 1.

//go:generate go run -C generator . -out ../kernels_amd64.s -pkg curve

const (
	laneCount = 8
	limbCount = 5
)

type (
	// fieldVector is eight field elements in radix 2^51, indexed by limb and then by lane.
	fieldVector = [limbCount][laneCount]uint64
	// pointVector is eight points (X, Y, Z, T), or eight addends (Y − X, Y + X, 2Z, 2d·T).
	pointVector = [4]fieldVector
	// integerVector is eight 256-bit integers, indexed by word, least significant first, and lane.
	integerVector = [4][laneCount]uint64
	// digitVector is one signed scalar digit for each lane.
	digitVector = [laneCount]int8
	// baseWindow is 32 affine addends (y − x, y + x, 2d·xy), indexed by coordinate, limb and entry.
	baseWindow = [3][limbCount]simd.TableRow
)

//go:noescape
func addField(result, a, b *fieldVector)

//go:noescape
func subtractField(result, a, b *fieldVector)

//go:noescape
func multiplyField(result, a, b *fieldVector)

// reduceField sets result to the canonical representative of a.
//
//go:noescape
func reduceField(result, a *fieldVector)

// squareField1 squares a count times.
//
//go:noescape
func squareField1(result, a *fieldVector, count int)

// squareField2 is squareField1 for two consecutive vectors.
//
//go:noescape
func squareField2(result, a *fieldVector, count int)

// doubleWide doubles eight points count times.
//
//go:noescape
func doubleWide(point *pointVector, count int)

//go:noescape
func addWide(point, addend *pointVector)

// addWideAffine is addWide for an addend with Z = 1. It does not read the addend's 2Z.
//
//go:noescape
func addWideAffine(point, addend *pointVector)

// varTimeLookUpWide sets each lane of addend to that lane of entry |digit| of the array that starts
// at table, negated if the digit is negative. The entries must be results of field kernels.
//
//go:noescape
func varTimeLookUpWide(addend, table *pointVector, digits *digitVector)

// lookUpBase sets the given lanes of addend to entry digit, or for a negative digit to the negation
// of entry −digit − 1. The entries must be canonical.
//
//go:noescape
func lookUpBase(addend *pointVector, table *baseWindow, digits *digitVector, lanes uint8)

// transposeWide sets lane i of result[j] to lane j of table[i], in the first count limbs. The two must
// not overlap.
//
//go:noescape
func transposeWide(result, table *[laneCount]pointVector, count int)

// lookUpLanes sets each lane of addend to lane |digit| − 1 of multiples, negated if the
// digit is negative, or to the identity if it is zero. The multiples must be results of field kernels.
//
//go:noescape
func lookUpLanes(addend, multiples *pointVector, digits *digitVector)

// doubleNarrow1 doubles two points in the narrow layout count times.
//
//go:noescape
func doubleNarrow1(points *fieldVector, count int)

// doubleNarrow2 is doubleNarrow1 for two consecutive vectors.
//
//go:noescape
func doubleNarrow2(points *fieldVector, count int)

// addNarrow1 adds the lower half of addends[0] and the upper half of addends[1] to two points.
//
//go:noescape
func addNarrow1(points *fieldVector, addends *[4]*fieldVector)

// addNarrow2 is addNarrow1 for two consecutive vectors and all four addends.
//
//go:noescape
func addNarrow2(points *fieldVector, addends *[4]*fieldVector)

// convertNarrow converts two points to addends. factors holds (1, 1, 2, 2d) twice.
//
//go:noescape
func convertNarrow(addend, negatedAddend, points, factors *fieldVector)

// extractDigits writes count consecutive digit vectors: the windows of width bits of each lane's
// integer, least significant first, each minus 2^(width − 1).
//
//go:noescape
func extractDigits(digits *digitVector, words *integerVector, width, count int)

// compressSHA512 updates the active lanes of state with one block each. It reads all eight blocks.
//
//go:noescape
func compressSHA512(state *[8][laneCount]uint64, blocks *[laneCount]*byte, activeLanes uint8)
