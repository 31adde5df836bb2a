package curve

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
)

// batchSizes covers every number of filled lanes and streams, and both sides of each chunk size.
var batchSizes = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 24, 25, 33, 64}

// runBackends gives each backend the same random inputs.
func runBackends(t *testing.T, test func(t *testing.T, random *rand.ChaCha8)) {
	t.Helper()
	curvetest.RunBackends(t, func(t *testing.T) { test(t, rand.NewChaCha8([32]byte{1})) })
}

var torsionPoints = curvetest.ListTorsionPoints()

// generatePoints mixes points of small order with random points whose Z is not 1.
func generatePoints(random *rand.ChaCha8, count int) []Point {
	points := make([]Point, count)
	for i := range points {
		if points[i] = torsionPoints[random.Uint64()%8]; random.Uint64()%4 != 0 {
			points[i].Add(&points[i], curvetest.GeneratePoint(random))
		}
	}
	return points
}

// generateScalars mixes random scalars with small ones, their negations, and ones that repeat a
// single digit in every window.
func generateScalars(random *rand.ChaCha8, count int) []Scalar {
	scalars := make([]Scalar, count)
	for i := range scalars {
		var wide [64]byte
		switch pattern, width := random.Uint64(), 4+random.Uint64()%2*2; random.Uint64() % 4 {
		case 0:
			wide[0] = byte(pattern % 3)
		case 1:
			for bit := range uint64(252) {
				wide[bit/8] |= byte(pattern>>(bit%width)&1) << (bit % 8)
			}
		default:
			wide = [64]byte(curvetest.GenerateBytes(random, 64))
		}
		if _, _ = scalars[i].SetUniformBytes(wide[:]); random.Uint64()%2 == 0 {
			scalars[i].Negate(&scalars[i])
		}
	}
	return scalars
}

// checkPoint also checks that the coordinates, T included, are those of a point of the curve.
func checkPoint(t *testing.T, actual []Point, index int, expected *Point) {
	t.Helper()
	if _, err := new(Point).SetExtendedCoordinates(actual[index].ExtendedCoordinates()); err != nil ||
		!slices.Equal(actual[index].Bytes(), expected.Bytes()) {
		t.Fatalf("point %d of %d is %x with error %v, expected %x", index, len(actual), actual[index].Bytes(), err, expected.Bytes())
	}
}

func checkDecoding(t *testing.T, encodings [][32]byte) {
	t.Helper()
	points, valid := make([]Point, len(encodings)), make([]bool, len(encodings))
	VarTimeDecode(points, valid, encodings)
	for i, encoding := range encodings {
		expected := edwards25519.NewIdentityPoint()
		if _, err := expected.SetBytes(encoding[:]); valid[i] != (err == nil) {
			t.Fatalf("encoding %x is valid: %t, but the library returns error %v", encoding, valid[i], err)
		}
		if isOnCurve := VarTimeIsOnCurve(&encoding); isOnCurve != valid[i] {
			t.Fatalf("encoding %x is on the curve: %t, expected %t", encoding, isOnCurve, valid[i])
		}
		checkPoint(t, points, i, expected)
		if isCanonical := VarTimeIsCanonicalEncoding(&encoding); valid[i] && isCanonical != ([32]byte(expected.Bytes()) == encoding) {
			t.Fatalf("encoding %x is canonical: %t, but it encodes again as %x", encoding, isCanonical, expected.Bytes())
		}
		if isIdentity := VarTimeIsIdentity(&points[i]); isIdentity != (expected.Equal(&identity) == 1) {
			t.Fatalf("point %x is the identity: %t, expected %t", encoding, isIdentity, !isIdentity)
		}
		if isStrict := valid[i] && VarTimeIsStrictEncoding(&encoding); isStrict != curvetest.IsStrict(encoding) {
			t.Fatalf("encoding %x is strict: %t, expected %t", encoding, isStrict, !isStrict)
		}
	}
}

func TestDecode(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		checkDecoding(t, curvetest.ListEdgeEncodings())
		for _, size := range batchSizes {
			encodings := make([][32]byte, size)
			for i := range encodings {
				encodings[i] = [32]byte(curvetest.GenerateBytes(random, 32))
			}
			checkDecoding(t, encodings)
		}
	})
}

func FuzzDecode(f *testing.F) {
	for encodings := range slices.Chunk(curvetest.ListEdgeEncodings(), 2) {
		f.Add(append(encodings[0][:], encodings[1][:]...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodings [][32]byte
		for ; len(data) >= 32; data = data[32:] {
			encodings = append(encodings, [32]byte(data))
		}
		checkDecoding(t, encodings)
	})
}

func TestEncode(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		for _, size := range append([]int{255, 256, 257, 521}, batchSizes...) {
			points, encodings := generatePoints(random, size), make([][32]byte, size)
			Encode(encodings, points)
			for i := range points {
				if expected := [32]byte(points[i].Bytes()); encodings[i] != expected {
					t.Fatalf("encoding %d of %d is %x, expected %x", i, size, encodings[i], expected)
				}
			}
		}
	})
}

func TestAddAndMultiplyByCofactor(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		for _, size := range batchSizes {
			points, addends := generatePoints(random, size), generatePoints(random, size)
			for i := 0; i+1 < size; i += 5 {
				addends[i] = points[i]
				addends[i+1].Negate(&points[i+1])
			}
			sums, products := slices.Clone(points), slices.Clone(points)
			Add(sums, addends)
			MultiplyByCofactor(products)
			for i := range points {
				checkPoint(t, sums, i, new(Point).Add(&points[i], &addends[i]))
				checkPoint(t, products, i, new(Point).MultByCofactor(&points[i]))
			}
		}
	})
}

func TestMultiplyBase(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		for _, size := range append([]int{1000}, batchSizes...) {
			scalars, products := generateScalars(random, size), make([]Point, size)
			MultiplyBase(products, scalars)
			for i := range scalars {
				checkPoint(t, products, i, new(Point).ScalarBaseMult(&scalars[i]))
			}
		}
	})
}

func checkCombination(t *testing.T, resultCount int, baseScalars, scalars []Scalar, points []Point) {
	t.Helper()
	results := make([]Point, resultCount)
	VarTimeCombine(results, baseScalars, scalars, points)
	for i := range results {
		expected, termCount := edwards25519.NewIdentityPoint(), len(points)/resultCount
		if baseScalars != nil {
			expected.ScalarBaseMult(&baseScalars[i])
		}
		for term := i * termCount; term < (i+1)*termCount; term++ {
			expected.Add(expected, new(Point).ScalarMult(&scalars[term], &points[term]))
		}
		checkPoint(t, results, i, expected)
	}
}

func TestCombine(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		for _, termCount := range []int{1, 2, 3, 5} {
			for size := range 36 / max(2, termCount) {
				scalars, points := generateScalars(random, size*termCount), generatePoints(random, size*termCount)
				checkCombination(t, size, nil, scalars, points)
				checkCombination(t, size, generateScalars(random, size), scalars, points)
			}
		}
	})
}

func TestSum(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		for _, size := range append([]int{129}, batchSizes...) {
			scalars, points := generateScalars(random, size), generatePoints(random, size)
			expected := edwards25519.NewIdentityPoint()
			for i := range points {
				if random.Uint64()%3 == 0 { // 15 to 17 bytes, on both sides of ShortScalarBits
					encoding := make([]byte, 32)
					copy(encoding, scalars[i].Bytes()[:15+random.Uint64()%3])
					_, _ = scalars[i].SetCanonicalBytes(encoding)
				}
				expected.Add(expected, new(Point).ScalarMult(&scalars[i], &points[i]))
			}
			actual := generatePoints(random, 1)
			VarTimeSum(&actual[0], scalars, points)
			checkPoint(t, actual, 0, expected)
		}
	})
}

func TestHasher(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		var hasher Hasher
		lengths := rand.New(random).Perm(600)
		for size := 0; size <= len(lengths); size++ {
			messages, digests := make([][]byte, size), make([][64]byte, size)
			for i := range messages {
				messages[i] = curvetest.GenerateBytes(random, lengths[i])
				hasher.Append(messages[i][:lengths[i]/3], nil, messages[i][lengths[i]/3:])
			}
			hasher.Sum(digests)
			for i, message := range messages {
				if expected := sha512.Sum512(message); digests[i] != expected {
					t.Fatalf("digest of %d bytes is %x, expected %x", len(message), digests[i], expected)
				}
			}
			lengths = lengths[size:]
		}
	})
}

func TestLengthMismatchPanics(t *testing.T) {
	defer func() {
		if actual, expected := recover(), "curve: len(points) is 3, expected 2"; actual != expected {
			t.Fatalf("panic value is %v, expected %q", actual, expected)
		}
	}()
	VarTimeCombine(make([]Point, 2), nil, make([]Scalar, 3), make([]Point, 3))
}
