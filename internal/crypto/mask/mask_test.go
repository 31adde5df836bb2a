package mask

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

var (
	groups     = []group.ID{group.Ed25519, group.Secp256k1}
	testDigest = [32]byte{1}
	testR      = make([]byte, 33)
)

func listQuorums() (quorums []party.OperatorSet) {
	for set := range party.AllOperators + 1 {
		if set.IsQuorum() {
			quorums = append(quorums, set)
		}
	}
	return quorums
}

// buildSeedMap returns operator's test seeds. The seed of changedHolders gets another value.
func buildSeedMap(operator party.Operator, changedHolders party.OperatorSet) map[party.OperatorSet][32]byte {
	seeds := map[party.OperatorSet][32]byte{}
	for _, holders := range listQuorums() {
		seed := [32]byte{byte(holders)}
		if holders == changedHolders {
			seed[1] = 1
		}
		if holders.Contains(operator) {
			seeds[holders] = seed
		}
	}
	return seeds
}

func newTestSeeds(t testing.TB, operator party.Operator, changedHolders party.OperatorSet) *Seeds {
	seeds, err := NewSeeds(operator, buildSeedMap(operator, changedHolders))
	if err != nil {
		t.Fatal(err)
	}
	return seeds
}

func deriveAllShares(t testing.TB, g group.ID, changedHolders party.OperatorSet) (shares [5]group.Scalar) {
	for operator := range party.AllOperators.All() {
		shares[operator-1] = newTestSeeds(t, operator, changedHolders).DeriveShare(g, testDigest, testR)
	}
	return shares
}

func TestAnyOpenersOpenAnySigners(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, g := range groups {
		shares := deriveAllShares(t, g, 0)
		for _, signers := range listQuorums() {
			var expected, masked group.Scalar
			for signer := range signers.All() {
				z, _ := g.GenerateScalar(random)
				expected, _ = g.Add(expected, z.Encode())
				masked, _ = g.Add(masked, newTestSeeds(t, signer, 0).Apply(g, testDigest, testR, signers, z.Encode()))
			}
			if masked == expected {
				t.Errorf("%v: signers %05b did not mask the sum", g, signers)
			}
			for _, openers := range listQuorums() {
				if opened, err := Open(g, masked, openers, &shares); err != nil || opened != expected {
					t.Errorf("%v: signers %05b, openers %05b: wrong value, error %v", g, signers, openers, err)
				}
			}
		}
	}
}

func TestRemoveInvertsApply(t *testing.T) {
	for _, g := range groups {
		shares, z := deriveAllShares(t, g, 0), g.ConvertInteger(-7).Encode()
		for _, signers := range listQuorums() {
			for signer := range signers.All() {
				masked := newTestSeeds(t, signer, 0).Apply(g, testDigest, testR, signers, z)
				for _, openers := range listQuorums() {
					if actual, err := Remove(g, signer, signers, masked, openers, &shares); err != nil || actual != z {
						t.Errorf("%v: signer %d of %05b, openers %05b: wrong share, error %v", g, signer, signers, openers, err)
					}
				}
			}
		}
	}
}

func TestTwoOperatorsDoNotDetermineTheMask(t *testing.T) {
	for _, g := range groups {
		shares := deriveAllShares(t, g, 0)
		for _, holders := range listQuorums() {
			changedShares := deriveAllShares(t, g, holders)
			for outsider := range (party.AllOperators &^ holders).All() {
				if shares[outsider-1] != changedShares[outsider-1] {
					t.Errorf("%v: the share of operator %d depends on seed %05b", g, outsider, holders)
				}
			}
			before, _ := Open(g, group.Scalar{}, holders, &shares)
			after, _ := Open(g, group.Scalar{}, holders, &changedShares)
			if before == after {
				t.Errorf("%v: the mask does not depend on seed %05b", g, holders)
			}
		}
	}
}

func TestShareDependsOnDigestAndR(t *testing.T) {
	seeds := newTestSeeds(t, 1, 0)
	share := seeds.DeriveShare(group.Secp256k1, testDigest, testR)
	if share == seeds.DeriveShare(group.Secp256k1, [32]byte{1, 31: 1}, testR) {
		t.Error("the share does not depend on digest")
	}
	if share == seeds.DeriveShare(group.Secp256k1, testDigest, []byte{32: 1}) {
		t.Error("the share does not depend on r")
	}
}

// Stored seals depend on the derivation. The expected values were computed with Python and OpenSSL.
func TestDerivationIsStable(t *testing.T) {
	for g, expected := range map[group.ID]string{
		group.Ed25519:   "80284863a2804ab1c30737311896fe8100aad350bf27c920235ac92fe1f0ae02",
		group.Secp256k1: "dd3189328e7e4a089af684b50221760bb692dfaaff1cf568a2284e73b1380b5f",
	} {
		share := newTestSeeds(t, 2, 0).DeriveShare(g, testDigest, testR)
		if actual := hex.EncodeToString(share[:]); actual != expected {
			t.Errorf("%v: got %s, expected %s", g, actual, expected)
		}
	}
}

func TestAreConsistentDetectsEachWrongShare(t *testing.T) {
	for _, g := range groups {
		for holders := range party.OperatorSet(64) {
			for wrong := range party.Operator(6) {
				shares := deriveAllShares(t, g, 0)
				if wrong != 0 {
					shares[wrong-1][16] ^= 1
				}
				expected := holders <= party.AllOperators && holders.Len() > 3 && !holders.Contains(wrong)
				if AreConsistent(g, holders, &shares) != expected {
					t.Errorf("%v: holders %05b, wrong share %d: expected %t", g, holders, wrong, expected)
				}
			}
		}
	}
}

func TestInvalidInputIsRejected(t *testing.T) {
	shares := deriveAllShares(t, group.Ed25519, 0)
	nonCanonical := group.Scalar{31: 0xff}
	getError := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"operator 6":           getError(NewSeeds(6, buildSeedMap(1, 0))),
		"no seeds":             getError(NewSeeds(1, nil)),
		"another's seeds":      getError(NewSeeds(1, buildSeedMap(2, 0))),
		"two openers":          getError(Open(group.Ed25519, group.Scalar{}, 0b00011, &shares)),
		"four openers":         getError(Open(group.Ed25519, group.Scalar{}, 0b01111, &shares)),
		"signer outside set":   getError(Remove(group.Ed25519, 4, 0b00111, group.Scalar{}, 0b00111, &shares)),
		"unknown group":        getError(Open(9, group.Scalar{}, 0b00111, &shares)),
		"non-canonical masked": getError(Open(group.Ed25519, nonCanonical, 0b00111, &shares)),
		"non-canonical share":  getError(Open(group.Ed25519, group.Scalar{}, 0b00111, &[5]group.Scalar{1: nonCanonical})),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestSeedsAreRedacted(t *testing.T) {
	seeds := newTestSeeds(t, 1, 0)
	if text := fmt.Sprintf("%v %#v %v", seeds, *seeds, seeds.LogValue()); text != "[redacted] [redacted] [redacted]" {
		t.Errorf("got %s", text)
	}
}

func BenchmarkDeriveShare(b *testing.B) {
	seeds := newTestSeeds(b, 1, 0)
	for _, g := range groups {
		b.Run(g.String(), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				seeds.DeriveShare(g, testDigest, testR)
			}
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	shares := deriveAllShares(b, group.Ed25519, 0)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Open(group.Ed25519, group.Scalar{}, 0b10101, &shares); err != nil {
			b.Fatal(err)
		}
	}
}

func TestFastSharesOpenOnlyFourOfOneHead(t *testing.T) {
	for _, g := range groups {
		plainShares := deriveAllShares(t, g, 0)
		expected, err := Open(g, group.Scalar{}, party.NewOperatorSet(1, 2, 3), &plainShares)
		if err != nil {
			t.Fatal(err)
		}
		for secondSide := range party.AllOperators + 1 {
			var shares [party.OperatorCount]group.Scalar
			for operator := range party.AllOperators.All() {
				var head [32]byte
				if secondSide.Contains(operator) {
					head[31] = 1
				}
				shares[operator-1] = newTestSeeds(t, operator, 0).DeriveFastShare(g, testDigest, testR, &head)
			}
			for openers := range party.AllOperators {
				isOneSide := openers&secondSide == 0 || openers&^secondSide == 0
				fast, _ := OpenFast(g, group.Scalar{}, openers, &shares)
				plain, _ := Open(g, group.Scalar{}, openers, &shares)
				if (fast == expected) != (isOneSide && openers.Len() == party.FastThreshold) || plain == expected {
					t.Errorf("group %v, second side %05b, openers %05b: OpenFast opens %t and Open %t", g, secondSide, openers, fast == expected, plain == expected)
				}
			}
		}
	}
}

func BenchmarkDeriveFastShare(b *testing.B) {
	seeds := newTestSeeds(b, 1, 0)
	for _, g := range groups {
		b.Run(fmt.Sprint(g), func(b *testing.B) {
			for b.Loop() {
				seeds.DeriveFastShare(g, testDigest, testR, &testDigest)
			}
		})
	}
}
