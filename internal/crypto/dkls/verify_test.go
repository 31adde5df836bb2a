package dkls

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"gitlab.com/yawning/secp256k1-voi/secec"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// signReferenceHashes returns signatures by an independent implementation, and the twin of each with a high s.
func signReferenceHashes(t testing.TB, count int) (items, highTwins []SignedHash) {
	random := rand.NewChaCha8([32]byte{})
	for range count {
		var secret, hash [32]byte
		_, _ = random.Read(secret[:])
		_, _ = random.Read(hash[:])
		key, err := secec.NewPrivateKey(secret[:])
		if err != nil {
			t.Fatal(err)
		}
		r, s, recoveryID, err := key.SignRaw(random, hash[:])
		if err != nil {
			t.Fatal(err)
		}
		publicKey := [33]byte(key.PublicKey().CompressedBytes())
		items = append(items, SignedHash{publicKey, hash, secec.BuildCompactRecoverableSignature(r, s, recoveryID)})
		highTwins = append(highTwins, SignedHash{publicKey, hash, secec.BuildCompactRecoverableSignature(r, s.Negate(s), recoveryID^1)})
	}
	return items, highTwins
}

func TestVerifySignaturesAcceptsOnlyTheExactBytes(t *testing.T) {
	const validCount = 65
	items, invalid := signReferenceHashes(t, validCount)
	for i, item := range items {
		altered := bytes.Clone(item.Signature)
		altered[i] ^= 1
		invalid = append(invalid,
			SignedHash{item.PublicKey, item.Hash, altered},
			SignedHash{item.PublicKey, item.Hash, item.Signature[:i]},
			SignedHash{item.PublicKey, item.Hash, make([]byte, len(altered))},
			SignedHash{items[(i+1)%validCount].PublicKey, item.Hash, item.Signature})
	}
	for i, isValid := range VerifySignatures(append(items, invalid...)) {
		if isValid != (i < validCount) {
			t.Errorf("item %d: isValid = %t, expected only the first %d to be valid", i, isValid, validCount)
		}
	}
}

// Replicas differ in their processors and batch sizes (I9). The sizes cross the start of package secp's weighted sum,
// at 32, in its first and second chunk of 256.
func TestVerdictsDependOnNeitherBackendNorBatchSize(t *testing.T) {
	slowtest.SkipIfShort(t)
	valid, _ := signReferenceHashes(t, 289)
	curvetest.RunBackends(t, func(t *testing.T) {
		for size := 1; size <= len(valid); size++ {
			if size > 41 && !slices.Contains([]int{255, 256, 257, 287, 288, 289}, size) {
				continue
			}
			for _, invalidIndex := range []int{-1, size / 3, size - 1} {
				items, expected := slices.Clone(valid[:size]), slices.Repeat([]bool{true}, size)
				if invalidIndex >= 0 {
					item := &items[invalidIndex]
					item.Signature, expected[invalidIndex] = bytes.Clone(item.Signature), false
					*[]*byte{&item.Hash[31], &item.PublicKey[0], &item.PublicKey[32], &item.Signature[31], &item.Signature[64]}[size%5] ^= 1
				}
				if actual := VerifySignatures(items); !slices.Equal(actual, expected) {
					t.Fatalf("the verdicts of %d items with invalid index %d are %v", size, invalidIndex, actual)
				}
			}
		}
	})
}

func BenchmarkVerifySignatures(b *testing.B) {
	for _, size := range []int{8, 16, 24, 64} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			items, _ := signReferenceHashes(b, size)
			b.ResetTimer()
			for range (b.N + size - 1) / size {
				VerifySignatures(items)
			}
		})
	}
}
