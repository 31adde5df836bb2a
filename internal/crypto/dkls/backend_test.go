package dkls

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func forEachBackend(t *testing.T, test func(*testing.T, backend)) {
	for _, b := range slices.Compact([]backend{portableBackend{}, activeBackend}) {
		t.Run(fmt.Sprintf("%T", b), func(t *testing.T) { test(t, b) })
	}
}

// getInteger returns an element without reducing it.
func (v *vector) getInteger(row int) *big.Int {
	encoding := slices.Clone(v[row*residueSize:][:residueSize])
	slices.Reverse(encoding)
	return new(big.Int).SetBytes(encoding)
}

// generateEdgeVector returns elements that may exceed q. Half are at the edges of 64-bit limbs, and
// the others have long runs of equal bits, which carry across limbs of any size.
func generateEdgeVector(random *rand.Rand) *vector {
	v := new(vector)
	for row := range otCount {
		v.setElement(row, generateEdgeInteger(random))
		if random.IntN(2) == 0 {
			runs := new(big.Int)
			for range 1 + random.IntN(4) {
				lowBits := new(big.Int).Lsh(big.NewInt(1), random.UintN(257))
				runs.Xor(runs, lowBits.Sub(lowBits, big.NewInt(1)))
			}
			v.setElement(row, loadInteger(runs.FillBytes(make([]byte, residueSize))))
		}
	}
	return v
}

func assertElementsCongruent(t *testing.T, operation string, actual *vector, getExpected func(row int) *big.Int) {
	t.Helper()
	for row := range otCount {
		if expected := new(big.Int).Mod(getExpected(row), groupOrder); actual.getInteger(row).Cmp(expected) != 0 {
			t.Fatalf("%s, row %d: got %x, expected %x", operation, row, actual.getInteger(row), expected)
		}
	}
}

func addBigProduct(sum, x, y *big.Int) *big.Int { return sum.Add(sum, new(big.Int).Mul(x, y)) }

func TestBackendArithmeticMatchesBigIntegers(t *testing.T) {
	forEachBackend(t, func(t *testing.T, b backend) {
		random := rand.New(rand.NewPCG(5, 6))
		for range 20 {
			rows := &rowPads{*generateEdgeVector(random), *generateEdgeVector(random), *generateEdgeVector(random)}
			x, y, bits, result := &rows[0], &rows[1], new(vector), new(vector)
			theta := [inputCount]residue{generateEdgeInteger(random).reduceOnce(0), generateEdgeInteger(random).reduceOnce(0)}
			innerProduct, selectedSum := new(big.Int), new(big.Int)
			for row := range otCount {
				bits.setElement(row, residue{l0: random.Uint64N(2)})
				addBigProduct(innerProduct, x.getInteger(row), y.getInteger(row))
				addBigProduct(selectedSum, bits.getInteger(row), x.getInteger(row))
			}

			b.maskInput(result, x, y, theta[0])
			assertElementsCongruent(t, "maskInput", result, func(row int) *big.Int {
				difference := new(big.Int).Sub(x.getInteger(row), y.getInteger(row))
				return difference.Add(difference, convertToBig(theta[0]))
			})
			*result = *y
			b.addSelected(result, bits, x)
			assertElementsCongruent(t, "addSelected", result, func(row int) *big.Int {
				return addBigProduct(y.getInteger(row), bits.getInteger(row), x.getInteger(row))
			})
			b.combineRows(result, &theta, rows)
			assertElementsCongruent(t, "combineRows", result, func(row int) *big.Int {
				sum := addBigProduct(rows[inputCount].getInteger(row), convertToBig(theta[0]), x.getInteger(row))
				return addBigProduct(sum, convertToBig(theta[1]), y.getInteger(row))
			})
			assertCongruent(t, "computeInnerProduct", b.computeInnerProduct(x, y), innerProduct)
			assertCongruent(t, "sumSelected", b.sumSelected(bits, x), selectedSum)
		}
	})
}

// Random operands almost never give a result within 2^140 of a multiple of q, where the last steps of
// a reduction change. This test chooses the addend so that they do.
func TestBackendReducesResultsNearMultiplesOfTheOrder(t *testing.T) {
	forEachBackend(t, func(t *testing.T, b backend) {
		random := rand.New(rand.NewPCG(7, 8))
		for range 20 {
			rows, expected := &rowPads{0: *generateEdgeVector(random)}, new(vector)
			theta := [inputCount]residue{generateEdgeVector(random).getElement(0)}
			for row := range otCount {
				target := new(big.Int).Lsh(big.NewInt(random.Int64N(3)-1), random.UintN(140))
				target.Mod(target.Add(target, big.NewInt(random.Int64N(3)-1)), groupOrder)
				expected.setElement(row, loadInteger(target.FillBytes(make([]byte, residueSize))))
				addend := target.Sub(target, new(big.Int).Mul(convertToBig(theta[0]), rows[0].getInteger(row)))
				rows[inputCount].setElement(row, loadInteger(addend.Mod(addend, groupOrder).FillBytes(make([]byte, residueSize))))
			}
			result := new(vector)
			b.combineRows(result, &theta, rows)
			assertElementsCongruent(t, "combineRows", result, expected.getInteger)
		}
	})
}

func TestBackendTransposesEveryBit(t *testing.T) {
	columns, random := new(matrix), rand.NewChaCha8([32]byte{1})
	for index := range columns {
		_, _ = random.Read(columns[index][:])
	}
	forEachBackend(t, func(t *testing.T, b backend) {
		for _, instance := range []int{0, batchSize - 1} {
			var rows [otCount]block
			b.transposeRows(&rows, columns, instance)
			for row := range rows {
				for index := range columns {
					if getBit(rows[row][:], index) != getBit(columns[index][:], instance*otCount+row) {
						t.Fatalf("instance %d: row %d differs from column %d", instance, row, index)
					}
				}
			}
		}
	})
}

// The portable backend encrypts with crypto/aes.
func TestBackendsExpandRowsEqually(t *testing.T) {
	if activeBackend == (portableBackend{}) {
		t.Skip("this processor has only the portable backend")
	}
	random := &generator{}
	for range 20 {
		var rows [otCount]block
		for row := range rows {
			rows[row] = random.generateBlock()
		}
		var actual, expected rowPads
		key := random.generateBlock()
		activeBackend.expandRows(&actual, key, &rows)
		portableBackend{}.expandRows(&expected, key, &rows)
		if actual != expected {
			t.Fatalf("the pads differ for key %x", key)
		}
	}
}
