package eddsa

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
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
