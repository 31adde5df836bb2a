//go:build !purego

package secp

import (
	"math/big"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// listLaneValues returns the integer in one lane of each vector, and checks the bound of its limbs.
func listLaneValues(t *testing.T, lane int, vectors ...fieldVector) (values []*big.Int) {
	t.Helper()
	for _, v := range vectors {
		value := new(big.Int)
		for i := range v {
			if v[i][lane] > limbMask {
				t.Fatalf("limb %d is %#x, expected at most 52 bits", i, v[i][lane])
			}
			value.Or(value, new(big.Int).Lsh(new(big.Int).SetUint64(v[i][lane]), uint(52*i)))
		}
		values = append(values, value)
	}
	return values
}

// generateExtremePoints draws limbs at their bounds, and values near multiples of p and of 2^256.
func generateExtremePoints(random *rand.Rand) (points pointVector) {
	for index := range len(points) * laneCount {
		v, lane := &points[index/laneCount], index%laneCount
		value := []*big.Int{fieldPrime, new(big.Int).Lsh(big.NewInt(1), 256)}[random.IntN(2)]
		value = new(big.Int).Mul(value, big.NewInt(random.Int64N(17)))
		value.Add(value, big.NewInt(random.Int64N(3)-1))
		isMixed := random.IntN(2) == 0
		for i := range v {
			v[i][lane] = new(big.Int).And(new(big.Int).Rsh(value, uint(52*i)), big.NewInt(limbMask)).Uint64()
			if isMixed {
				v[i][lane] = []uint64{v[i][lane], 0, limbMask, random.Uint64N(limbMask), curvetest.GenerateTieLimb(random)}[random.IntN(5)]
			}
		}
	}
	return points
}

func computeProduct(coefficient int64, factors ...*big.Int) *big.Int {
	product := big.NewInt(coefficient)
	for _, factor := range factors {
		product.Mul(product, factor)
	}
	return product
}

func computeSum(terms ...*big.Int) *big.Int {
	sum := new(big.Int)
	for _, term := range terms {
		sum.Add(sum, term)
	}
	return sum.Mod(sum, fieldPrime)
}

func addIntegerPoints(p, q []*big.Int) []*big.Int {
	computeCross := func(i, j int) *big.Int {
		return computeSum(computeProduct(1, p[i], q[j]), computeProduct(1, p[j], q[i]))
	}
	xx, yy, xy, xz, yz := computeProduct(1, p[0], q[0]), computeProduct(1, p[1], q[1]), computeCross(0, 1), computeCross(0, 2), computeCross(1, 2)
	sum, difference := computeSum(yy, computeProduct(21, p[2], q[2])), computeSum(yy, computeProduct(-21, p[2], q[2]))
	return []*big.Int{
		computeSum(computeProduct(1, xy, difference), computeProduct(-21, yz, xz)),
		computeSum(computeProduct(1, sum, difference), computeProduct(63, xx, xz)),
		computeSum(computeProduct(1, yz, sum), computeProduct(3, xx, xy)),
	}
}

func doubleIntegerPoint(p []*big.Int) []*big.Int {
	yy, b := computeProduct(1, p[1], p[1]), computeProduct(21, p[2], p[2])
	difference := computeSum(yy, computeProduct(-3, b))
	return []*big.Int{
		computeProduct(2, p[0], p[1], difference),
		computeSum(computeProduct(1, difference, computeSum(yy, b)), computeProduct(8, yy, b)),
		computeProduct(8, yy, p[1], p[2]),
	}
}

// The point formulas are polynomials, so they can be checked on coordinates that are not on the curve.
func TestKernelsAtLimbBounds(t *testing.T) {
	slowtest.SkipIfShort(t)
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 1000 {
			points, addends := generateExtremePoints(random), generateExtremePoints(random)
			var fields [7]fieldVector
			addField(&fields[0], &points[0], &points[1])
			subtractField(&fields[1], &points[0], &points[1])
			multiplyField(&fields[2], &points[0], &points[1])
			squareField1(&fields[3], &points[0], 2)
			squareField2(&fields[4], &points[0], 1)
			reduceField(&fields[6], &points[0])
			doubled, sum, affineSum := points, points, points
			doublePoints(&doubled, 2)
			addPoints(&sum, &addends)
			addAffinePoints(&affineSum, &addends)
			for lane := range laneCount {
				p, q := listLaneValues(t, lane, points[:]...), listLaneValues(t, lane, addends[:]...)
				assertCongruent := func(name string, actual []fieldVector, expected ...*big.Int) {
					for i, value := range listLaneValues(t, lane, actual...) {
						if computeSum(value).Cmp(computeSum(expected[i])) != 0 {
							t.Fatalf("%s of %x and %x: result %d is %x, expected %x modulo p", name, p, q, i, value, expected[i])
						}
					}
				}
				assertCongruent("field arithmetic", fields[:6], computeSum(p[0], p[1]), new(big.Int).Sub(p[0], p[1]),
					computeProduct(1, p[0], p[1]), computeProduct(1, p[0], p[0], p[0], p[0]), computeProduct(1, p[0], p[0]), computeProduct(1, p[1], p[1]))
				assertCongruent("doublePoints", doubled[:], doubleIntegerPoint(doubleIntegerPoint(p))...)
				assertCongruent("addPoints", sum[:], addIntegerPoints(p, q)...)
				assertCongruent("addAffinePoints", affineSum[:], addIntegerPoints(p, []*big.Int{q[0], q[1], big.NewInt(1)})...)
				if reduced := listLaneValues(t, lane, fields[6])[0]; reduced.Cmp(computeSum(p[0])) != 0 {
					t.Fatalf("reduceField of %x is %x, expected %x", p[0], reduced, computeSum(p[0]))
				}
			}
		}
	})
}

func TestSplitScalarGivesHalvesOf128Bits(t *testing.T) {
	random := rand.NewChaCha8([32]byte{5})
	offset := scalarField.MapToScalar([32]byte{15: 1})
	for range 20 {
		for _, k := range listScalars(random) {
			k1, k2 := splitScalar(k.ExportResidue())
			for _, half := range []Scalar{group.ImportResidue(k1), group.ImportResidue(k2)} {
				if shifted := half.Add(offset).Encode(); new(big.Int).SetBytes(shifted[:]).BitLen() > 129 {
					t.Fatalf("%x has the half %x", [32]byte(k.Encode()), [32]byte(half.Encode()))
				}
			}
		}
	}
}

func TestScalarsLeaveNoTraceInWorkspaces(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		w, original := new(workspace), workspaces.New
		workspaces.New = func() any { return w }
		t.Cleanup(func() { workspaces.New = original })
		scalars := listScalars(rand.NewChaCha8([32]byte{6}))[:2*laneCount+1]
		point := multiplyReference(scalarField.ConvertInteger(5))
		for name, run := range map[string]func(){
			"MultiplyBase":     func() { MultiplyBase(make([]Point, len(scalars)), scalars) },
			"VerifyEquations":  func() { VerifyEquations(make([]bool, 1), []Equation{{scalars[0], scalars[1], point, point}}) },
			"checkWeightedSum": func() { checkWeightedSum([]Equation{{scalars[0], scalars[1], point, point}}) },
		} {
			runtime.GC()
			runtime.GC()              // A pool drops its items in the second collection.
			w.addend = identityVector // This remains if the call takes another workspace.
			run()
			if *w != (workspace{multiples: w.multiples}) { // The multiples of a public point are public.
				t.Errorf("%s leaves values in its workspace", name)
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	curvetest.RequireVectorBackend(b)
	w := acquireWorkspace()
	defer w.release()
	point, digits := &w.results[0], &digitVector{1, -2, 3, -4, 5, -6, 7, -8}
	for name, run := range map[string]func(){
		"multiplyField":   func() { multiplyField(&point[0], &point[1], &point[2]) },
		"squareField1x50": func() { squareField1(&point[0], &point[0], 50) },
		"doublePointsx5":  func() { doublePoints(point, 5) },
		"addPoints":       func() { addPoints(point, &w.addend) },
		"addAffinePoints": func() { addAffinePoints(point, &w.addend) },
		"lookUpBase":      func() { lookUpBase(&w.addend, &getBaseTable().windows[0], digits) },
		"lookUpMultiple":  func() { lookUpMultiple(&w.addend, &w.multiples, digits) },
	} {
		b.Run(name, func(b *testing.B) {
			for run(); b.Loop(); {
				run()
			}
		})
	}
}
