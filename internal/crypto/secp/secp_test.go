package secp

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const scalarField = group.Secp256k1

var fieldPrime, groupOrder = decred.Params().P, decred.Params().N

func encodeInteger(value *big.Int) (encoding [32]byte) {
	value.FillBytes(encoding[:])
	return encoding
}

func generateScalar(random *rand.ChaCha8) Scalar {
	scalar, _ := scalarField.GenerateScalar(random)
	return scalar
}

// listScalars returns edge cases and random values in a random order.
func listScalars(random *rand.ChaCha8) (scalars []Scalar) {
	// The cube roots of 1 are the eigenvalues of the endomorphism, so one half of their multiples is zero.
	root := scalarField.MapToScalar(encodeInteger(new(big.Int).Exp(big.NewInt(3), new(big.Int).Div(groupOrder, big.NewInt(3)), groupOrder)))
	one, two := scalarField.ConvertInteger(1), scalarField.ConvertInteger(2)
	for value := -33; value <= 33; value++ {
		small := scalarField.ConvertInteger(value)
		scalars = append(scalars, small, small.Multiply(two.Invert()), small.Multiply(root), small.Multiply(root.Add(one)), generateScalar(random))
	}
	for power, i := one, 0; i < 259; power, i = power.Add(power), i+1 {
		scalars = append(scalars, power, one.Subtract(power), generateScalar(random))
	}
	rand.New(random).Shuffle(len(scalars), func(i, j int) { scalars[i], scalars[j] = scalars[j], scalars[i] })
	return scalars
}

// multiplyReference returns scalar·G by a library that neither backend uses.
func multiplyReference(scalar Scalar) (p Point) {
	if encoding := scalar.Encode(); encoding != (group.Scalar{}) {
		copy(p.coordinates[:], decred.PrivKeyFromBytes(encoding[:]).PubKey().SerializeUncompressed()[1:])
	}
	return p
}

// runInBatches covers the indexes below count with each backend, in batches of growing size. The last
// batch exceeds the number of points that share an inversion.
func runInBatches(t *testing.T, count int, run func(t *testing.T, b backend, start, end int)) {
	curvetest.RunBackends(t, func(t *testing.T) {
		start := 0
		for size := 1; size <= 18; start, size = start+size, size+1 {
			run(t, selectBackend(), start, start+size)
		}
		run(t, selectBackend(), start, count)
	})
}

func assertEqual[T comparable](t *testing.T, actual, expected []T) {
	t.Helper()
	for i := range expected {
		if actual[i] != expected[i] {
			t.Fatalf("result %d of %d is %v, expected %v", i, len(expected), actual[i], expected[i])
		}
	}
}

func TestMultiplyBaseMatchesReference(t *testing.T) {
	scalars := listScalars(rand.NewChaCha8([32]byte{1}))
	var expected []Point
	for _, scalar := range scalars {
		expected = append(expected, multiplyReference(scalar))
	}
	runInBatches(t, len(scalars), func(t *testing.T, b backend, start, end int) {
		products := slices.Clone(expected[:end-start]) // Stale results must be overwritten.
		b.multiplyBase(products, scalars[start:end])
		assertEqual(t, products, expected[start:end])
	})
}

func TestSumHandlesEqualOppositeAndIdentityTerms(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	var terms, expected []Point
	for combination := range 7 * 7 * 7 {
		unit, total := generateScalar(random), scalarField.Zero()
		for _, factor := range []int{combination%7 - 3, combination/7%7 - 3, combination/49 - 3} {
			scalar := unit.Multiply(scalarField.ConvertInteger(factor))
			terms, total = append(terms, multiplyReference(scalar)), total.Add(scalar)
		}
		expected = append(expected, multiplyReference(total))
	}
	runInBatches(t, len(expected), func(t *testing.T, b backend, start, end int) {
		sums := make([]Point, end-start)
		b.sum(sums, terms[3*start:3*end])
		assertEqual(t, sums, expected[start:end])
	})
}

func TestVerifyEquationsAcceptsExactlyTheTrueOnes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	var equations []Equation
	var expected []bool
	addCase := func(scalar, logarithm, baseScalar Scalar, edit func(sum Scalar) Scalar) {
		sum := scalar.Multiply(logarithm).Add(baseScalar)
		equations = append(equations, Equation{scalar, baseScalar, multiplyReference(logarithm), multiplyReference(edit(sum))})
		expected = append(expected, edit(sum).Equal(sum))
	}
	zero, one := scalarField.Zero(), scalarField.ConvertInteger(1)
	edits := []func(Scalar) Scalar{zero.Add, zero.Subtract, zero.Multiply, one.Add}
	logarithms, baseScalars := listScalars(random), listScalars(random)
	for i, scalar := range listScalars(random) {
		addCase(scalar, logarithms[i], baseScalars[i], zero.Add)
		if i%5 == 0 {
			addCase(scalar, logarithms[i], baseScalars[i], edits[i%len(edits)])
		}
	}
	for i := range 27 * len(edits) {
		addCase(scalarField.ConvertInteger(i%3-1), scalarField.ConvertInteger(i/3%3-1), scalarField.ConvertInteger(i/9%3-1), edits[i/27])
	}
	runInBatches(t, len(equations), func(t *testing.T, b backend, start, end int) {
		isValid := make([]bool, end-start)
		b.verifyEquations(isValid, equations[start:end])
		assertEqual(t, isValid, expected[start:end])
		clear(isValid)
		VerifyEquations(isValid, equations[start:end])
		assertEqual(t, isValid, expected[start:end])

		var trueEquations []Equation
		for i := start; i < end; i++ {
			if expected[i] {
				trueEquations = append(trueEquations, equations[i])
			}
		}
		for chunk := range slices.Chunk(trueEquations, maxChunkSize) {
			if !checkWeightedSum(chunk) {
				t.Fatalf("the weighted sum of %d true equations between %d and %d is not the identity", len(chunk), start, end)
			}
		}
	})
}

// generateEquation returns an equation whose right side is too large by deviation·G.
func generateEquation(random *rand.ChaCha8, deviation Scalar) Equation {
	scalar, logarithm, baseScalar := generateScalar(random), generateScalar(random), generateScalar(random)
	return Equation{scalar, baseScalar, multiplyReference(logarithm), multiplyReference(scalar.Multiply(logarithm).Add(baseScalar).Add(deviation))}
}

// Each index holds a false equation once alone, and once with a neighbor that cancels it in an unweighted sum.
func TestWeightedSumRejectsFalseEquationAtEveryIndex(t *testing.T) {
	const count = minWeightedCount + 2
	random := rand.NewChaCha8([32]byte{7})
	var trueEquations []Equation
	for range count {
		trueEquations = append(trueEquations, generateEquation(random, scalarField.Zero()))
	}
	curvetest.RunBackends(t, func(t *testing.T) {
		for first := range count {
			equations, expected, isValid := slices.Clone(trueEquations), slices.Repeat([]bool{true}, count), make([]bool, count)
			for i, deviation := range []int{1, -1} {
				index := (first + i) % count
				equations[index], expected[index] = generateEquation(random, scalarField.ConvertInteger(deviation)), false
				VerifyEquations(isValid, equations)
				assertEqual(t, isValid, expected)
			}
		}
	})
}

func TestWeightsDependOnEveryValue(t *testing.T) {
	random := rand.NewChaCha8([32]byte{8})
	e, other := generateEquation(random, scalarField.Zero()), generateEquation(random, scalarField.Zero())
	for i, edited := range []Equation{
		{other.Scalar, e.BaseScalar, e.Point, e.Expected}, {e.Scalar, other.BaseScalar, e.Point, e.Expected},
		{e.Scalar, e.BaseScalar, other.Point, e.Expected}, {e.Scalar, e.BaseScalar, e.Point, other.Expected},
	} {
		if s := new(weightedSum); s.hashEquations([]Equation{other, e}) == s.hashEquations([]Equation{other, edited}) {
			t.Errorf("the seed of the weights does not depend on field %d of an equation", i)
		}
	}
}

func TestDecompressMatchesReference(t *testing.T) {
	random := rand.NewChaCha8([32]byte{4})
	var encodings []Compressed
	var expected []Point
	for offset := range int64(16) {
		small := big.NewInt(offset)
		for _, x := range [][32]byte{
			encodeInteger(small), encodeInteger(new(big.Int).Add(fieldPrime, small)),
			encodeInteger(new(big.Int).Sub(fieldPrime, small)), generateScalar(random).Encode(),
		} {
			for _, prefix := range []byte{0, 1, 2, 3, 4, 0x82} {
				encoding := Compressed(append([]byte{prefix}, x[:]...))
				var point Point
				if key, err := decred.ParsePubKey(encoding[:]); err == nil {
					if point, err = Decode((*group.Commitment)(key.SerializeUncompressed()[1:])); err != nil || point.Compress() != encoding {
						t.Fatalf("%x is compressed to %x, error %v", encoding, point.Compress(), err)
					}
				}
				encodings, expected = append(encodings, encoding), append(expected, point)
			}
		}
	}
	runInBatches(t, len(encodings), func(t *testing.T, b backend, start, end int) {
		points := slices.Clone(expected[:end-start])
		b.decompress(points, encodings[start:end])
		assertEqual(t, points, expected[start:end])
	})
}

func TestDecodeRejectsIdentityAndPointsOffTheCurve(t *testing.T) {
	offCurve := multiplyReference(scalarField.ConvertInteger(1)).Encode()
	offCurve[63] ^= 1
	for _, encoding := range []group.Commitment{Point{}.Encode(), offCurve} {
		if _, err := Decode(&encoding); err == nil {
			t.Errorf("%x was accepted", encoding)
		}
	}
}

// A small coordinate has a second, non-canonical encoding, which is greater by p.
func TestDecodeMatchesReference(t *testing.T) {
	cubeRootExponent := new(big.Int).Div(new(big.Int).Add(fieldPrime, big.NewInt(2)), big.NewInt(9))
	validCount := 0
	for small := range int64(30) {
		x, y := new(big.Int).Exp(big.NewInt(small*small-curveB), cubeRootExponent, fieldPrime), new(big.Int)
		y.ModSqrt(big.NewInt(small*small*small+curveB), fieldPrime)
		for _, value := range []*big.Int{big.NewInt(small), new(big.Int).Add(fieldPrime, big.NewInt(small))} {
			for _, point := range [][2][32]byte{{encodeInteger(value), encodeInteger(y)}, {encodeInteger(x), encodeInteger(value)}} {
				encoding := slices.Concat([]byte{decred.PubKeyFormatUncompressed}, point[0][:], point[1][:])
				_, expected := decred.ParsePubKey(encoding)
				if _, err := Decode((*group.Commitment)(encoding[1:])); (err == nil) != (expected == nil) {
					t.Errorf("%x has error %v, but the reference returns %v", encoding, err, expected)
				} else if err == nil {
					validCount++
				}
			}
		}
	}
	if validCount == 0 {
		t.Error("no encoding was valid")
	}
}

func BenchmarkBatches(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 8, 24, 32, 64, 256} {
		scalars, points, encodings := make([]Scalar, size), make([]Point, size), make([]Compressed, size)
		equations, isValid := make([]Equation, size), make([]bool, size)
		for i := range size {
			scalars[i] = generateScalar(random)
			points[i] = multiplyReference(scalars[i])
			encodings[i], equations[i] = points[i].Compress(), generateEquation(random, scalarField.Zero())
		}
		terms := slices.Repeat(points, 3)
		measure := func(name string, run func()) {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				run() // The first call builds the base table.
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/item")
			})
		}
		measure("MultiplyBase", func() { MultiplyBase(points, scalars) })
		measure("VerifyEquations", func() { VerifyEquations(isValid, equations) })
		measure("Sum", func() { Sum(points, terms) })
		measure("Decode", func() {
			for i := range points {
				_, _ = Decode(&points[i].coordinates)
			}
		})
		measure("Decompress", func() { Decompress(points, encodings) })
	}
}
