package modq

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func forEachImplementation(t *testing.T, test func(*testing.T)) {
	defer func(scalar, vector bool) { hasKernel, hasVectorKernel = scalar, vector }(hasKernel, hasVectorKernel)
	for _, kernels := range slices.Compact([][2]bool{{false, false}, {hasKernel, false}, {hasKernel, hasVectorKernel}}) {
		hasKernel, hasVectorKernel = kernels[0], kernels[1]
		t.Run(fmt.Sprintf("kernel=%t,vector=%t", hasKernel, hasVectorKernel), test)
	}
}

// getInteger returns an element without reducing it.
func (v *Vector) getInteger(row int) *big.Int {
	encoding := slices.Clone(v[row*ElementSize:][:ElementSize])
	slices.Reverse(encoding)
	return new(big.Int).SetBytes(encoding)
}

// generateEdgeVector returns elements that may exceed q. Half are at the edges of 64-bit limbs, and
// the others have long runs of equal bits, which carry across limbs of any size.
func generateEdgeVector(random *rand.Rand) *Vector {
	v := new(Vector)
	for row := range VectorLength {
		v.SetElement(row, generateEdgeInteger(random))
		if random.IntN(2) == 0 {
			runs := new(big.Int)
			for range 1 + random.IntN(4) {
				lowBits := new(big.Int).Lsh(big.NewInt(1), random.UintN(257))
				runs.Xor(runs, lowBits.Sub(lowBits, big.NewInt(1)))
			}
			v.SetElement(row, loadInteger(runs.FillBytes(make([]byte, ElementSize))))
		}
	}
	return v
}

func assertElementsCongruent(t *testing.T, operation string, actual *Vector, getExpected func(row int) *big.Int) {
	t.Helper()
	for row := range VectorLength {
		if expected := new(big.Int).Mod(getExpected(row), groupOrder); actual.getInteger(row).Cmp(expected) != 0 {
			t.Fatalf("%s, row %d: got %x, expected %x", operation, row, actual.getInteger(row), expected)
		}
	}
}

func addBigProduct(sum, x, y *big.Int) *big.Int { return sum.Add(sum, new(big.Int).Mul(x, y)) }

func TestVectorArithmeticMatchesBigIntegers(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(5, 6))
		for range 20 {
			x, y, z, bits, result := generateEdgeVector(random), generateEdgeVector(random), generateEdgeVector(random), new(Vector), new(Vector)
			innerProduct, selectedSum := new(big.Int), new(big.Int)
			for row := range VectorLength {
				bits.SetElement(row, ConvertInteger(random.Uint64N(2)))
				addBigProduct(innerProduct, x.getInteger(row), y.getInteger(row))
				addBigProduct(selectedSum, bits.getInteger(row), x.getInteger(row))
			}

			result.SetSum(x, y)
			assertElementsCongruent(t, "SetSum", result, func(row int) *big.Int { return new(big.Int).Add(x.getInteger(row), y.getInteger(row)) })
			result.SetDifference(x, y)
			assertElementsCongruent(t, "SetDifference", result, func(row int) *big.Int { return new(big.Int).Sub(x.getInteger(row), y.getInteger(row)) })
			result.SetMultiplyAdd(x, y, z)
			assertElementsCongruent(t, "SetMultiplyAdd", result, func(row int) *big.Int {
				return addBigProduct(z.getInteger(row), x.getInteger(row), y.getInteger(row))
			})
			*result = *y
			result.AddSelected(bits, x)
			assertElementsCongruent(t, "AddSelected", result, func(row int) *big.Int {
				return addBigProduct(y.getInteger(row), bits.getInteger(row), x.getInteger(row))
			})
			assertCongruent(t, "ComputeInnerProduct", ComputeInnerProduct(x, y), innerProduct)
			assertCongruent(t, "SumSelected", SumSelected(bits, x), selectedSum)
		}
	})
}

// Random operands almost never give a result within 2^140 of a multiple of q, where the last steps of
// a reduction change. This test chooses the addend so that they do.
func TestResultsNearMultiplesOfTheOrderAreReduced(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(7, 8))
		for range 20 {
			x, y, z, expected := generateEdgeVector(random), generateEdgeVector(random), new(Vector), new(Vector)
			for row := range VectorLength {
				target := new(big.Int).Lsh(big.NewInt(random.Int64N(3)-1), random.UintN(140))
				target.Mod(target.Add(target, big.NewInt(random.Int64N(3)-1)), groupOrder)
				expected.SetElement(row, loadInteger(target.FillBytes(make([]byte, ElementSize))))
				addend := target.Sub(target, new(big.Int).Mul(x.getInteger(row), y.getInteger(row)))
				z.SetElement(row, loadInteger(addend.Mod(addend, groupOrder).FillBytes(make([]byte, ElementSize))))
			}
			z.SetMultiplyAdd(x, y, z)
			assertElementsCongruent(t, "SetMultiplyAdd", z, expected.getInteger)
		}
	})
}
