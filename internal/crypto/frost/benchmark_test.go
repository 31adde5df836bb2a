package frost

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// transferLength is the length of a typical Solana USDC transfer message.
const transferLength = 367

// benchmarkBatchSizes times the function that prepare returns, for each batch size.
func benchmarkBatchSizes(b *testing.B, prepare func(random *rand.ChaCha8, size int) func()) {
	b.Helper()
	for _, size := range curvetest.BenchmarkSizes {
		run := prepare(rand.NewChaCha8([32]byte{}), size)
		run()
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
			curvetest.ReportTimePerItem(b, size)
		})
	}
}

func BenchmarkGenerateNonces(b *testing.B) {
	benchmarkBatchSizes(b, func(random *rand.ChaCha8, size int) func() {
		nonces := make([]Nonce, size)
		return func() { _ = GenerateNonces(random, [32]byte{}, nonces) }
	})
}

func BenchmarkSign(b *testing.B) {
	benchmarkBatchSizes(b, func(random *rand.ChaCha8, size int) func() {
		tasks, nonces := make([]Task, size), make([]Nonce, size)
		for i := range tasks {
			tasks[i] = generateTasks(b, random, firstQuorum, transferLength)[i%3]
			nonces[i] = *tasks[i].Nonce
		}
		return func() {
			for i := range tasks {
				*tasks[i].Nonce = nonces[i]
			}
			if Sign(tasks); tasks[0].Err != nil {
				panic(tasks[0].Err)
			}
		}
	})
}

func BenchmarkVerifySignatures(b *testing.B) {
	benchmarkBatchSizes(b, func(random *rand.ChaCha8, size int) func() {
		items, valid := make([]zip215.Item, size), make([]bool, size)
		for i := range items {
			key, message := ed25519.NewKeyFromSeed(curvetest.GenerateBytes(random, 32)), curvetest.GenerateBytes(random, transferLength)
			items[i] = zip215.Item{PublicKey: [32]byte(key[32:]), Message: message, Signature: [64]byte(ed25519.Sign(key, message))}
		}
		return func() { VerifySignatures(items, valid) }
	})
}
