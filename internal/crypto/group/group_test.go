package group

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

func runForEachGroup(t *testing.T, test func(t *testing.T, g ID, generate func() FieldElement)) {
	for _, g := range []ID{Ed25519, Secp256k1} {
		t.Run(g.String(), func(t *testing.T) {
			random := rand.NewChaCha8([32]byte{byte(g)})
			test(t, g, func() FieldElement {
				x, err := g.GenerateScalar(random)
				if err != nil {
					t.Fatal(err)
				}
				return x
			})
		})
	}
}

func getOrder(g ID) *big.Int {
	if g == Secp256k1 {
		return decred.Params().N
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	return order
}

func convertToInteger(g ID, s Scalar) *big.Int {
	if g == Ed25519 {
		slices.Reverse(s[:])
	}
	return new(big.Int).SetBytes(s[:])
}

func TestScalarArithmeticMatchesBigIntegers(t *testing.T) {
	runForEachGroup(t, func(t *testing.T, g ID, generate func() FieldElement) {
		operations := []struct {
			actual   func(a, b Scalar) (Scalar, error)
			expected func(z, a, b *big.Int) *big.Int
		}{{g.Add, (*big.Int).Add}, {g.Subtract, (*big.Int).Sub}, {g.Multiply, (*big.Int).Mul}}
		for i := range 300 {
			a, b := generate().Encode(), generate().Encode()
			operation := operations[i%len(operations)]
			expected := operation.expected(new(big.Int), convertToInteger(g, a), convertToInteger(g, b))
			actual, err := operation.actual(a, b)
			if err != nil || convertToInteger(g, actual).Cmp(expected.Mod(expected, getOrder(g))) != 0 {
				t.Fatalf("case %d: result differs from math/big, error %v", i, err)
			}
		}
	})
}

func TestScalarArithmeticRejectsInvalidInput(t *testing.T) {
	runForEachGroup(t, func(t *testing.T, g ID, _ func() FieldElement) {
		var order Scalar
		getOrder(g).FillBytes(order[:])
		if g == Ed25519 {
			slices.Reverse(order[:])
		}
		for _, operands := range [][2]Scalar{{order, {}}, {{}, order}} {
			if _, err := g.Add(operands[0], operands[1]); !errors.Is(err, ErrNonCanonicalScalar) {
				t.Errorf("got %v, expected ErrNonCanonicalScalar", err)
			}
		}
	})
	if _, err := ID(3).Add(Scalar{}, Scalar{}); err == nil {
		t.Error("group ID 3 was accepted")
	}
}

func TestEncodeMatchesIndependentLibraries(t *testing.T) {
	seed := bytes.Repeat([]byte{7}, 32)
	hash := sha512.Sum512(seed)
	clamped, _ := edwards25519.NewScalar().SetBytesWithClamping(hash[:32])
	for _, test := range []struct {
		group    ID
		secret   Scalar
		expected []byte
	}{
		{Ed25519, Scalar(clamped.Bytes()), ed25519.NewKeyFromSeed(seed)[32:]},
		{Secp256k1, Scalar(seed), decred.PrivKeyFromBytes(seed).PubKey().SerializeCompressed()},
	} {
		secret, _ := test.group.DecodeScalar(test.secret)
		commitment := secret.Commit()
		point, err := test.group.DecodeCommitment(&commitment)
		if err != nil || !bytes.Equal(point.Encode(), test.expected) {
			t.Errorf("%v: public key differs, error %v", test.group, err)
		}
	}
}

func TestPointArithmeticMatchesScalarArithmetic(t *testing.T) {
	runForEachGroup(t, func(t *testing.T, g ID, generate func() FieldElement) {
		a, b, c, d := generate(), generate(), generate(), g.MapToShortScalar([16]byte{1, 15: 2})
		sum := g.VarTimeMultiScalarMultiply([]FieldElement{c, d}, []Point{a.MultiplyGenerator(), b.MultiplyGenerator()})
		if !sum.Equal(a.Multiply(c).Add(b.Multiply(d)).MultiplyGenerator()) || sum.Equal(g.Identity()) {
			t.Error("VarTimeMultiScalarMultiply is wrong")
		}
		if !a.MultiplyGenerator().Multiply(b).Equal(a.Multiply(b).MultiplyGenerator()) {
			t.Error("Multiply is wrong")
		}
		for factor := 1; factor <= 9; factor++ {
			expected := a.Multiply(g.ConvertInteger(factor)).MultiplyGenerator()
			if !a.MultiplyGenerator().VarTimeMultiplySmall(uint8(factor)).Equal(expected) {
				t.Errorf("VarTimeMultiplySmall(%d) is wrong", factor)
			}
		}
	})
}

func TestDecodeCommitmentRejectsInvalidPoints(t *testing.T) {
	runForEachGroup(t, func(t *testing.T, g ID, generate func() FieldElement) {
		offCurve, nonCanonical := generate().Commit(), generate().Commit()
		offCurve[5] ^= 1
		nonCanonical[31] ^= 0x80
		orderTwo := Commitment(slices.Concat(make([]byte, 32), []byte{0xec}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
		for i, commitment := range []Commitment{{}, g.Zero().Commit(), offCurve, nonCanonical, orderTwo} {
			if _, err := g.DecodeCommitment(&commitment); !errors.Is(err, ErrInvalidCommitment) {
				t.Errorf("case %d: got %v, expected ErrInvalidCommitment", i, err)
			}
		}
	})
}

func TestDecodeCommitmentClearsTorsion(t *testing.T) {
	x := Ed25519.ConvertInteger(12345)
	commitment := x.Commit()
	// Negating both coordinates adds the point of order 2.
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for coordinate := range slices.Chunk(commitment[:], 32) {
		new(big.Int).Sub(modulus, convertToInteger(Ed25519, Scalar(coordinate))).FillBytes(coordinate)
		slices.Reverse(coordinate)
	}
	if point, err := Ed25519.DecodeCommitment(&commitment); err != nil || !point.Equal(x.MultiplyGenerator()) {
		t.Errorf("the torsion component was not cleared, error %v", err)
	}
}

func TestLagrangeCoefficientsInterpolateEveryPoint(t *testing.T) {
	runForEachGroup(t, func(t *testing.T, g ID, generate func() FieldElement) {
		a, b, c := generate(), generate(), generate()
		evaluateAt := func(operator party.Operator) FieldElement {
			x := g.ConvertInteger(int(operator))
			return a.Multiply(x).Add(b).Multiply(x).Add(c)
		}
		for quorum := range party.AllOperators + 1 {
			for x := party.Operator(0); quorum.IsQuorum() && x <= party.OperatorCount; x++ {
				sum := g.Zero()
				for member := range quorum.All() {
					sum = sum.Add(g.GetLagrangeCoefficient(quorum, member, x).Multiply(evaluateAt(member)))
				}
				if !sum.Equal(evaluateAt(x)) {
					t.Errorf("quorum %05b interpolates a wrong value at %d", quorum, x)
				}
			}
		}
	})
}

func TestScalarsAreRedacted(t *testing.T) {
	x := Secp256k1.ConvertInteger(77)
	if text := fmt.Sprintf("%v %#v %x %+v", x, x.Encode(), x.Encode(), x.Encode().LogValue()); strings.ContainsAny(text, "0123456789") {
		t.Errorf("formatted scalars contain digits: %s", text)
	}
}

func FuzzDecodeCommitment(f *testing.F) {
	for _, g := range []ID{Ed25519, Secp256k1} {
		commitment := g.ConvertInteger(5).Commit()
		f.Add(uint8(g), commitment[:])
	}
	f.Fuzz(func(t *testing.T, id uint8, data []byte) {
		var commitment Commitment
		copy(commitment[:], data)
		g := ID(id)
		point, err := g.DecodeCommitment(&commitment)
		if err != nil {
			return
		}
		if !g.VarTimeMultiScalarMultiply([]FieldElement{g.ConvertInteger(-1)}, []Point{point}).Add(point).IsIdentity() {
			t.Error("the decoded point is outside the prime-order subgroup")
		}
	})
}
