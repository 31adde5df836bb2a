package eddsa

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestSignBatchMatchesStandardLibrary(t *testing.T) {
	curvetest.RunBackends(t, func(t *testing.T) {
		source := rand.NewChaCha8([32]byte{1})
		drawBytes := func(size uint64) []byte {
			data := make([]byte, size)
			_, _ = source.Read(data)
			return data
		}
		for count := range 35 {
			key, messages := ed25519.NewKeyFromSeed(drawBytes(ed25519.SeedSize)), make([][]byte, count)
			for i := range messages {
				messages[i] = drawBytes(source.Uint64() % 300)
			}
			signatures := SignBatch(key, messages)
			for i, message := range messages {
				if expected := ed25519.Sign(key, message); !bytes.Equal(signatures[i][:], expected) {
					t.Errorf("signature %d of %d is %x, expected %x", i, count, signatures[i], expected)
				}
			}
		}
	})
}

// signWithTorsion adds points of small order to the public key and to the commitment.
func signWithTorsion(source *rand.ChaCha8, message []byte, keyTorsion, commitmentTorsion *curve.Point) (publicKey [32]byte, signature []byte) {
	secret, nonce := curvetest.GenerateScalar(source), curvetest.GenerateScalar(source)
	publicKey = [32]byte(new(curve.Point).Add(new(curve.Point).ScalarBaseMult(secret), keyTorsion).Bytes())
	commitment := new(curve.Point).Add(new(curve.Point).ScalarBaseMult(nonce), commitmentTorsion).Bytes()
	digest := sha512.Sum512(slices.Concat(commitment, publicKey[:], message))
	challenge, _ := new(curve.Scalar).SetUniformBytes(digest[:])
	return publicKey, append(commitment, nonce.MultiplyAdd(challenge, secret, nonce).Bytes()...)
}

func TestVerifyMatchesStandardLibrary(t *testing.T) {
	slowtest.SkipIfShort(t)
	curvetest.RunBackends(t, checkVerdicts)
}

func checkVerdicts(t *testing.T) {
	source, message, validCount := rand.NewChaCha8([32]byte{2}), []byte("transfer"), 0
	compareVerdicts := func(publicKey [32]byte, signature []byte) {
		expected := ed25519.Verify(publicKey[:], message, signature)
		if Verify(publicKey, message, signature) != expected {
			t.Errorf("Verify(%x, %q, %x) = %t", publicKey, message, signature, !expected)
		}
		if expected {
			validCount++
		}
	}
	for _, keyTorsion := range curvetest.ListTorsionPoints() {
		for _, commitmentTorsion := range curvetest.ListTorsionPoints() {
			compareVerdicts(signWithTorsion(source, message, &keyTorsion, &commitmentTorsion))
		}
	}
	for _, publicKey := range curvetest.ListEdgeEncodings() {
		for _, commitment := range curvetest.ListEdgeEncodings() {
			compareVerdicts(publicKey, slices.Concat(commitment[:], make([]byte, 32)))
			compareVerdicts(publicKey, slices.Concat(commitment[:], bytes.Repeat([]byte{0xff}, 32)))
		}
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for bit := range 8 * ed25519.SignatureSize {
		signature := ed25519.Sign(key, message)
		compareVerdicts([32]byte(key[32:]), append(signature, 0)[:bit/8+2])
		signature[bit/8] ^= 1 << (bit % 8)
		compareVerdicts([32]byte(key[32:]), signature)
	}
	if validCount == 0 {
		t.Error("no signature was valid")
	}
}

func BenchmarkSign(b *testing.B) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 91)
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(key, message)
		}
	})
	for _, count := range []int{1, 4, 16, 64} {
		b.Run(fmt.Sprint("batch", count), func(b *testing.B) {
			messages := slices.Repeat([][]byte{message}, count)
			for b.Loop() {
				SignBatch(key, messages)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/signature")
		})
	}
}
