// Package curvetest generates random and edge-case edwards25519 inputs for tests. It uses only the
// library, so it is independent of the code under test.
package curvetest

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
)

// BenchmarkSizes lists the batch sizes that benchmarks report.
var BenchmarkSizes = []int{1, 2, 3, 4, 6, 8, 12, 24, 36, 64}

// ReportTimePerItem reports the benchmark's time divided by the batch size.
func ReportTimePerItem(b *testing.B, batchSize int) {
	b.Helper()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000/float64(b.N*batchSize), "µs/item")
}

// GenerateBytes returns length random bytes.
func GenerateBytes(random *rand.ChaCha8, length int) []byte {
	data := make([]byte, length)
	_, _ = random.Read(data) // never fails
	return data
}

// GenerateScalar returns a uniformly random scalar.
func GenerateScalar(random *rand.ChaCha8) *edwards25519.Scalar {
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(GenerateBytes(random, 64))
	return scalar
}

// GeneratePoint returns a random point of the whole curve, so 7 in 8 have a torsion component.
func GeneratePoint(random *rand.ChaCha8) *edwards25519.Point {
	for {
		if point, err := new(edwards25519.Point).SetBytes(GenerateBytes(random, 32)); err == nil {
			return point
		}
	}
}

// ListTorsionPoints returns the eight points of small order, starting with the identity.
func ListTorsionPoints() []edwards25519.Point {
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	orderMinusOne := one.Negate(one)
	random := rand.NewChaCha8([32]byte{})
	for {
		point := GeneratePoint(random)
		generator := new(edwards25519.Point).ScalarMult(orderMinusOne, point)
		generator.Add(generator, point)
		points := []edwards25519.Point{*edwards25519.NewIdentityPoint()}
		for i := range 7 {
			points = append(points, *new(edwards25519.Point).Add(&points[i], generator))
		}
		if points[4].Equal(&points[0]) == 0 {
			return points
		}
	}
}

// ListEdgeEncodings returns, with both sign bits, the y of each torsion point, y from 0 to 19, and
// y from 2^255 − 24 upwards, which includes every non-canonical value. Not all are on the curve.
func ListEdgeEncodings() [][32]byte {
	var encodings [][32]byte
	for _, point := range ListTorsionPoints() {
		encodings = append(encodings, [32]byte(point.Bytes()))
	}
	for y := range byte(20) {
		encodings = append(encodings, [32]byte{y})
	}
	for offset := range byte(24) {
		encoding := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		encoding[0] -= offset
		encodings = append(encodings, encoding)
	}
	for _, encoding := range encodings {
		encoding[31] ^= 0x80
		encodings = append(encodings, encoding)
	}
	return encodings
}

// IsStrict reports whether encoding is the canonical encoding of a point that is not of small order.
func IsStrict(encoding [32]byte) bool {
	point, err := new(edwards25519.Point).SetBytes(encoding[:])
	return err == nil && [32]byte(point.Bytes()) == encoding &&
		point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0
}
