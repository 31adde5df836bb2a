package curvetest

import (
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/simd"
)

// RunBackends runs test once with each backend that the processor supports. t must not be parallel.
func RunBackends(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	runBackendsFrom(t, simd.Portable, test)
}

// RunVectorBackends is like RunBackends, for a test of the kernels.
func RunVectorBackends(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	RequireVectorBackend(t)
	runBackendsFrom(t, simd.AVX2, test)
}

// RequireVectorBackend skips tb on a processor that cannot run the kernels.
func RequireVectorBackend(tb testing.TB) {
	tb.Helper()
	if simd.DetectFastest() == simd.Portable {
		tb.Skip("the processor lacks AVX2")
	}
}

func runBackendsFrom(t *testing.T, slowest simd.Backend, test func(t *testing.T)) {
	t.Helper()
	defer func(previous simd.Backend) { simd.Active = previous }(simd.Active)
	for backend := slowest; backend <= simd.DetectFastest(); backend++ {
		simd.Active = backend
		t.Run(backend.String(), test)
	}
}

// GenerateTieLimb returns a limb of at most 52 bits with 25, 26, 50 or 51 trailing zeros. A product with 50 or 51 of them is
// a rounding tie in the AVX2 backend's floating-point multiplication.
func GenerateTieLimb(random *rand.Rand) uint64 {
	return (random.Uint64() | 1) << []int{25, 26, 50, 51}[random.IntN(4)] & (1<<52 - 1)
}
