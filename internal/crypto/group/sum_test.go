package group

import (
	"math/rand/v2"
	"testing"
)

func TestVarTimeSumEqualsRepeatedAddition(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for g, order := range map[ID]limbs{Ed25519: edwardsOrder, Secp256k1: koblitzOrder} {
		for range 5000 {
			var terms [3]Scalar
			for i := range terms {
				_, _ = source.Read(terms[i][:])
				reduced, small := g.MapToScalar(terms[i]).Encode(), g.ConvertInteger(random.IntN(5)-2).Encode()
				terms[i] = []Scalar{terms[i], g.storeLimbs(order), reduced, reduced, reduced, small, small, small}[random.IntN(8)]
			}
			expected, expectedErr := g.Add(terms[0], terms[1])
			if expectedErr == nil {
				expected, expectedErr = g.Add(expected, terms[2])
			}
			if actual, err := g.VarTimeSum(terms[:]...); actual != expected || (err == nil) != (expectedErr == nil) {
				t.Fatalf("%v: the sum is %x with error %v, expected %x with error %v", g, actual[:], err, expected[:], expectedErr)
			}
		}
	}
}
