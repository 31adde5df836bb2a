package zip215

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func computeChallenge(item *Item) *curve.Scalar {
	digest := sha512.Sum512(append(append(item.Signature[:32:32], item.PublicKey[:]...), item.Message...))
	challenge, _ := new(curve.Scalar).SetUniformBytes(digest[:])
	return challenge
}

// verifyReference transcribes the package's rules with single library calls.
func verifyReference(item Item) bool {
	key, keyErr := new(curve.Point).SetBytes(item.PublicKey[:])
	r, rErr := new(curve.Point).SetBytes(item.Signature[:32])
	s, sErr := new(curve.Scalar).SetCanonicalBytes(item.Signature[32:])
	if keyErr != nil || rErr != nil || sErr != nil || !curvetest.IsStrict(item.PublicKey) {
		return false
	}
	left := new(curve.Point).ScalarBaseMult(s)
	right := new(curve.Point).ScalarMult(computeChallenge(&item), key)
	return left.MultByCofactor(left).Equal(right.MultByCofactor(right.Add(right, r))) == 1
}

// signWithEncodings signs with the discrete logarithms of the prime-order parts of key and r.
func signWithEncodings(key, r [32]byte, secret, nonce *curve.Scalar, message []byte) Item {
	item := Item{PublicKey: key, Message: message}
	copy(item.Signature[:], r[:])
	copy(item.Signature[32:], new(curve.Scalar).MultiplyAdd(computeChallenge(&item), secret, nonce).Bytes())
	return item
}

func generateValidItem(random *rand.ChaCha8, messageLength int) Item {
	key := ed25519.NewKeyFromSeed(curvetest.GenerateBytes(random, 32))
	message := curvetest.GenerateBytes(random, messageLength)
	return Item{PublicKey: [32]byte(key[32:]), Message: message, Signature: [64]byte(ed25519.Sign(key, message))}
}

func generateEdgeItems(random *rand.ChaCha8) []Item {
	var items []Item
	zero := edwards25519.NewScalar()
	encode := func(scalar *curve.Scalar, torsion *curve.Point) [32]byte {
		point := new(curve.Point).ScalarBaseMult(scalar)
		return [32]byte(point.Add(point, torsion).Bytes())
	}
	for index, keyTorsion := range curvetest.ListTorsionPoints() {
		secret, nonce := curvetest.GenerateScalar(random), curvetest.GenerateScalar(random)
		key, message := encode(secret, &keyTorsion), curvetest.GenerateBytes(random, 40)
		for _, rTorsion := range curvetest.ListTorsionPoints() {
			items = append(items, signWithEncodings(key, encode(nonce, &rTorsion), secret, nonce, message))
		}
		if index > 1 {
			continue
		}
		for _, encoding := range curvetest.ListEdgeEncodings() {
			items = append(items, signWithEncodings(key, encoding, secret, zero, message),
				signWithEncodings(encoding, encode(nonce, &keyTorsion), zero, nonce, message))
		}
	}
	for bit := 0; bit < 512; bit += 7 {
		item := generateValidItem(random, bit)
		items = append(items, item)
		item.Signature[bit/8] ^= 1 << (bit % 8)
		items = append(items, item)
	}
	return items
}

func checkVerdicts(t *testing.T, items []Item) {
	t.Helper()
	valid := make([]bool, len(items))
	VerifyBatch(items, valid)
	for i, item := range items {
		expected := verifyReference(item)
		if single := Verify(item.PublicKey, item.Message, item.Signature); valid[i] != expected || single != expected {
			t.Fatalf("item %d of %d, %x: batch %t, single %t, expected %t", i, len(items), item, valid[i], single, expected)
		}
	}
}

func TestVerdictsMatchReferences(t *testing.T) {
	curvetest.RunBackends(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{1})
		items := generateEdgeItems(random)
		rand.New(random).Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
		verdictPairs := map[[2]bool]bool{}
		for _, item := range items {
			verdictPairs[[2]bool{verifyReference(item), ed25519.Verify(item.PublicKey[:], item.Message, item.Signature[:])}] = true
		}
		if len(verdictPairs) != 4 {
			t.Fatalf("the items cover the verdict pairs %v, expected all four", verdictPairs)
		}
		checkVerdicts(t, items)
		for size := 0; size <= len(items); size++ {
			checkVerdicts(t, items[:size])
			items = items[size:]
		}
	})
}

// The fallback would hide a weighted sum that fails for valid items, so this test calls it directly.
func TestWeightedSumMatchesEquations(t *testing.T) {
	slowtest.SkipIfShort(t)
	curvetest.RunBackends(t, func(t *testing.T) {
		random, w := rand.NewChaCha8([32]byte{6}), new(workspace)
		var passing, failing []Item // by the weighted sum, which ignores malformed items
		for _, item := range generateEdgeItems(random) {
			isWellFormed := []bool{false}
			if w.decode([]Item{item}, isWellFormed); isWellFormed[0] && !verifyReference(item) {
				failing = append(failing, item)
			} else {
				passing = append(passing, item)
			}
		}
		for size := 2; size <= maxChunkSize; size++ {
			rand.New(random).Shuffle(len(passing), func(i, j int) { passing[i], passing[j] = passing[j], passing[i] })
			items, isWellFormed := slices.Clone(passing[:size]), make([]bool, size)
			if w.decode(items, isWellFormed); !w.checkWeightedSum(items, isWellFormed) {
				t.Fatalf("the weighted sum of %d items fails, expected it to hold", size)
			}
			checkVerdicts(t, items)
			items[random.Uint64()%uint64(size)] = failing[size%len(failing)]
			if w.decode(items, isWellFormed); w.checkWeightedSum(items, isWellFormed) {
				t.Fatalf("the weighted sum of %d items holds, although one equation does not", size)
			}
		}
	})
}

// The errors in s cancel under the weights of the unchanged items, and under equal weights.
func TestRejectsErrorsThatCancel(t *testing.T) {
	curvetest.RunBackends(t, func(t *testing.T) {
		random, w := rand.NewChaCha8([32]byte{7}), new(workspace)
		items, weights := []Item{generateValidItem(random, 10), generateValidItem(random, 10)}, make([]curve.Scalar, 2)
		w.decode(items, make([]bool, 2))
		w.deriveWeights(weights, items)
		for _, offsets := range [][2]*curve.Scalar{{&weights[1], &weights[0]}, {&weights[0], &weights[0]}} {
			edited, valid := slices.Clone(items), make([]bool, 2)
			copy(edited[0].Signature[32:], new(curve.Scalar).Add(&w.responses[0], offsets[0]).Bytes())
			copy(edited[1].Signature[32:], new(curve.Scalar).Subtract(&w.responses[1], offsets[1]).Bytes())
			if VerifyBatch(edited, valid); valid[0] || valid[1] {
				t.Errorf("verdicts are %v, expected [false false]", valid)
			}
		}
	})
}

func TestRejectsUnreducedResponse(t *testing.T) {
	item := generateValidItem(rand.NewChaCha8([32]byte{2}), 10)
	one, _ := new(curve.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	carry := 1 // s + (order − 1) + 1
	for i, digit := range one.Negate(one).Bytes() {
		carry += int(item.Signature[32+i]) + int(digit)
		item.Signature[32+i], carry = byte(carry), carry>>8
	}
	if Verify(item.PublicKey, item.Message, item.Signature) {
		t.Fatal("Verify accepted s + order")
	}
	checkVerdicts(t, []Item{item})
}

func TestCheckPublicKey(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	keys := curvetest.ListEdgeEncodings()
	for range 100 {
		keys = append(keys, [32]byte(curvetest.GenerateBytes(random, 32)))
	}
	for _, key := range keys {
		if err := CheckPublicKey(key); (err == nil) != curvetest.IsStrict(key) {
			t.Errorf("CheckPublicKey(%x) = %v, expected acceptance: %t", key, err, curvetest.IsStrict(key))
		}
	}
}

func FuzzVerify(f *testing.F) {
	for _, item := range generateEdgeItems(rand.NewChaCha8([32]byte{4}))[:30] {
		f.Add(item.PublicKey[:], item.Signature[:], item.Message)
	}
	f.Fuzz(func(t *testing.T, publicKey, signature, message []byte) {
		item := Item{Message: message}
		copy(item.PublicKey[:], publicKey)
		copy(item.Signature[:], signature)
		checkVerdicts(t, []Item{item})
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	random := rand.NewChaCha8([32]byte{5})
	for _, size := range curvetest.BenchmarkSizes {
		items, valid := make([]Item, size), make([]bool, size)
		for i := range items {
			items[i] = generateValidItem(random, 200)
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				VerifyBatch(items, valid)
			}
			curvetest.ReportTimePerItem(b, size)
		})
	}
}

func BenchmarkStandardLibraryVerify(b *testing.B) {
	item := generateValidItem(rand.NewChaCha8([32]byte{5}), 200)
	for b.Loop() {
		ed25519.Verify(item.PublicKey[:], item.Message, item.Signature[:])
	}
	curvetest.ReportTimePerItem(b, 1)
}

func TestKeysWithTheSameFirstByteStayDistinct(t *testing.T) {
	curvetest.RunBackends(t, func(t *testing.T) {
		random, w := rand.NewChaCha8([32]byte{9}), new(workspace)
		first := generateValidItem(random, 8)
		second := generateValidItem(random, 8)
		for second.PublicKey[0] != first.PublicKey[0] {
			second = generateValidItem(random, 8)
		}
		items, isWellFormed := []Item{first, first, second, second, first}, make([]bool, 5)
		if w.decode(items, isWellFormed); !w.checkWeightedSum(items, isWellFormed) || w.keyCount != 3 {
			t.Fatalf("the weighted sum has %d keys, expected 3 and that it holds", w.keyCount)
		}
		items[1].PublicKey = second.PublicKey
		checkVerdicts(t, items)
	})
}
