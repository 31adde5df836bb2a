package curve

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// portableBackend loops over the library. It is also the reference for the vector backend's tests.
type portableBackend struct{}

var identity = *edwards25519.NewIdentityPoint()

func (portableBackend) varTimeDecode(points []Point, valid []bool, encodings [][32]byte) {
	for i := range encodings {
		_, err := points[i].SetBytes(encodings[i][:])
		if valid[i] = err == nil; !valid[i] {
			points[i] = identity
		}
	}
}

func (portableBackend) varTimeDecodeHints(points []Point, valid []bool, encodings, hints [][32]byte) {
	for i := range encodings {
		var x, y, z, t field.Element
		_, _ = x.SetBytes(hints[i][:]) // fails only if the length is not 32
		_, _ = y.SetBytes(encodings[i][:])
		if x.Absolute(&x); encodings[i][31]>>7 == 1 {
			x.Negate(&x)
		}
		_, err := points[i].SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y))
		valid[i] = err == nil
	}
}

// encode inverts all Z with one exponentiation, by Montgomery's method.
func (portableBackend) encode(encodings, hints [][32]byte, points []Point) {
	prefixes := make([]field.Element, len(points)+1) // prefixes[i] is the product of the Z of points[:i]
	prefixes[0].One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		prefixes[i+1].Multiply(&prefixes[i], z)
	}
	inverse := new(field.Element).Invert(&prefixes[len(points)])
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		inverseZ := prefixes[i].Multiply(&prefixes[i], inverse)
		inverse.Multiply(inverse, z)
		encodings[i] = [32]byte(y.Multiply(y, inverseZ).Bytes())
		encodings[i][31] |= byte(x.Multiply(x, inverseZ).IsNegative() << 7)
		if hints != nil {
			hints[i] = [32]byte(x.Bytes())
		}
	}
}

func (portableBackend) add(sums, addends []Point) {
	for i := range sums {
		sums[i].Add(&sums[i], &addends[i])
	}
}

func (portableBackend) multiplyByCofactor(points []Point) {
	for i := range points {
		points[i].MultByCofactor(&points[i])
	}
}

func (portableBackend) multiplyBase(products []Point, scalars []Scalar) {
	for i := range scalars {
		products[i].ScalarBaseMult(&scalars[i])
	}
}

func (b portableBackend) varTimeCombine(results []Point, baseScalars, scalars []Scalar, points []Point) {
	termCount := len(points) / len(results)
	if termCount == 1 && baseScalars != nil {
		for i := range results {
			results[i].VarTimeDoubleScalarBaseMult(&scalars[i], &points[i], &baseScalars[i])
		}
		return
	}
	for i := range results {
		b.varTimeSum(&results[i], scalars[i*termCount:][:termCount], points[i*termCount:][:termCount])
		if baseScalars != nil {
			results[i].Add(&results[i], new(Point).ScalarBaseMult(&baseScalars[i]))
		}
	}
}

func (portableBackend) varTimeSum(result *Point, scalars []Scalar, points []Point) {
	termScalars, termPoints := make([]*Scalar, len(points)), make([]*Point, len(points))
	for i := range points {
		termScalars[i], termPoints[i] = &scalars[i], &points[i]
	}
	result.VarTimeMultiScalarMult(termScalars, termPoints)
}

func (portableBackend) hash(digests [][64]byte, buffer []byte, messages []paddedMessage) {
	for i, message := range messages {
		digests[i] = sha512.Sum512(buffer[message.start:message.end])
	}
}
