//go:build !purego

package curve

import (
	"math/big"
	"math/rand/v2"
	"testing"
	"unsafe"

	"filippo.io/edwards25519/field"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
)

const maxLimb = 1<<52 - 1

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func convertLane(v *fieldVector, lane int) *big.Int {
	value := new(big.Int)
	for i := limbCount - 1; i >= 0; i-- {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(v[i][lane]))
	}
	return value
}

// generateExtremeVector draws limbs at and near the bounds, and values near p and 2p.
func generateExtremeVector(random *rand.Rand) (v fieldVector) {
	for lane := range laneCount {
		extremes := []uint64{0, 1, limbMask, limbMask + 1, maxLimb - 1, maxLimb, random.Uint64N(maxLimb), curvetest.GenerateTieLimb(random)}
		if random.IntN(2) == 0 {
			extremes = extremes[random.IntN(len(extremes)):][:1]
		}
		for i := range v {
			v[i][lane] = extremes[random.IntN(len(extremes))]
		}
		if random.IntN(2) == 0 {
			v[0][lane] -= min(v[0][lane], random.Uint64N(40))
		}
	}
	return v
}

func checkLane(t *testing.T, name string, actual *fieldVector, lane int, expected *big.Int) {
	t.Helper()
	for i := range actual {
		if actual[i][lane] > maxLimb {
			t.Fatalf("%s: limb %d is %#x, expected at most %#x", name, i, actual[i][lane], maxLimb)
		}
	}
	if difference := new(big.Int).Sub(convertLane(actual, lane), expected); difference.Mod(difference, prime).Sign() != 0 {
		t.Fatalf("%s: lane %d is %x, expected %x modulo p", name, lane, convertLane(actual, lane), expected)
	}
}

func addIntegers(a, b *big.Int) *big.Int      { return new(big.Int).Add(a, b) }
func subtractIntegers(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func multiplyIntegers(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

func TestFieldKernelsAtLimbBounds(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			inputs := [2]fieldVector{generateExtremeVector(random), generateExtremeVector(random)}
			var sum, difference, product, square, reduced fieldVector
			var fourthPowers [2]fieldVector
			addField(&sum, &inputs[0], &inputs[1])
			subtractField(&difference, &inputs[0], &inputs[1])
			multiplyField(&product, &inputs[0], &inputs[1])
			squareField1(&square, &inputs[0], 1)
			squareField2(&fourthPowers[0], &inputs[0], 2)
			reduceField(&reduced, &inputs[0])
			for lane := range laneCount {
				a, b := convertLane(&inputs[0], lane), convertLane(&inputs[1], lane)
				checkLane(t, "addField", &sum, lane, addIntegers(a, b))
				checkLane(t, "subtractField", &difference, lane, subtractIntegers(a, b))
				checkLane(t, "multiplyField", &product, lane, multiplyIntegers(a, b))
				checkLane(t, "squareField1", &square, lane, multiplyIntegers(a, a))
				checkLane(t, "squareField2", &fourthPowers[0], lane, new(big.Int).Exp(a, big.NewInt(4), nil))
				checkLane(t, "squareField2", &fourthPowers[1], lane, new(big.Int).Exp(b, big.NewInt(4), nil))
				var encoding [32]byte
				var actual limbs
				encodeLane(&encoding, &reduced, lane)
				if getLane(&actual, &reduced, lane); actual != decodeLimbs(&encoding) || convertLane(&reduced, lane).Cmp(a.Mod(a, prime)) != 0 {
					t.Fatalf("reduceField returned limbs %x, expected the canonical form of %x", actual, a)
				}
			}
		}
	})
}

// The point formulas are polynomials, so they can be checked on coordinates that are not on the
// curve. That allows every limb to be at its bound.
type integerPoint [4]*big.Int

func multiplyIntegerEFGH(e, f, g, h *big.Int) integerPoint {
	return integerPoint{multiplyIntegers(e, f), multiplyIntegers(g, h), multiplyIntegers(f, g), multiplyIntegers(e, h)}
}

func doubleIntegerPoint(p integerPoint) integerPoint {
	a, b, zz, xy := multiplyIntegers(p[0], p[0]), multiplyIntegers(p[1], p[1]), multiplyIntegers(p[2], p[2]), multiplyIntegers(p[0], p[1])
	g := subtractIntegers(b, a)
	return multiplyIntegerEFGH(addIntegers(xy, xy), subtractIntegers(g, addIntegers(zz, zz)), g, a.Neg(addIntegers(a, b)))
}

func addIntegerPoint(p, addend integerPoint) integerPoint {
	a, b := multiplyIntegers(subtractIntegers(p[1], p[0]), addend[0]), multiplyIntegers(addIntegers(p[1], p[0]), addend[1])
	d, c := multiplyIntegers(p[2], addend[2]), multiplyIntegers(p[3], addend[3])
	return multiplyIntegerEFGH(subtractIntegers(b, a), subtractIntegers(d, c), addIntegers(d, c), addIntegers(b, a))
}

func generateExtremePoints(random *rand.Rand) (v pointVector) {
	for i := range v {
		v[i] = generateExtremeVector(random)
	}
	return v
}

func TestWideKernelsAtLimbBounds(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(2, 2))
		for range 300 {
			points, addends := generateExtremePoints(random), generateExtremePoints(random)
			doubled, quadrupled, sum, affineSum := points, points, points, points
			doubleWide(&doubled, 1)
			doubleWide(&quadrupled, 2)
			addWide(&sum, &addends)
			addWideAffine(&affineSum, &addends)
			for lane := range laneCount {
				var p, q integerPoint
				for i := range p {
					p[i], q[i] = convertLane(&points[i], lane), convertLane(&addends[i], lane)
				}
				for i := range p {
					checkLane(t, "doubleWide once", &doubled[i], lane, doubleIntegerPoint(p)[i])
					checkLane(t, "doubleWide twice", &quadrupled[i], lane, doubleIntegerPoint(doubleIntegerPoint(p))[i])
					checkLane(t, "addWide", &sum[i], lane, addIntegerPoint(p, q)[i])
					checkLane(t, "addWideAffine", &affineSum[i], lane, addIntegerPoint(p, integerPoint{q[0], q[1], big.NewInt(2), q[3]})[i])
				}
			}
		}
	})
}

func TestNarrowKernelsAtLimbBounds(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 3))
		for iteration := range 1000 {
			streamCount, double, add := 1, doubleNarrow1, addNarrow1
			if iteration%2 == 1 {
				streamCount, double, add = 2, doubleNarrow2, addNarrow2
			}
			points, addends := generateExtremePoints(random), generateExtremePoints(random)
			quadrupled, sum := points, points
			double(&quadrupled[0], 2)
			add(&sum[0], &[4]*fieldVector{&addends[0], &addends[1], &addends[2], &addends[3]})
			for slot := range 2 * streamCount {
				var p, q integerPoint
				for i := range p {
					p[i], q[i] = convertLane(&points[slot/2], slot%2*4+i), convertLane(&addends[slot], slot%2*4+i)
				}
				for i := range p {
					checkLane(t, "doubleNarrow", &quadrupled[slot/2], slot%2*4+i, doubleIntegerPoint(doubleIntegerPoint(p))[i])
					checkLane(t, "addNarrow", &sum[slot/2], slot%2*4+i, addIntegerPoint(p, q)[i])
				}
			}
		}
	})
}

func TestPointLayout(t *testing.T) {
	for _, point := range generatePoints(rand.NewChaCha8([32]byte{}), 100) {
		var v pointVector
		loadPoint(&v, 0, &point)
		x, y, z, product := point.ExtendedCoordinates()
		for i, coordinate := range []*field.Element{x, y, z, product} {
			expected := broadcast(coordinate)
			checkLane(t, "viewLimbs", &v[i], 0, convertLane(&expected, 0))
		}
	}
}

func TestVectorsAreAligned(t *testing.T) {
	w := acquireWorkspace()
	defer w.release()
	for i, address := range []unsafe.Pointer{unsafe.Pointer(&w.wide), unsafe.Pointer(&w.base[1]), unsafe.Pointer(&w.narrow), unsafe.Pointer(getBaseTable())} {
		if uintptr(address)%64 != 0 {
			t.Errorf("address %d is %p, expected a multiple of 64", i, address)
		}
	}
}

func BenchmarkKernels(b *testing.B) {
	curvetest.RequireVectorBackend(b)
	w := acquireWorkspace()
	defer w.release()
	point, addend, digits := &w.wide.sum, &w.wide.addend, &digitVector{1, -2, 3, -4, 5, -6, 7, -8}
	addends, block := &[4]*fieldVector{&addend[0], &addend[1], &addend[2], &addend[3]}, &new([128]byte)[0]
	for _, kernel := range []struct {
		name string
		run  func()
	}{
		{"multiplyField", func() { multiplyField(&point[0], &point[1], &point[2]) }},
		{"squareField1x50", func() { squareField1(&point[0], &point[0], 50) }},
		{"squareField2x50", func() { squareField2(&point[0], &point[0], 50) }},
		{"doubleWidex5", func() { doubleWide(point, 5) }},
		{"addWide", func() { addWide(point, addend) }},
		{"addWideAffine", func() { addWideAffine(point, addend) }},
		{"varTimeLookUpWide", func() { varTimeLookUpWide(addend, &w.wide.tables[0][0], digits) }},
		{"lookUpBase", func() { lookUpBase(addend, &getBaseTable().windows[0], digits, 0xff) }},
		{"lookUpLanes", func() { lookUpLanes(addend, &w.wide.tables[0][0], digits) }},
		{"doubleNarrow1x5", func() { doubleNarrow1(&point[0], 5) }},
		{"doubleNarrow2x5", func() { doubleNarrow2(&point[0], 5) }},
		{"addNarrow1", func() { addNarrow1(&point[0], addends) }},
		{"addNarrow2", func() { addNarrow2(&point[0], addends) }},
		{"compressSHA512", func() {
			compressSHA512(&w.sha512, &[laneCount]*byte{block, block, block, block, block, block, block, block}, 0xff)
		}},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.run()
			}
		})
	}
}
