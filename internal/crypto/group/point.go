package group

import (
	"bytes"
	"errors"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/cuvane/cuvane/internal/crypto/curve"
)

// CommitmentSize is the length of a Commitment in bytes.
const CommitmentSize = 64

// Commitment is the wire form of a point x·G: two affine coordinates, so that decoding needs no
// square root. For Ed25519 the coordinates are those of (x/8)·G, and decoding multiplies by 8.
// That puts every decoded point in the prime-order subgroup at the cost of three doublings.
type Commitment [CommitmentSize]byte

// ErrInvalidCommitment reports a Commitment that does not encode a point other than the identity.
var ErrInvalidCommitment = errors.New("commitment is not the canonical encoding of a non-identity point")

// Point is an element of the prime-order group. The zero value is not valid.
type Point struct {
	group   ID
	edwards edwards25519.Point
	koblitz secp256k1.Point
}

var (
	inverseCofactor = Ed25519.ConvertInteger(8).Invert()
	edwardsIdentity = edwards25519.NewIdentityPoint()
)

// Identity returns the neutral element.
func (g ID) Identity() (p Point) {
	p.group = g
	p.edwards.Set(edwardsIdentity)
	p.koblitz.Identity()
	return p
}

// MultiplyGenerator returns x·G.
func (x FieldElement) MultiplyGenerator() (p Point) {
	p.group = x.group
	if x.group == Ed25519 {
		p.edwards.ScalarBaseMult(&x.edwards)
	} else {
		p.koblitz.ScalarBaseMult(x.ExportSecp256k1())
	}
	return p
}

// Commit returns the wire form of x·G. DecodeCommitment rejects the result if x is 0.
func (x FieldElement) Commit() (commitment Commitment) {
	if x.group != Ed25519 {
		p := x.MultiplyGenerator()
		copy(commitment[:], p.koblitz.UncompressedBytes()[1:])
		return commitment
	}
	p := x.Multiply(inverseCofactor).MultiplyGenerator()
	px, py, pz, _ := p.edwards.ExtendedCoordinates()
	pz.Invert(pz)
	copy(commitment[:32], px.Multiply(px, pz).Bytes())
	copy(commitment[32:], py.Multiply(py, pz).Bytes())
	return commitment
}

// DecodeCommitment returns the point that commitment stands for.
func (g ID) DecodeCommitment(commitment *Commitment) (p Point, err error) {
	p.group = g
	switch g {
	case Ed25519:
		err = decodeEdwardsCommitment(&p.edwards, commitment)
	case Secp256k1:
		encoding := [1 + CommitmentSize]byte{0x04} // The SEC 1 prefix of an uncompressed point.
		copy(encoding[1:], commitment[:])
		_, err = p.koblitz.SetUncompressedBytes(encoding[:])
	default:
		return p, g.Validate()
	}
	if err != nil || p.IsIdentity() {
		return p, ErrInvalidCommitment
	}
	return p, nil
}

func decodeEdwardsCommitment(p *edwards25519.Point, commitment *Commitment) error {
	var coordinates [2]field.Element
	for i := range coordinates {
		encoding := commitment[32*i : 32*(i+1)]
		if _, err := coordinates[i].SetBytes(encoding); err != nil {
			return err
		}
		if !bytes.Equal(coordinates[i].Bytes(), encoding) {
			return ErrInvalidCommitment
		}
	}
	x, y := &coordinates[0], &coordinates[1]
	var z, t field.Element
	if _, err := p.SetExtendedCoordinates(x, y, z.One(), t.Multiply(x, y)); err != nil {
		return err
	}
	p.MultByCofactor(p)
	return nil
}

// Encode returns the standard encoding of p: 32 bytes (RFC 8032) or 33 bytes (SEC 1, compressed).
func (p Point) Encode() []byte {
	if p.group == Ed25519 {
		return p.edwards.Bytes()
	}
	return p.koblitz.CompressedBytes()
}

// Add returns p + q.
func (p Point) Add(q Point) Point {
	if p.group == Ed25519 {
		p.edwards.Add(&p.edwards, &q.edwards)
	} else {
		p.koblitz.Add(&p.koblitz, &q.koblitz)
	}
	return p
}

// Multiply returns x·p.
func (p Point) Multiply(x FieldElement) Point {
	if p.group == Ed25519 {
		p.edwards.ScalarMult(&x.edwards, &p.edwards)
	} else {
		p.koblitz.ScalarMult(x.ExportSecp256k1(), &p.koblitz)
	}
	return p
}

// Equal reports whether p and q are the same point.
func (p Point) Equal(q Point) bool {
	if p.group == Ed25519 {
		return p.edwards.Equal(&q.edwards) == 1
	}
	return p.koblitz.Equal(&q.koblitz) == 1
}

// IsIdentity reports whether p is the neutral element.
func (p Point) IsIdentity() bool {
	if p.group == Ed25519 {
		return p.edwards.Equal(edwardsIdentity) == 1
	}
	return p.koblitz.IsIdentity() == 1
}

// VarTimeMultiplySmall returns factor·p by double-and-add. The factor must be positive.
func (p Point) VarTimeMultiplySmall(factor uint8) Point {
	if factor <= 1 {
		return p
	}
	half := p.VarTimeMultiplySmall(factor / 2)
	if factor%2 == 0 {
		return half.Add(half)
	}
	return half.Add(half).Add(p)
}

// VarTimeMultiScalarMultiply returns Σ scalars[i]·points[i]. The slices must have equal lengths.
func (g ID) VarTimeMultiScalarMultiply(scalars []FieldElement, points []Point) Point {
	sum := g.Identity()
	if g == Ed25519 {
		curve.VarTimeSum(&sum.edwards,
			collectFields(scalars, func(x *FieldElement) edwards25519.Scalar { return x.edwards }),
			collectFields(points, func(p *Point) edwards25519.Point { return p.edwards }))
	} else {
		sum.koblitz.MultiScalarMultVartime(
			collectFields(scalars, (*FieldElement).ExportSecp256k1),
			collectFields(points, func(p *Point) *secp256k1.Point { return &p.koblitz }))
	}
	return sum
}

func collectFields[Value, Field any](values []Value, selectField func(*Value) Field) []Field {
	fields := make([]Field, len(values))
	for i := range values {
		fields[i] = selectField(&values[i])
	}
	return fields
}
