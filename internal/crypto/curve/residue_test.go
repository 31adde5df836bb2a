package curve

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
)

func TestIsOnCurve(t *testing.T) {
	encodings, random := curvetest.ListEdgeEncodings(), rand.NewChaCha8([32]byte{2})
	for range 20_000 {
		encodings = append(encodings, [32]byte(curvetest.GenerateBytes(random, 32)))
	}
	for _, encoding := range encodings {
		if _, err := new(Point).SetBytes(encoding[:]); VarTimeIsOnCurve(&encoding) != (err == nil) {
			t.Fatalf("VarTimeIsOnCurve(%x) is %t, but the library returns error %v", encoding, err != nil, err)
		}
	}
}

// Values of the forms m·2^k and p − m·2^k give zero words, which random values never do.
func TestIsSquareWithZeroWords(t *testing.T) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	random := rand.NewChaCha8([32]byte{3})
	check := func(value *big.Int) {
		encoding := value.Mod(value, modulus).FillBytes(make([]byte, 32))
		slices.Reverse(encoding)
		if expected := big.Jacobi(value, modulus) >= 0; varTimeIsSquare(loadWords((*[32]byte)(encoding))) != expected {
			t.Fatalf("varTimeIsSquare(%#x) is %t, expected %t", value, !expected, expected)
		}
	}
	for shift := range uint(255) {
		for length := range 24 {
			factor := new(big.Int).SetBytes(curvetest.GenerateBytes(random, length))
			for _, value := range []*big.Int{factor.Lsh(factor, shift), new(big.Int).Lsh(big.NewInt(int64(length)), shift)} {
				check(value)
				check(value.Neg(value))
				check(value.Div(value, big.NewInt(3)))
			}
		}
	}
}

func BenchmarkIsOnCurve(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	var encoding [32]byte
	for b.Loop() {
		_, _ = random.Read(encoding[:])
		VarTimeIsOnCurve(&encoding)
	}
}
