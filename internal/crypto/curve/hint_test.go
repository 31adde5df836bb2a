package curve

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
)

func checkHintsChangeNoResult(t *testing.T, encodings, hints [][32]byte) {
	t.Helper()
	expected, points := make([]Point, len(encodings)), make([]Point, len(encodings))
	expectedValid, valid := make([]bool, len(encodings)), make([]bool, len(encodings))
	VarTimeDecode(expected, expectedValid, encodings)
	if VarTimeDecodeWithHints(points, valid, encodings, hints); !slices.Equal(valid, expectedValid) {
		t.Fatalf("the valid ones of %x are %v, expected %v", encodings, valid, expectedValid)
	}
	for i := range points {
		checkPoint(t, points, i, &expected[i])
	}
	if selectBackend().varTimeDecodeHints(points, valid, encodings, hints); !slices.Equal(valid, expectedValid) {
		t.Fatalf("the corrected hints of %x decode %v, expected %v", encodings, valid, expectedValid)
	}
}

func TestHintsChangeNoResult(t *testing.T) {
	runBackends(t, func(t *testing.T, random *rand.ChaCha8) {
		edges := curvetest.ListEdgeEncodings()
		for _, size := range append(batchSizes, 300) {
			encodings, hints := make([][32]byte, size), make([][32]byte, size)
			EncodeWithHints(encodings, hints, generatePoints(random, size))
			valid := make([]bool, size)
			if selectBackend().varTimeDecodeHints(make([]Point, size), valid, encodings, hints); slices.Contains(valid, false) {
				t.Fatalf("the hints of EncodeWithHints decode only %v", valid)
			}
			for i := range size {
				switch random.Uint64() % 5 {
				case 0:
					encodings[i][31] ^= 0x80
				case 1:
					encodings[i] = [32]byte(curvetest.GenerateBytes(random, 32))
				case 2:
					hints[i] = [32]byte(curvetest.GenerateBytes(random, 32))
				}
			}
			checkHintsChangeNoResult(t, encodings, hints)
		}
		for _, hint := range edges {
			checkHintsChangeNoResult(t, edges, slices.Repeat([][32]byte{hint}, len(edges)))
		}
	})
}

func FuzzDecodeWithHints(f *testing.F) {
	for _, edge := range curvetest.ListEdgeEncodings() {
		f.Add(edge[:], make([]byte, 32))
	}
	f.Fuzz(func(t *testing.T, encoding, hint []byte) {
		if len(encoding) == 32 && len(hint) == 32 {
			checkHintsChangeNoResult(t, [][32]byte{[32]byte(encoding)}, [][32]byte{[32]byte(hint)})
		}
	})
}

func TestHintCacheReturnsTheHintOfAPointForItsNegation(t *testing.T) {
	cache, hints := NewHintCache(4), make([][32]byte, 2)
	cache.Store([][32]byte{{31: 1}, {31: 2}}, [][32]byte{{1}, {2}})
	if cache.Load(hints, [][32]byte{{2}, {0: 1, 31: 0x80}}); !slices.Equal(hints, [][32]byte{{31: 2}, {31: 1}}) {
		t.Errorf("the hints are %x, expected the stored ones in reverse order", hints)
	}
}
