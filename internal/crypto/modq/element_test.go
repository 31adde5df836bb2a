package modq

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"
)

var groupOrder = decred.Params().N

func convertToBig(x Element) *big.Int {
	var encoding [ElementSize]byte
	x.Store(encoding[:])
	return new(big.Int).SetBytes(encoding[:])
}

// generateEdgeInteger favors the limb values at which carries and reductions change.
func generateEdgeInteger(random *rand.Rand) Element {
	generateLimb := func(orderLimb uint64) uint64 {
		return [...]uint64{0, 1, ^uint64(0), orderLimb, orderLimb, orderLimb - 1, orderLimb + 1, random.Uint64()}[random.IntN(8)]
	}
	order := loadInteger(groupOrder.Bytes())
	return Element{generateLimb(order.l0), generateLimb(order.l1), generateLimb(order.l2), generateLimb(order.l3)}
}

func assertCongruent(t *testing.T, operation string, actual Element, expected *big.Int) {
	t.Helper()
	if convertToBig(actual).Cmp(new(big.Int).Mod(expected, groupOrder)) != 0 {
		t.Fatalf("%s: got %x, expected %x modulo q", operation, convertToBig(actual), expected)
	}
}

func TestElementArithmeticMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var sum accumulator
	expectedSum := new(big.Int)
	for range 30000 {
		rawX, rawY := generateEdgeInteger(random), generateEdgeInteger(random)
		bigX, bigY := convertToBig(rawX), convertToBig(rawY)
		x, y := Load(bigX.FillBytes(make([]byte, ElementSize))), rawY.reduceOnce(0)
		assertCongruent(t, "load", x, bigX)
		assertCongruent(t, "add", x.Add(y), new(big.Int).Add(bigX, bigY))
		assertCongruent(t, "subtract", x.Subtract(y), new(big.Int).Sub(bigX, bigY))
		assertCongruent(t, "multiplyAdd", x.MultiplyAdd(y, x), new(big.Int).Add(new(big.Int).Mul(bigX, bigY), bigX))
		wide := new(big.Int).Lsh(bigY, 256)
		assertCongruent(t, "reduce", (&accumulator{low: rawX, high: y}).reduce(), wide.Add(wide, bigX))
		sum.addProduct(x, y)
		assertCongruent(t, "addProduct", sum.reduce(), expectedSum.Add(expectedSum, new(big.Int).Mul(bigX, bigY)))
	}
}

// Random inputs reach the carry out of the last fold with probability 2^-124.
func TestReduceHandlesFinalCarry(t *testing.T) {
	radix := new(big.Int).Lsh(big.NewInt(1), 256)
	complement := new(big.Int).Sub(radix, groupOrder)
	// The second fold must give 2·2^256 − 1, so the first must give firstHigh·2^256 + firstLow.
	target := new(big.Int).Sub(new(big.Int).Lsh(radix, 1), big.NewInt(1))
	firstHigh, firstLow := new(big.Int).DivMod(target, complement, new(big.Int))
	firstHigh.Sub(firstHigh, new(big.Int).Lsh(big.NewInt(1), 127))
	firstLow.Add(firstLow, new(big.Int).Lsh(complement, 127))
	first := new(big.Int).Add(new(big.Int).Mul(firstHigh, radix), firstLow)
	high, low := new(big.Int).DivMod(first, complement, new(big.Int))

	sum := accumulator{loadInteger(low.FillBytes(make([]byte, 32))), loadInteger(high.FillBytes(make([]byte, 32)))}
	if actual := convertToBig(sum.reduce()); actual.Cmp(target.Mod(target, groupOrder)) != 0 {
		t.Errorf("got %x, expected %x", actual, target)
	}

	// x·(2^256 − 1) + z has the same halves. Smaller values of z pass the carry and the multiple 2q.
	maxInteger := new(big.Int).Sub(radix, big.NewInt(1))
	for _, factor := range []int64{0, 1, 2} {
		for _, offset := range []int64{-2, -1, 0, 1} {
			wide := new(big.Int).Add(new(big.Int).Mul(high, radix), low)
			wide.Sub(wide, new(big.Int).Mul(complement, big.NewInt(factor))).Sub(wide, big.NewInt(offset))
			quotient, remainder := new(big.Int).DivMod(wide, maxInteger, new(big.Int))
			var result Vector
			var operands [3]Vector
			for i, value := range []*big.Int{quotient, maxInteger, remainder} {
				operands[i].Fill(loadInteger(value.FillBytes(make([]byte, ElementSize))))
			}
			forEachImplementation(t, func(t *testing.T) {
				result.SetMultiplyAdd(&operands[0], &operands[1], &operands[2])
				stored := slices.Clone(result[:ElementSize])
				slices.Reverse(stored)
				assertCongruent(t, "SetMultiplyAdd", loadInteger(stored), wide)
			})
		}
	}
}
