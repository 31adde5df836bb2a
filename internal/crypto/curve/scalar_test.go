package curve

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
)

func parseLittleEndian(encoding []byte) *big.Int {
	encoding = slices.Clone(encoding)
	slices.Reverse(encoding)
	return new(big.Int).SetBytes(encoding)
}

// groupOrder is the value that RFC 8032, section 5.1, calls L.
var groupOrder = func() *big.Int {
	order, _ := new(big.Int).SetString("27742317777372353535851937790883648493", 10)
	return order.SetBit(order, 252, 1)
}()

// generateCarryPattern returns runs of zero, 0xff and random bytes, which provoke long carries.
func generateCarryPattern(random *rand.ChaCha8, length int) []byte {
	var data []byte
	for len(data) < length {
		size := 1 + int(random.Uint64()%uint64(length))
		runs := [...][]byte{make([]byte, size), bytes.Repeat([]byte{0xff}, size), curvetest.GenerateBytes(random, size)}
		data = append(data, runs[random.Uint64()%3]...)
	}
	return data[:length]
}

func checkScalar(t *testing.T, actual *Scalar, unreduced *big.Int) {
	t.Helper()
	if expected := new(big.Int).Mod(unreduced, groupOrder); parseLittleEndian(actual.Bytes()).Cmp(expected) != 0 {
		t.Fatalf("%#x is reduced to %#x, expected %#x", unreduced, parseLittleEndian(actual.Bytes()), expected)
	}
}

func TestReduceDigest(t *testing.T) {
	random := rand.NewChaCha8([32]byte{4})
	var values []*big.Int
	for range 20_000 {
		values = append(values, parseLittleEndian(generateCarryPattern(random, 64)))
	}
	for shift := range uint(259) { // next to multiples of the order, at every position
		for offset := range int64(5) {
			multiple := new(big.Int).Lsh(groupOrder, shift)
			values = append(values, multiple.Add(multiple, big.NewInt(offset-2)))
		}
	}
	for _, value := range values {
		digest := value.FillBytes(make([]byte, 64))
		slices.Reverse(digest)
		actual := curvetest.GenerateScalar(random)
		reduceDigest(actual, (*[64]byte)(digest))
		checkScalar(t, actual, value)
	}
}

func TestSumSmallMultiples(t *testing.T) {
	random, limit := rand.NewChaCha8([32]byte{5}), new(big.Int).Lsh(big.NewInt(1), 252)
	for iteration := range 10_000 {
		weights, values, sum := make([]int8, iteration%9), make([][32]byte, iteration%9), new(big.Int)
		for i := range weights {
			weights[i] = []int8{-128, -1, 0, 1, 127, int8(random.Uint64())}[random.Uint64()%6]
			values[i] = [32]byte(generateCarryPattern(random, 32))
			value := parseLittleEndian(values[i][:])
			sum.Add(sum, value.Mul(value.Mod(value, limit), big.NewInt(int64(weights[i]))))
		}
		actual := curvetest.GenerateScalar(random)
		SumSmallMultiples(actual, weights, values)
		checkScalar(t, actual, sum)
	}
}

func BenchmarkReduceDigest(b *testing.B) {
	digest, scalar := curvetest.GenerateBytes(rand.NewChaCha8([32]byte{}), 64), new(Scalar)
	b.Run("fold", func(b *testing.B) {
		for b.Loop() {
			reduceDigest(scalar, (*[64]byte)(digest))
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_, _ = scalar.SetUniformBytes(digest)
		}
	})
}
