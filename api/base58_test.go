package api

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/mr-tron/base58"
)

// FuzzDecodeBase58Key compares decodeBase58Key and appendBase58Key with the base58 library.
func FuzzDecodeBase58Key(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for size := 31; size <= 33; size++ {
		for zeroCount := range size + 1 {
			data := make([]byte, size)
			_, _ = random.Read(data[zeroCount:])
			f.Add(base58.Encode(data))
		}
	}
	largest, overflow := base58.Encode(bytes.Repeat([]byte{0xff}, 32)), base58.Encode(append([]byte{1}, make([]byte, 32)...))
	for _, text := range []string{"", largest, overflow, strings.Repeat("z", 44), largest[:43] + "l", largest[:42] + "é"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := base58.Decode(text)
		actual, isValid := decodeBase58Key(text)
		if isValid != (err == nil && len(expected) == len(actual)) || isValid && !bytes.Equal(actual[:], expected) {
			t.Fatalf("decodeBase58Key(%q) = %x, %t; the library returns %x, %v", text, actual, isValid, expected, err)
		}
		if encoded := appendBase58Key([]byte("="), &actual); string(encoded) != "="+base58.Encode(actual[:]) {
			t.Fatalf("appendBase58Key(%x) appends %q, expected %q", actual, encoded[1:], base58.Encode(actual[:]))
		}
	})
}
