package dkls

import (
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// BenchmarkSignature measures the three signers together, with the precomputation that they consume.
func BenchmarkSignature(b *testing.B) {
	b.Run("bits", func(b *testing.B) { benchmarkSignature(b, 0) })
	b.Run("digits", func(b *testing.B) { benchmarkSignature(b, party.AllOperators) })
}

func benchmarkSignature(b *testing.B, digitOperators party.OperatorSet) {
	n := newNetworkWithDigits(b, 0b00111, 0, digitOperators)
	for _, engine := range n.engines[1:4] {
		for _, p := range engine.peers {
			p.pool.receivedCount = maxPoolSize * usesPerGrowth
			engine.refillPool(p)
		}
	}
	n.runUntilIdle()
	var onlineBytes, totalBytes int
	n.intercept = func(_, _ party.Operator, p packet) bool {
		totalBytes += len(p)
		if !(Message{Data: p}).IsPrecomputation() {
			onlineBytes += len(p)
		}
		return true
	}
	rounds := make([]*round, b.N)
	for i := range rounds {
		rounds[i] = n.newRound(0b00111)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, r := range rounds {
		n.startSigners(r, r.signers)
		n.runUntilIdle()
	}
	b.StopTimer()
	for _, r := range rounds {
		n.assertSigned(r)
	}
	b.ReportMetric(float64(totalBytes)/float64(b.N), "wire-B/op")
	b.ReportMetric(float64(onlineBytes)/float64(b.N), "online-B/op")
}

// BenchmarkConnection measures both nodes of a new connection, up to the first batch in each direction.
func BenchmarkConnection(b *testing.B) {
	for b.Loop() {
		newNetwork(b, 0b00011).runUntilIdle()
	}
}
