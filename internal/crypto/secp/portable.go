package secp

import secp256k1 "gitlab.com/yawning/secp256k1-voi"

// portableBackend loops over the library. It is the reference for the vector backend.
type portableBackend struct{}

func (portableBackend) decompress(points []Point, encodings []Compressed) {
	for i := range encodings {
		points[i] = Point{}
		if point, err := new(secp256k1.Point).SetCompressedBytes(encodings[i][:]); err == nil {
			points[i] = importPoint(point)
		}
	}
}

func (portableBackend) multiplyBase(products []Point, scalars []Scalar) {
	for i := range scalars {
		products[i] = importPoint(new(secp256k1.Point).ScalarBaseMult(scalars[i].ExportSecp256k1()))
	}
}

func (portableBackend) sum(sums, terms []Point) {
	termCount := len(terms) / len(sums)
	for i := range sums {
		sum := secp256k1.NewIdentityPoint()
		for _, term := range terms[i*termCount:][:termCount] {
			sum.Add(sum, exportPoint(term))
		}
		sums[i] = importPoint(sum)
	}
}

func (portableBackend) verifyEquations(isValid []bool, equations []Equation) {
	for i := range equations {
		e := &equations[i]
		sum := new(secp256k1.Point).ScalarMult(e.Scalar.ExportSecp256k1(), exportPoint(e.Point))
		sum.Add(sum, new(secp256k1.Point).ScalarBaseMult(e.BaseScalar.ExportSecp256k1()))
		isValid[i] = sum.Equal(exportPoint(e.Expected)) == 1
	}
}

func (portableBackend) isSumIdentity(long, short combination) bool {
	var scalars []*secp256k1.Scalar
	var points []*secp256k1.Point
	for _, terms := range []combination{long, short} {
		for i, point := range terms.points {
			scalars, points = append(scalars, terms.scalars[i].ExportSecp256k1()), append(points, exportPoint(point))
		}
	}
	return new(secp256k1.Point).MultiScalarMult(scalars, points).IsIdentity() == 1
}

func exportPoint(p Point) *secp256k1.Point {
	if p.IsIdentity() {
		return secp256k1.NewIdentityPoint()
	}
	point, err := secp256k1.NewPointFromCoords(p.getCoordinate(0), p.getCoordinate(1))
	if err != nil {
		panic(err) // Every Point is on the curve.
	}
	return point
}

func importPoint(point *secp256k1.Point) (p Point) {
	copy(p.coordinates[:], point.UncompressedBytes()[1:]) // The identity's encoding has one byte.
	return p
}
